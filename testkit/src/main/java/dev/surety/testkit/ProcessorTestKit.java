package dev.surety.testkit;

import com.google.protobuf.ByteString;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.FailurePage;
import dev.surety.protocol.FailureView;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.ListFailuresRequest;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamRecord;
import dev.surety.sdk.Event;
import dev.surety.sdk.Finding;
import dev.surety.sdk.Json;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.SettledObligation;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import dev.surety.sdk.connector.Contract;
import dev.surety.worker.host.HostEvent;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs processors in memory, on the state machine, reconciler and host logic of production. Each
 * call returns once everything that needs no passing of time has happened: events are processed,
 * providers are called and outcomes are delivered. Not thread-safe, and there is nothing to close.
 *
 * <p>A failed event throws an AssertionError, unless {@link #allowFailures} was called.
 */
public final class ProcessorTestKit {
  /** The virtual time at which a kit starts by default. */
  public static final Instant DEFAULT_START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  /** Idempotency keys, lookups and aborts, as the best providers offer. */
  private static final Contract DEFAULT_CONTRACT =
      Contract.builder()
          .keyRetention(Duration.ofHours(24))
          .requestLifetime(Duration.ofHours(6))
          .lookupLag(Duration.ZERO)
          .abort(true)
          .build();

  private static final int PAGE_SIZE = 1000;

  private final VirtualTime time;
  private final PausablePermits permits;
  private final MemoryNode node;
  private final Map<String, FakeProvider> providers = new LinkedHashMap<>();
  private final Set<String> usedIds = new HashSet<>();
  private ClusterMetadata metadata =
      ClusterMetadata.newBuilder()
          .setVersion(1)
          .setConfiguration(
              ClusterConfiguration.newBuilder().setFeatureVersion(FeatureVersions.LATEST))
          .build();
  private @Nullable Supplier<MemoryNode.Worker> workerFactory;
  private boolean failuresAllowed;
  private long configurationVersion;
  private long eventCount;

  ProcessorTestKit(Instant startTime) {
    time = new VirtualTime(startTime);
    permits = new PausablePermits(time, name -> getProvider(name).isPaused());
    node =
        new MemoryNode(
            time,
            permits,
            (call, onEvidence) ->
                getProvider(call.provider().getName()).startCall(call, onEvidence));
  }

  /** Creates a kit without providers, in which {@code factory} creates the only processor. */
  public static ProcessorTestKit create(Supplier<? extends Processor> factory) {
    return create(DEFAULT_START_TIME, List.of(factory));
  }

  public static ProcessorTestKit create(
      Instant startTime, List<Supplier<? extends Processor>> factories) {
    var kit = new ProcessorTestKit(startTime);
    kit.deploy(factories);
    return kit;
  }

  /** Adds a provider that has idempotency keys, lookups and aborts. */
  public FakeProvider addProvider(String name) {
    return addProvider(name, DEFAULT_CONTRACT);
  }

  public FakeProvider addProvider(String name, Contract contract) {
    var provider = new FakeProvider(name, contract, time, this::grantPermits);
    if (providers.putIfAbsent(name, provider) != null) {
      throw new IllegalArgumentException("provider \"" + name + "\": is already added");
    }
    if (node.hasWorker()) {
      evict();
    }
    return provider;
  }

  /** Lets events fail, to be inspected with {@link #getFailures}. */
  public void allowFailures() {
    failuresAllowed = true;
  }

  /** Appends an event with a fresh id and {@code data} as JSON, and returns its offset. */
  public long append(String stream, String type, Object data) {
    return append(stream, createEventId(), type, data);
  }

  String createEventId() {
    String id;
    do {
      id = "event-" + ++eventCount;
    } while (usedIds.contains(id));
    return id;
  }

  /** Appends an event, unless the stream has one with {@code id}, and returns its offset. */
  public long append(String stream, String id, String type, Object data) {
    return appendJson(stream, id, type, Json.encodeData("data", data));
  }

  /**
   * Imports an event that happened at {@code time}, and returns its offset. It builds state, and
   * with {@code keepTimers} sets the timers that are not due yet.
   */
  public long importEvent(
      String stream, String type, Object data, Instant time, boolean keepTimers) {
    var event =
        createEvent(createEventId(), type, Json.encodeData("data", data))
            .putAttributes("time", time.toString());
    return sendAppend(
        stream,
        AppendRequest.newBuilder()
            .addEvents(event)
            .setImported(true)
            .setKeepsTimers(keepTimers)
            .build());
  }

  /** Returns the pending timers of a stream, in the order of their due times. */
  public List<Timer> getTimers(String stream) {
    return StreamQueries.listTimers(node, stream);
  }

  /**
   * Returns the outcomes that an append with {@code wait=settled} would: those that the event at
   * {@code offset} has caused, except through timers. It is empty until all of them are recorded.
   */
  public Optional<List<Outcome>> findSettledOutcomes(String stream, long offset) {
    return StreamQueries.findSettledOffsets(node, stream, offset)
        .map(
            offsets ->
                getOutcomes(stream).stream()
                    .filter(
                        outcome ->
                            offsets.contains(
                                ObligationId.parse(outcome.obligation().id()).offset()))
                    .toList());
  }

  long appendJson(String stream, String id, String type, byte[] json) {
    return sendAppend(
        stream, AppendRequest.newBuilder().addEvents(createEvent(id, type, json)).build());
  }

  private static dev.surety.protocol.Event.Builder createEvent(
      String id, String type, byte[] json) {
    DataDepth.checkDepth(json);
    return dev.surety.protocol.Event.newBuilder()
        .setId(id)
        .setType(type)
        .setData(ByteString.copyFrom(json));
  }

  private long sendAppend(String stream, AppendRequest request) {
    InputValidator.validateAppend(stream, request);
    usedIds.add(request.getEvents(0).getId());
    long offset =
        node.sendRequest(createRequest(stream).setAppend(request)).getAppend().getOffsets(0);
    checkFailures();
    return offset;
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(time.getWallMs());
  }

  /** Moves the clock. Timers, expiries and retries happen on the way, each at its own time. */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration: must not be negative, actual " + duration);
    }
    node.advanceTime(duration);
    checkFailures();
  }

  /** Replaces the worker: every host is evicted, and every processor is a new instance. */
  public void evict() {
    deployWorker(Objects.requireNonNull(workerFactory));
  }

  /** Stops the worker. Events wait for the next {@link #deploy(List)} or {@link #evict}. */
  public void stopWorker() {
    node.stopWorker();
  }

  /** Replaces the worker with one that runs only the processor that {@code factory} creates. */
  public void deploy(Supplier<? extends Processor> factory) {
    deploy(List.of(factory));
  }

  /**
   * Replaces the worker. Versions and start positions have the effect that they have on a cluster,
   * except that a rollback takes no time. Each class counts as a build of its own.
   */
  public void deploy(List<Supplier<? extends Processor>> newFactories) {
    List<Supplier<? extends Processor>> factories = List.copyOf(newFactories);
    deployWorker(() -> createWorker(factories));
  }

  private static MemoryNode.Worker createWorker(List<Supplier<? extends Processor>> factories) {
    List<LoadedProcessor> processors =
        factories.stream()
            .map(factory -> LoadedProcessor.of(factory.get()).withRequiredTimerNames())
            .map(loaded -> loaded.withBuildId(loaded.processor().getClass().getName().hashCode()))
            .toList();
    var runner = new HostRunner(processors, new StateCache(Long.MAX_VALUE));
    return new MemoryNode.Worker(runner.createHello("test"), runner::runDelivery);
  }

  void deployWorker(Supplier<MemoryNode.Worker> factory) {
    MemoryNode.Worker worker = factory.get();
    registerProcessors(worker.hello().getProcessorsList());
    workerFactory = factory;
    node.deploy(
        ClusterConfiguration.newBuilder()
            .setFeatureVersion(FeatureVersions.LATEST)
            .setClusterId("test")
            .setVersion(++configurationVersion)
            .addAllProviders(providers.values().stream().map(FakeProvider::getDefinition).toList())
            .addAllProcessors(metadata.getConfiguration().getProcessorsList())
            .build(),
        worker);
    advanceTime(Duration.ZERO);
  }

  /** Returns a value of a processor's committed state in a stream. */
  public <T> Optional<T> getState(String stream, String processorId, StateKey<T> key) {
    return listStateEntries(stream, processorId).stream()
        .filter(entry -> entry.getKey().equals(key.name()))
        .findFirst()
        .map(entry -> key.decodeValue(entry.getValueJson().toByteArray()));
  }

  List<StateEntry> listStateEntries(String stream, String processorId) {
    List<String> ids =
        metadata.getConfiguration().getProcessorsList().stream()
            .map(ProcessorDefinition::getId)
            .toList();
    if (!ids.contains(processorId)) {
      throw new IllegalArgumentException(
          "processorId: expected one of " + ids + ", actual " + processorId);
    }
    var request = GetStreamRequest.newBuilder().setStateProcessorId(processorId);
    return node.sendRequest(createRequest(stream).setGetStream(request)).getStream().getStateList();
  }

  /** Returns the whole stream, with emitted events and the runtime's own. */
  public List<Event> getEvents(String stream) {
    return listDeliveredEvents(stream).stream()
        .<Event>map(event -> new HostEvent(stream, event))
        .toList();
  }

  List<DeliveredEvent> listDeliveredEvents(String stream) {
    List<DeliveredEvent> events = new ArrayList<>();
    ReadResponse page;
    do {
      var request = ReadRequest.newBuilder().setFromOffset(events.size()).setLimit(PAGE_SIZE);
      page = node.sendRequest(createRequest(stream).setRead(request)).getRead();
      for (StreamRecord record : page.getRecordsList()) {
        DeliveredEvent event =
            DeliveredEvent.newBuilder()
                .setOffset(events.size())
                .setTimeMs(record.hasOriginTimeMs() ? record.getOriginTimeMs() : record.getTimeMs())
                .setEvent(RecordEvents.toEvent(stream, events.size(), record))
                .build();
        events.add(EncodedAttributes.decodeDeliveredEvent(event));
      }
    } while (events.size() < page.getEndOffset());
    return events;
  }

  /** Returns the outcomes of a stream, in the order in which they were recorded. */
  public List<Outcome> getOutcomes(String stream) {
    return getEvents(stream).stream().flatMap(event -> event.outcome().stream()).toList();
  }

  /** Returns the findings of a stream, in the order in which they were recorded. */
  public List<Finding> getFindings(String stream) {
    return getEvents(stream).stream().flatMap(event -> event.finding().stream()).toList();
  }

  /** Reports, as an operator would, that an obligation with an unknown outcome took effect. */
  public void resolveAsFulfilled(SettledObligation obligation, Object result) {
    resolveOutcome(
        obligation,
        dev.surety.protocol.Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FULFILLED)
            .setResultJson(ByteString.copyFrom(Json.encode("result", result))));
  }

  /** Reports, as an operator would, that it never took effect and never will. */
  public void resolveAsExpired(SettledObligation obligation) {
    resolveOutcome(
        obligation,
        dev.surety.protocol.Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
            .setCause(Cause.CAUSE_CANCELLED));
  }

  /** Reports, as an operator would, that the provider declined it. */
  public void resolveAsDeclined(SettledObligation obligation) {
    resolveOutcome(
        obligation,
        dev.surety.protocol.Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
            .setCause(Cause.CAUSE_DECLINED));
  }

  /** Returns the events that processors are retrying or are parked at. */
  public List<ProcessorFailure> getFailures() {
    return listFailureViews().stream().map(ProcessorTestKit::convertFailure).toList();
  }

  /** Retries the event at which a processor is parked, as an operator would. */
  public void retryEvent(ProcessorFailure failure) {
    sendDecision(failure, OperatorRequest.newBuilder().setRetry(selectParkedEvent(failure)));
  }

  /** Gives the running code the undeclared timer at which it is parked, as an operator would. */
  public void deliverTimer(ProcessorFailure failure) {
    sendDecision(
        failure,
        OperatorRequest.newBuilder().setRetry(selectParkedEvent(failure).setDeliversTimer(true)));
  }

  /** Skips the event at which a processor is parked, as an operator would. */
  public void skipEvent(ProcessorFailure failure) {
    sendDecision(failure, OperatorRequest.newBuilder().setSkip(selectParkedEvent(failure)));
  }

  private void sendDecision(ProcessorFailure failure, OperatorRequest.Builder decision) {
    node.sendRequest(createRequest(failure.stream()).setOperator(decision.setOperator("test")));
  }

  /** Names the id of {@code failure} only if that is still the stream's failure. */
  private ParkedEvent.Builder selectParkedEvent(ProcessorFailure failure) {
    ParkedEvent.Builder event =
        ParkedEvent.newBuilder()
            .setProcessorId(failure.processorId())
            .setEventOffset(failure.eventOffset());
    listFailureViews().stream()
        .filter(view -> convertFailure(view).equals(failure))
        .forEach(view -> event.setFailureId(view.getFailure().getFailureId()));
    return event;
  }

  private List<FailureView> listFailureViews() {
    List<FailureView> views = new ArrayList<>();
    FailurePage page = FailurePage.getDefaultInstance();
    do {
      var request =
          ListFailuresRequest.newBuilder()
              .setLimit(PAGE_SIZE)
              .setPageToken(page.getNextPageToken());
      page = node.sendRequest(createRequest("").setListFailures(request)).getFailures();
      views.addAll(page.getFailuresList());
    } while (!page.getNextPageToken().isEmpty());
    return views;
  }

  private static ProcessorFailure convertFailure(FailureView view) {
    return new ProcessorFailure(
        view.getStream(),
        view.getProcessorId(),
        view.getFailure().getEventOffset(),
        view.getFailure().getError(),
        view.getFailure().getParked());
  }

  private void resolveOutcome(
      SettledObligation obligation, dev.surety.protocol.Outcome.Builder finding) {
    ObligationId id = ObligationId.parse(obligation.id());
    var resolve = ResolveDoubt.newBuilder().setOffset(id.offset()).setOutcome(finding);
    node.sendRequest(
        createRequest(id.stream())
            .setOperator(OperatorRequest.newBuilder().setOperator("test").setResolve(resolve)));
    checkFailures();
  }

  private void registerProcessors(List<ProcessorDefinition> definitions) {
    applyMetadataCommand(RegistrationPolicy.createRegistration(definitions));
    var policy = new RegistrationPolicy();
    for (long elapsedNs : new long[] {0, RegistrationPolicy.ROLLBACK_DELAY.toNanos()}) {
      MetadataCommand rollback =
          policy.chooseRegistration(metadata.getConfiguration(), definitions, elapsedNs);
      if (rollback != null) {
        applyMetadataCommand(rollback);
      }
    }
  }

  private void applyMetadataCommand(MetadataCommand command) {
    MetadataResponse response = MetadataRules.applyCommand(metadata, command);
    if (response.hasError()) {
      throw new IllegalArgumentException(response.getError().getMessage());
    }
    metadata = response.getMetadata();
  }

  FakeProvider getProvider(String name) {
    return Optional.ofNullable(providers.get(name)).orElseThrow();
  }

  private void grantPermits() {
    permits.grantPermits();
    advanceTime(Duration.ZERO);
  }

  private void checkFailures() {
    List<ProcessorFailure> recorded = node.takeRecordedFailures();
    if (failuresAllowed) {
      return;
    }
    List<ProcessorFailure> failures = recorded.isEmpty() ? getFailures() : recorded;
    if (!failures.isEmpty()) {
      ProcessorFailure failure = failures.getFirst();
      throw new AssertionError(
          "Processor \"%s\" failed on stream \"%s\" at offset %d: %s"
              .formatted(
                  failure.processorId(), failure.stream(), failure.eventOffset(), failure.error()));
    }
  }

  private static PartitionRequest.Builder createRequest(String stream) {
    return PartitionRequest.newBuilder().setStream(stream);
  }
}
