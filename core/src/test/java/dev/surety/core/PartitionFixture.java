package dev.surety.core;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.ArchivedLog;
import dev.surety.core.port.Clock;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.PeerGateway;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.RefusalLog;
import dev.surety.core.port.TimeRange;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.query.Responses;
import dev.surety.core.schedule.RefusalTracker;
import dev.surety.core.state.Table;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Contract;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.GetObligationRequest;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Sender;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.WaitReason;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** One partition that leads alone, with a virtual clock, one worker and a scripted provider. */
final class PartitionFixture
    implements ArchivedLog,
        Clock,
        ProviderGateway,
        LeaderLog,
        PermitSource,
        PeerGateway,
        WorkerLink {
  static final String PROVIDER = "payments";
  static final Contract KEYS_ONLY = Contract.newBuilder().setKeyRetentionMs(60_000).build();

  record QueuedRequest(PermitRequest request, Consumer<Permit> onGrant) {}

  final List<ProviderCall> calls = new ArrayList<>();
  final List<CommandBatch> entries = new ArrayList<>();
  final List<FlushedChanges> sentChanges = new ArrayList<>();
  final List<Delivery> deliveries = new ArrayList<>();
  Function<ProviderCall, EvidenceKind> provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;

  Function<ProviderDefinition, ProviderDefinition> localDeclarations = stored -> stored;

  /** Returns the obligations of an event. By default an event's type is its one target. */
  Function<Event, List<ObligationRequest>> processor =
      event -> List.of(createObligation(event.getType()).build());

  Function<Event, List<TimerChange>> timerChanges = event -> List.of();
  Function<Event, List<Event>> emittedEvents = event -> List.of();

  /** Are part of each result. */
  List<StateEntry> stateChanges = List.of();

  /** The handle or page cursor of the provider's reply. */
  Function<ProviderCall, String> replyHandle = call -> "";

  Function<ProviderCall, Evidence> replyTemplate = call -> Evidence.getDefaultInstance();

  /** Selects the calls that get no reply before {@link #finishStalledCalls}. */
  Predicate<ProviderCall> stallsCall = call -> false;

  /** The permit requests that wait for {@link #grantPermits}. */
  final Map<Ticket, QueuedRequest> queuedRequests = new LinkedHashMap<>();

  Function<PermitRequest, WaitReason> waitReason = request -> WaitReason.WAIT_REASON_RATE_LIMIT;

  /** Whether proposed entries stay in flight until {@link #resumeCommits}. */
  boolean commitsStalled;

  /** Whether the archive gets nothing until {@link #uploadLog}. */
  boolean uploadsStalled;

  /** Is added to the wall clock. */
  long wallStepMs;

  /** Identifies the secret that is behind every reference. */
  long credentialFingerprint = 1;

  ToLongFunction<ProviderDefinition> fingerprintResolver = definition -> credentialFingerprint;

  Function<String, CredentialStatus> credentialStatus = account -> CredentialStatus.USABLE;

  /** The callbacks of the requests to the resolver that wait for {@link #finishResolutions}. */
  final List<Runnable> resolutions = new ArrayList<>();

  /** Takes effect at the next {@link #restart}. */
  SpanSink spans;

  boolean peersReachable = true;
  boolean forwardingFails;
  boolean losesSentResponses;
  boolean timeConfirmed = true;
  boolean retainsSecrets = true;
  boolean permitsAvailable = true;
  boolean workerResponds = true;

  /** Whether {@link #restart} connects the fixture as a worker. */
  boolean connectsWorker = true;

  boolean readsEmptyState;
  boolean workerSupportsRerun = true;
  int workerFeatureVersion;
  int entryCount;

  /** Entries that scans of the base store have returned. */
  int scannedEntryCount;

  /** The part of those that is in {@link Table#LANE_HEADS}. */
  int scannedLaneCount;

  /** Permits that were handed out and have not ended. */
  int heldPermitCount;

  /** Selects the keys whose read from the base store throws. */
  Predicate<byte[]> isCorrupt = key -> false;

  Partition partition;

  private final RefusalTracker refusals = new RefusalTracker(this::getMonotonicNs);
  private MemoryStore store = new MemoryStore();
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> stalledReplies = new ArrayList<>();
  private final List<Runnable> stalledCommits = new ArrayList<>();
  private final PartitionSettings settings;
  private ClusterConfiguration configuration;
  private TimeRange wallOffsets = TimeRange.of(0);
  private long nowNs;
  private long term;
  private long archivedIndex;
  private long uploadStartNs = Long.MIN_VALUE;

  PartitionFixture(Contract contract) {
    this(contract, PartitionSettings.DEFAULT);
  }

  PartitionFixture(Contract contract, PartitionSettings settings) {
    this(contract, settings, FeatureVersions.LATEST);
  }

  PartitionFixture(Contract contract, PartitionSettings settings, int featureVersion) {
    // Tests of upgrades write data of feature version 1.
    this.settings = settings.withMinFeatureVersion(FeatureVersions.INITIAL);
    configuration =
        ClusterConfiguration.newBuilder()
            .setFeatureVersion(featureVersion)
            .setVersion(1)
            .setClusterId("test")
            .addProviders(
                ProviderDefinition.newBuilder()
                    .setName(PROVIDER)
                    .setVersion(1)
                    .setContract(contract)
                    .setCallTimeoutMs(1_000)
                    .setDoubtTimeoutMs(120_000))
            .addProcessors(createProcessor("main", StartPosition.START_POSITION_EARLIEST))
            .build();
    restart();
  }

  static ProcessorDefinition createProcessor(String id, StartPosition start) {
    return ProcessorDefinition.newBuilder()
        .setId(id)
        .setStartPosition(start)
        .setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD)
        .build();
  }

  static ObligationRequest.Builder createObligation(String target) {
    return ObligationRequest.newBuilder()
        .setProvider(PROVIDER)
        .setTarget(target)
        .setPayloadJson(ByteString.copyFromUtf8("{}"));
  }

  static Event createEvent(String id, String type) {
    return Event.newBuilder().setId(id).setType(type).build();
  }

  /** Replaces the process. Queued permits and calls in flight are lost. */
  void restart() {
    if (partition != null) {
      partition.flushChanges();
    }
    tasks.clear();
    stalledReplies.clear();
    resolutions.clear();
    queuedRequests.clear();
    term++;
    var ports =
        new PartitionPorts(
            "node",
            new LocalProcess(term, sender -> true),
            this,
            new SplittableRandom(term),
            this,
            this,
            this,
            spans);
    partition = new Partition(0, new CorruptibleStore(), ports, settings);
    partition.offerConfiguration(configuration);
    if (connectsWorker) {
      partition.addWorker(this);
    }
    partition.startLeading(term, this);
    runUntilIdle();
  }

  /** Starts the next term in the same process, whose calls in flight still finish. */
  void changeLeader() {
    partition.startLeading(++term, this);
    runUntilIdle();
  }

  void changeProvider(UnaryOperator<ProviderDefinition.Builder> change) {
    configure(
        next ->
            next.setProviders(
                0,
                change.apply(next.getProviders(0).toBuilder()).setVersion(next.getVersion() + 1)));
  }

  /** Makes the partition a follower with an empty store, until {@link #restart}. */
  void clearStore() {
    store = new MemoryStore();
    partition.replaceStore(new CorruptibleStore());
  }

  /** Returns every key and value in hexadecimal. */
  List<String> dumpStore() {
    partition.flushChanges();
    return store.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE, Long.MAX_VALUE).stream()
        .map(
            each ->
                HexFormat.of().formatHex(each.key()) + "=" + HexFormat.of().formatHex(each.value()))
        .toList();
  }

  void configure(UnaryOperator<ClusterConfiguration.Builder> change) {
    offerConfiguration(change);
    partition.removeWorker(this);
    partition.addWorker(this);
    runUntilIdle();
  }

  /** Unlike {@link #configure}, connects no worker. */
  void offerConfiguration(UnaryOperator<ClusterConfiguration.Builder> change) {
    configuration =
        change.apply(configuration.toBuilder()).setVersion(configuration.getVersion() + 1).build();
    partition.offerConfiguration(configuration);
  }

  void advanceTime(Duration duration) {
    long endNs = nowNs + duration.toNanos();
    while (nowNs < endNs) {
      nowNs = Math.min(endNs, runUntilIdle());
    }
    runUntilIdle();
  }

  /** Advances the clock without running anything, as a pause of the process does. */
  void skipTime(Duration duration) {
    nowNs += duration.toNanos();
  }

  /** Sets how far the bounds of the partition's time are from {@link #getWallMs}. */
  void setWallOffsets(long earliestOffsetMs, long latestOffsetMs) {
    wallOffsets = new TimeRange(earliestOffsetMs, latestOffsetMs);
  }

  void uploadLog() {
    tasks.add(this::finishUpload);
    runUntilIdle();
  }

  /** Uploads the entries that are applied now, while {@code duration} passes. */
  void uploadLog(Duration duration) {
    long index = partition.getAppliedIndex();
    long startNs = ++nowNs;
    advanceTime(duration);
    archivedIndex = index;
    uploadStartNs = startNs;
    runUntilIdle();
  }

  /** Continues from the archive's end in a new process, as a restore does. */
  void restoreArchive(UnaryOperator<ClusterConfiguration.Builder> change) {
    entries.subList((int) archivedIndex, entries.size()).clear();
    clearStore();
    for (int index = 0; index < entries.size(); index++) {
      partition.applyBatch(index + 1, entries.get(index), null);
    }
    configuration =
        change
            .apply(configuration.toBuilder())
            .setLossyRecoveryCount(configuration.getLossyRecoveryCount())
            .setRecoveryCount(configuration.getRecoveryCount() + 1)
            .build();
    uploadsStalled = false;
    restart();
  }

  private void finishUpload() {
    archivedIndex = partition.getAppliedIndex();
    uploadStartNs = ++nowNs;
  }

  @Override
  public ArchivedLog getArchivedLog() {
    return this;
  }

  @Override
  public long getArchivedIndex() {
    return archivedIndex;
  }

  @Override
  public long getUploadStartNs() {
    return uploadStartNs;
  }

  @Override
  public void requestUpload() {
    if (!uploadsStalled) {
      tasks.add(this::finishUpload);
    }
  }

  void finishStalledCalls() {
    tasks.addAll(stalledReplies);
    stalledReplies.clear();
    runUntilIdle();
  }

  void finishResolutions(CredentialStatus status) {
    credentialStatus = account -> status;
    tasks.addAll(resolutions);
    resolutions.clear();
    runUntilIdle();
  }

  void resumeCommits() {
    commitsStalled = false;
    applyStalledCommits();
  }

  /** Applies the entries in flight, without a change of {@link #commitsStalled}. */
  void applyStalledCommits() {
    tasks.addAll(stalledCommits);
    stalledCommits.clear();
    runUntilIdle();
  }

  /** Grants every queued request, and every later one at once. */
  void grantPermits() {
    permitsAvailable = true;
    queuedRequests
        .values()
        .forEach(queued -> tasks.add(() -> queued.onGrant().accept(tryAcquire(queued.request()))));
    queuedRequests.clear();
    runUntilIdle();
  }

  /** Grants the oldest {@code maxCount} requests that match {@code filter}, and no others. */
  void grantPermits(Predicate<PermitRequest> filter, int maxCount) {
    permitsAvailable = true;
    queuedRequests.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue().request()))
        .limit(maxCount)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            ticket -> {
              QueuedRequest queued = queuedRequests.remove(ticket);
              var permit = tryAcquire(queued.request());
              tasks.add(() -> queued.onGrant().accept(permit));
            });
    permitsAvailable = false;
    runUntilIdle();
  }

  PartitionStatistics getStatistics() {
    return send(PartitionRequest.newBuilder()
            .setGetStatistics(GetStatisticsRequest.getDefaultInstance()))
        .getStatistics();
  }

  PartitionResponse send(PartitionRequest.Builder request) {
    List<PartitionResponse> responses = new ArrayList<>();
    partition.handleRequest(request.build(), responses::add);
    runUntilIdle();
    return responses.getFirst();
  }

  PartitionResponse append(String stream, Event... events) {
    return send(
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setAppend(AppendRequest.newBuilder().addAllEvents(List.of(events))));
  }

  PartitionResponse operate(String stream, OperatorRequest.Builder request) {
    return send(
        PartitionRequest.newBuilder().setStream(stream).setOperator(request.setOperator("root")));
  }

  ObligationView getObligation(String stream, long offset) {
    return send(PartitionRequest.newBuilder()
            .setStream(stream)
            .setGetObligation(GetObligationRequest.newBuilder().setOffset(offset)))
        .getObligation();
  }

  long runUntilIdle() {
    while (true) {
      long nextNs = runOneRound();
      if (tasks.isEmpty() && nextNs > nowNs) {
        return nextNs;
      }
    }
  }

  /** Runs the queued tasks and the pending work once. Returns when there is more to do. */
  long runOneRound() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
    return partition.runPending();
  }

  @Override
  public long getCredentialFingerprint(ProviderDefinition definition, String account) {
    return fingerprintResolver.applyAsLong(definition);
  }

  @Override
  public boolean hasSecrets(ProviderDefinition definition, String account, long fingerprint) {
    return retainsSecrets || fingerprint == getCredentialFingerprint(definition, account);
  }

  @Override
  public CredentialStatus getCredentialStatus(ProviderDefinition definition, String account) {
    return credentialStatus.apply(account);
  }

  @Override
  public void resolveCredentials(ProviderDefinition definition, String account, Runnable onDone) {
    resolutions.add(onDone);
  }

  @Override
  public ProviderDefinition addLocalDeclarations(ProviderDefinition stored) {
    return localDeclarations.apply(stored);
  }

  @Override
  public void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
    calls.add(call);
    Runnable reply =
        () ->
            onEvidence.accept(
                replyTemplate.apply(call).toBuilder()
                    .setKind(provider.apply(call))
                    .setHandle(replyHandle.apply(call))
                    .build());
    (stallsCall.test(call) ? stalledReplies : tasks).add(reply);
  }

  @Override
  public long getWallMs() {
    return 1_000_000 + wallStepMs + nowNs / 1_000_000;
  }

  @Override
  public TimeRange getTimeRange() {
    return new TimeRange(
        getWallMs() + wallOffsets.earliestMs(), getWallMs() + wallOffsets.latestMs());
  }

  @Override
  public boolean isConfirmed() {
    return timeConfirmed;
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public void propose(CommandBatch proposed, Object attachment) {
    CommandBatch batch = removeNewerFields(proposed);
    entryCount++;
    entries.add(batch);
    (commitsStalled ? stalledCommits : tasks)
        .add(() -> partition.applyBatch(partition.getAppliedIndex() + 1, batch, attachment));
  }

  /** Makes an entry of feature version 1 as release 0.2.0 wrote it. */
  private static CommandBatch removeNewerFields(CommandBatch batch) {
    if (batch.getFeatureVersion() != FeatureVersions.INITIAL) {
      return batch;
    }
    CommandBatch.Builder result = batch.toBuilder();
    result.getCommandsBuilderList().stream()
        .filter(command -> command.hasRequestRerun())
        .forEach(command -> command.getRequestRerunBuilder().clearRequestId());
    return result.build();
  }

  @Override
  public void sendChanges(FlushedChanges changes) {
    sentChanges.add(changes);
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {
    tasks.add(onConfirmed);
  }

  @Override
  public Permit tryAcquire(PermitRequest request) {
    long startNs = nowNs;
    heldPermitCount += permitsAvailable ? 1 : 0;
    return !permitsAvailable
        ? null
        : new Permit() {
          @Override
          public void recordCommit() {}

          @Override
          public boolean tryStart() {
            return true;
          }

          @Override
          public void cancel() {
            heldPermitCount--;
          }

          @Override
          public void complete(Evidence evidence) {
            refusals.recordReply(
                request.provider(), request.account(), request.target(), evidence, startNs);
            heldPermitCount--;
          }
        };
  }

  @Override
  public RefusalLog getRefusalLog() {
    return refusals;
  }

  @Override
  public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
    Ticket ticket =
        new Ticket() {
          @Override
          public void cancel() {
            queuedRequests.remove(this);
          }

          @Override
          public WaitReason getWaitReason() {
            return waitReason.apply(request);
          }
        };
    queuedRequests.put(ticket, new QueuedRequest(request, onGrant));
    return ticket;
  }

  @Override
  public void probeSender(Sender sender, Runnable onStopped) {
    if (peersReachable && partition.hasStopped(sender)) {
      tasks.add(onStopped);
    }
  }

  @Override
  public void sendToStream(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    forwardToLeader(
        request,
        response -> onResponse.accept(losesSentResponses ? Responses.NOT_LEADER : response));
  }

  @Override
  public void forwardToLeader(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    tasks.add(
        forwardingFails
            ? () -> onResponse.accept(Responses.NOT_LEADER)
            : () -> partition.handleRequest(request, onResponse));
  }

  @Override
  public WorkerHello getHello() {
    return WorkerHello.newBuilder()
        .setSupportsRerun(workerSupportsRerun)
        .setFeatureVersion(workerFeatureVersion)
        .addAllProcessors(configuration.getProcessorsList())
        .build();
  }

  @Override
  public void sendDeliveries(List<Delivery> batch) {
    deliveries.addAll(batch);
    for (Delivery delivery : workerResponds ? batch : List.<Delivery>of()) {
      DeliveryResult.Builder result =
          DeliveryResult.newBuilder()
              .setEpoch(delivery.getEpoch())
              .setProcessedCount(delivery.getEventsCount())
              .addAllStateChanges(stateChanges);
      for (DeliveredEvent event : delivery.getEventsList()) {
        List<ObligationRequest> obligations = processor.apply(event.getEvent());
        List<TimerChange> timers = timerChanges.apply(event.getEvent());
        List<Event> emitted = emittedEvents.apply(event.getEvent());
        if (!obligations.isEmpty() || !timers.isEmpty() || !emitted.isEmpty()) {
          result.addOutputs(
              EventOutput.newBuilder()
                  .setSourceOffset(event.getOffset())
                  .addAllObligations(obligations)
                  .addAllEmittedEvents(emitted)
                  .setIgnoresState(stateChanges.isEmpty() && !readsEmptyState)
                  .addAllTimerChanges(timers));
        }
      }
      tasks.add(() -> partition.handleDeliveryResult(this, result.build()));
    }
  }

  private final class CorruptibleStore implements BaseStore {
    @Override
    public byte[] get(byte[] key) {
      if (isCorrupt.test(key)) {
        throw new IllegalStateException("The stored value is corrupt");
      }
      return store.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      List<Entry> entries = store.scan(from, to, limit, maxBytes);
      scannedEntryCount += entries.size();
      scannedLaneCount +=
          from[0] == Table.LANE_HEADS.createKey().getBytes()[0] ? entries.size() : 0;
      return entries;
    }

    @Override
    public void write(ChangeSet changes) {
      store.write(changes);
    }

    @Override
    public void awaitWrites() {}
  }
}
