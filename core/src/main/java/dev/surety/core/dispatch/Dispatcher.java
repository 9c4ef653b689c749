package dev.surety.core.dispatch;

import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.processor.Build;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.ResetState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pushes committed events to workers and turns their results into atomic commits. A host is always
 * in exactly one state: ready, merging, loading, delivered, committing, backing off, deferred,
 * paused or parked.
 */
public final class Dispatcher {
  /** Further hosts stay in the index of streams that are behind until a rescan has room. */
  private static final int MAX_READY_BYTES = 24 << 20;

  /** Further parked hosts stay in that index too. */
  private static final int MAX_PARKED_BYTES = 9 << 20;

  /** Records that one processor may read in one call, before other work gets a turn. */
  private static final int RECORD_BUDGET = 1024;

  /** A delivery counts as one more record for each time it has this size. */
  private static final int BYTES_PER_RECORD = 4 << 10;

  /** Up to this many suspects of one lost worker skip {@code ISOLATION_GROUP}. */
  private static final int MAX_SERIAL_SUSPECT_COUNT = 2;

  private static final long FIRST_BACKOFF_MS = 250;
  private static final long EMPTY_RESULT_BACKOFF_MS = 10;

  /** How long other workers are preferred to one that has declined a delivery. */
  private static final long DECLINE_DURATION_MS = 1000;

  /** A declined delivery waits 1 ms longer for each time it has this size. */
  private static final int DECLINED_BYTES_PER_MS = 10 << 10;

  private final LeaderContext context;
  private final PartitionState state;
  private final BiConsumer<String, List<EventOutput>> onCommitSubmitted;
  private final IndexScanner<OffsetValue> scanner;
  private final SequencedSet<String> markedStreams = new LinkedHashSet<>();
  private final Map<Host.Id, Host> hosts = new HashMap<>();
  private final Map<String, ProcessorQueue> queues = new LinkedHashMap<>();
  private final Map<Long, PendingDelivery> deliveries = new LinkedHashMap<>();

  private final HostCommands commands;
  private final RunningProcessorReporter reporter;
  private final StateLoadPermits loadPermits;
  private final StateMerger merger;
  private final HostBudget readyBudget;
  private final HostBudget parkedBudget;

  /** The host whose state has to stay as it is. */
  private Host.@Nullable Id pausedId;

  /** That host, once it has left the ready ones. */
  private @Nullable Host pausedHost;

  /** The configuration for which the active workers were selected. Null if that is due again. */
  private @Nullable ClusterConfiguration selectionConfiguration;

  /** Starts at a random value, so that no two leaders use the same epoch. */
  private long nextEpoch;

  private long connectionCount;

  /**
   * @param onCommitSubmitted hears a commit's stream and outputs before the commit is proposed
   */
  public Dispatcher(
      LeaderContext context, BiConsumer<String, List<EventOutput>> onCommitSubmitted) {
    this.context = context;
    this.state = context.state();
    this.onCommitSubmitted = onCommitSubmitted;
    nextEpoch = context.ports().random().nextLong(1, 1L << 62);
    commands = new HostCommands(state);
    loadPermits = new StateLoadPermits(context);
    merger = new StateMerger(context);
    readyBudget = new HostBudget(context, MAX_READY_BYTES);
    parkedBudget = new HostBudget(context, MAX_PARKED_BYTES);
    reporter = new RunningProcessorReporter(context, () -> selectionConfiguration = null);
    scanner =
        new IndexScanner<>(
            context,
            Table.BEHIND_STREAMS,
            OffsetValue.parser(),
            /* initialIntervalMs= */ 0,
            entry -> addHosts(StreamKeys.parseStream(entry.key())));
  }

  public IndexScanner<?> getScanner() {
    return scanner;
  }

  public StateMerger getMerger() {
    return merger;
  }

  public int getBehindHostCount() {
    return hosts.size();
  }

  public int getParkedHostCount() {
    return queues.values().stream().mapToInt(queue -> queue.parkedHosts.size()).sum();
  }

  public void addStatistics(PartitionStatistics.Builder statistics) {
    queues.forEach(
        (id, queue) ->
            statistics.putProcessors(
                id, ProcessorLag.measureLag(context, queue, hosts.values(), deliveries.values())));
  }

  public void close() {
    loadPermits.close();
  }

  public void markStream(String stream) {
    markedStreams.add(stream);
  }

  /** Forgets a parked host that a skip has left with no event, which no mark would reach. */
  public void reviewParkedHost(String stream, String processorId) {
    Host host = hosts.get(new Host.Id(stream, processorId));
    if (host != null) {
      unparkHost(host);
    }
  }

  /** Starts nothing more for one host until {@link #resumePausedHost}. */
  public void pauseHost(String stream, String processorId) {
    pausedId = new Host.Id(stream, processorId);
  }

  public void resumePausedHost() {
    if (pausedHost != null) {
      resumeHost(pausedHost);
    }
    pausedId = null;
    pausedHost = null;
  }

  public void addWorker(WorkerLink worker) {
    for (ProcessorDefinition processor : worker.getHello().getProcessorsList()) {
      getQueue(processor.getId()).slots.add(new WorkerSlot(worker, processor, connectionCount));
    }
    connectionCount++;
    selectionConfiguration = null;
  }

  public void drainWorker(WorkerLink worker) {
    selectionConfiguration = null;
    for (ProcessorQueue queue : queues.values()) {
      queue.slots.forEach(slot -> slot.draining |= slot.worker.equals(worker));
    }
  }

  public void removeWorker(WorkerLink worker) {
    selectionConfiguration = null;
    queues.values().forEach(queue -> queue.slots.removeIf(slot -> slot.worker.equals(worker)));
    reassignDeliveries(delivery -> delivery.slot.worker.equals(worker));
  }

  /** An event that runs alone stays, because only the end of the connection can blame it. */
  private void reassignSilentDeliveries(ProcessorQueue queue) {
    List<WorkerSlot> silentSlots = queue.slots.stream().filter(slot -> slot.silent).toList();
    if (!silentSlots.isEmpty() && queue.hasResponsiveSlot()) {
      reassignDeliveries(
          delivery -> silentSlots.contains(delivery.slot) && !delivery.isRunningAlone());
    }
  }

  private void reassignDeliveries(Predicate<PendingDelivery> isLost) {
    List<PendingDelivery> lost = deliveries.values().stream().filter(isLost).toList();
    long suspectCount =
        lost.stream().filter(each -> each.isolation != Isolation.ISOLATION_UNSPECIFIED).count();
    deliveries.values().removeIf(isLost);
    for (PendingDelivery delivery : lost) {
      delivery.returnCredit();
      if (delivery.slot.draining) {
        resumeHost(delivery.host); // The worker was told to stop, so no event is suspected.
        continue;
      }
      delivery.host.suspects.recordLoss(
          delivery, suspectCount <= MAX_SERIAL_SUSPECT_COUNT, connectionCount);
      if (delivery.isRunningAlone()) {
        submitFailure(delivery, "The worker exited or stopped responding during this event");
      } else {
        resumeHost(delivery.host);
      }
    }
  }

  /**
   * Follows a change of the workers or registrations. It must precede the next append and the next
   * delivery, so that the log has them on the right side of the change.
   */
  @SuppressWarnings("ReferenceEquality") // A configuration is immutable, and can be large.
  public void selectActiveWorkers() {
    if (selectionConfiguration == state.getConfiguration()) {
      return;
    }
    selectionConfiguration = state.getConfiguration();
    List<ProcessorDefinition> running = new ArrayList<>();

    for (ProcessorDefinition registered : state.getConfiguration().getProcessorsList()) {
      ProcessorQueue queue = getQueue(registered.getId());
      reporter.reportUpgradeBuilds(queue);
      queue.resumeDeferredHosts();
      if (state.isStopped(registered.getId())) {
        queue.deactivateSlots();
        if (state.isRemoved(registered.getId())) {
          List.copyOf(queue.parkedHosts).forEach(this::unparkHost);
        }
      } else if (queue.selectActiveSlots(state, registered)) {
        List.copyOf(queue.parkedHosts).forEach(this::unparkHost);
      }
      if (queue.hasActiveSlot()) {
        running.add(registered);
        reassignSilentDeliveries(queue);
      }
    }

    reporter.reportProcessors(running);
  }

  /** Returns the connected definition that gets events once it is registered, or null. */
  public @Nullable ProcessorDefinition findSuccessor(String processorId) {
    return getQueue(processorId).getSuccessor();
  }

  public void handleStarted(WorkerLink worker, DeliveryStarted started) {
    PendingDelivery delivery = deliveries.get(started.getEpoch());
    if (delivery != null && delivery.slot.worker.equals(worker)) {
      delivery.markStarted(started.getOverlapped());
    }
  }

  public void handleResult(WorkerLink worker, DeliveryResult result) {
    PendingDelivery delivery = deliveries.get(result.getEpoch());
    if (delivery == null || !delivery.slot.worker.equals(worker)) {
      return; // From an earlier term, or the delivery was reassigned.
    }
    deliveries.remove(result.getEpoch());
    delivery.returnCredit();
    Host host = delivery.host;
    String resultError = delivery.findResultError(result);
    if (resultError != null) {
      handleInvalidResult(delivery, result, resultError);
    } else if (result.getStateNeeded()) {
      host.stateNeeded = true;
      resumeHost(host);
    } else if (result.getProcessedCount() > 0) {
      submitCommit(delivery, result);
    } else if (!result.getError().isEmpty()) {
      submitFailure(delivery, result.getError());
    } else if (result.getDeclined()) {
      WorkerSlot slot = delivery.slot;
      slot.recentDeclineCount++;
      context.scheduleAfter(DECLINE_DURATION_MS, () -> slot.recentDeclineCount--);
      context.scheduleAfter(
          EMPTY_RESULT_BACKOFF_MS + delivery.byteCount / DECLINED_BYTES_PER_MS,
          () -> resumeHost(host));
    } else {
      context.scheduleAfter(EMPTY_RESULT_BACKOFF_MS, () -> resumeHost(host));
    }
  }

  /** Sends what credit allows. Returns whether it stopped only to give other work a turn. */
  public boolean dispatchEvents() {
    selectActiveWorkers();
    while (!markedStreams.isEmpty()) {
      addHosts(markedStreams.removeFirst());
    }
    boolean unfinished = false;
    for (ProcessorQueue queue : queues.values()) {
      if (queue.updateSilence()) {
        reassignSilentDeliveries(queue);
      }
      if (queue.findReadyHost() || !queue.loadingHosts.isEmpty()) {
        boolean hadNoLoad = queue.loadingHosts.isEmpty();
        // The load goes first, because the ready hosts may use up the credit.
        unfinished |= continueLoading(queue);
        unfinished |= dispatchQueue(queue) || (hadNoLoad && !queue.loadingHosts.isEmpty());
        queue.slots.forEach(WorkerSlot::sendDeliveries);
        Host loading = queue.loadingHosts.peekFirst();
        if (loading == null || loading.stateLoad == null) {
          loadPermits.releasePermit(queue);
        }
      }
    }
    return unfinished;
  }

  /** Reads one page for the first loading host. Returns whether it made progress. */
  private boolean continueLoading(ProcessorQueue queue) {
    Host host = queue.loadingHosts.peekFirst();
    if (host == null
        || context.batcher().isOverloaded()
        || queue.chooseSlot(host.id.stream()) == null) {
      loadPermits.releasePermit(queue); // A stalled load must not stall other partitions.
      return false;
    }
    Checkpoint checkpoint = findCheckpoint(host);
    if (checkpoint != null) {
      if (!loadPermits.tryAcquire(queue, checkpoint.getStateBytes())) {
        return false;
      }
      StateLoad load = takeStateLoad(host, checkpoint);
      load.readPage(state);
      host.stateLoad = load;
      if (!load.isComplete()) {
        return true;
      }
    }
    queue.addFirstReadyHost(queue.loadingHosts.removeFirst());
    return true;
  }

  private static StateLoad takeStateLoad(Host host, Checkpoint checkpoint) {
    StateLoad load = host.stateLoad;
    host.stateLoad = null;
    return load != null && load.isValidFor(checkpoint)
        ? load
        : new StateLoad(new StreamKeys(host.id.stream()), checkpoint);
  }

  private boolean dispatchQueue(ProcessorQueue queue) {
    long recordCount = 0;
    WorkerSlot slot = null;
    // A result returns its credit before its commit is applied, so the log needs its own bound.
    while (!context.batcher().isOverloaded() && queue.findReadyHost()) {
      if (recordCount >= RECORD_BUDGET) {
        return true;
      }

      Host host = queue.readyHosts.getFirst();
      var keys = new StreamKeys(host.id.stream());
      Checkpoint checkpoint = state.findCheckpoint(keys, queue.processorId);
      if (checkpoint == null || !state.isBehind(checkpoint)) {
        hosts.remove(queue.removeFirstReadyHost().id);
        recordCount++;
        continue;
      }
      if (checkpoint.hasUnmergedChanges()) {
        queue.removeFirstReadyHost();
        merger.mergeChanges(host.id.stream(), queue.processorId, () -> resumeHost(host));
        recordCount++;
        continue;
      }
      if (pausedId != null && pausedId.equals(host.id)) {
        pausedHost = queue.removeFirstReadyHost();
        pausedHost.stateLoad = null; // No permit covers it any longer.
        continue;
      }
      // With many workers, choosing by stream alone would cost one message for each delivery.
      if (slot == null || !slot.hasOpenBatch() || !canJoinBatch(host, checkpoint, slot)) {
        slot = queue.chooseSlot(host.id.stream());
      }
      if (slot == null) {
        break;
      }
      var planner = new HostPlanner(state, queue, keys, checkpoint);
      HostPlanner.Plan plan = planner.choosePlan(slot.build);
      if (!plan.step().needsCredit()) {
        recordCount += 1 + runStep(queue.removeFirstReadyHost(), checkpoint, planner, plan);
        continue;
      }
      WorkerSlot chosen =
          plan.build().equals(slot.build) ? slot : queue.chooseSlot(host.id.stream(), plan.build());
      if (chosen != null) {
        recordCount +=
            1 + dispatchHost(queue, queue.removeFirstReadyHost(), keys, checkpoint, chosen);
      } else if (host.stateLoad == null) {
        queue.addWaitingHost(queue.removeFirstReadyHost(), plan.build());
        recordCount++;
      } else {
        break; // A loaded state has no permit any longer, so its host stays first.
      }
    }
    return false;
  }

  /** A large state is cached by the stream's own worker, and suspects are spread over all. */
  private static boolean canJoinBatch(Host host, Checkpoint checkpoint, WorkerSlot slot) {
    return !slot.isStateCacheable(checkpoint)
        && host.suspects.getIsolation(checkpoint.getCursor()) == Isolation.ISOLATION_UNSPECIFIED;
  }

  /** Takes a step that needs no worker, and returns how many records that read. */
  private long runStep(
      Host host, Checkpoint checkpoint, HostPlanner planner, HostPlanner.Plan plan) {
    var keys = new StreamKeys(host.id.stream());
    if (plan.step() == HostPlanner.Step.REBUILD) {
      return startRebuild(host, keys, checkpoint, plan.build());
    }
    host.stateLoad = null;
    switch (plan.step()) {
      case PASS_RECORDS -> {
        return passRecords(
            host,
            checkpoint,
            plan.build(),
            planner.readFirstEvent(plan.build(), Delivery.newBuilder()));
      }
      case PARK ->
          submitFailure(host, commands.createPark(keys, checkpoint, plan.build(), plan.reason()));
      case STAY_PARKED -> parkHost(host);
      case DEFER -> getQueue(host.id.processorId()).addDeferredHost(host);
      default -> throw new IllegalArgumentException("plan: expected no delivery, actual " + plan);
    }
    return 0;
  }

  /** Commits a {@code range} without an event, and returns its number of records. */
  private long passRecords(
      Host host, Checkpoint checkpoint, Build build, DeliveryReader.Range range) {
    submitForHost(
        host, Command.newBuilder().setCommit(commands.createEmptyCommit(checkpoint, build, range)));
    return range.endOffset() - checkpoint.getCursor();
  }

  /** Delivers a ready host's next events, and returns how many records that read. */
  private long dispatchHost(
      ProcessorQueue queue, Host host, StreamKeys keys, Checkpoint checkpoint, WorkerSlot slot) {
    long cursor = checkpoint.getCursor();
    boolean single = host.suspects.isSingle(cursor) || host.isInRejectedCommit(cursor);
    Delivery.Builder builder = Delivery.newBuilder();
    boolean migrates = HostPlanner.needsMigration(checkpoint, slot.build);
    boolean includesState = migrates || host.stateNeeded || !slot.isStateCached(checkpoint);
    StateLoad load =
        includesState && checkpoint.getSpilledEntryCount() > 0
            ? takeStateLoad(host, checkpoint)
            : null;
    host.stateLoad = null;
    int eventLimit = single ? 1 : host.eventLimit;
    DeliveryReader.Range range =
        DeliveryReader.readEvents(state, keys, checkpoint, slot.build, eventLimit, builder);
    if (range.endOffset() == cursor) {
      var planner = new HostPlanner(state, queue, keys, checkpoint);
      FailureReason blocker = Objects.requireNonNull(range.blocker(), "blocker");
      return runStep(host, checkpoint, planner, planner.planBlockedEvent(slot.build, blocker));
    }
    if (builder.getEventsCount() == 0) {
      return passRecords(host, checkpoint, slot.build, range);
    }
    if (load != null && !load.isComplete() && !StateLoad.fitsOnePage(checkpoint)) {
      queue.loadingHosts.addLast(host);
      return range.endOffset() - cursor;
    }
    if (includesState) {
      builder.setStateIncluded(true).addAllState(checkpoint.getInlineStateList());
    }
    if (load != null) {
      while (!load.isComplete()) {
        load.readPage(state);
      }
      if (slot.worker.acceptsEncodedState() && !load.getEncodedEntries().isEmpty()) {
        builder.setEncodedState(load.getEncodedEntries());
      } else {
        builder.addAllState(load.getEntries());
      }
    }
    if (migrates) {
      builder.setMigrateFromStateVersion(checkpoint.getStateVersion());
    }
    slot.protectUnknownFields(builder);
    host.stateNeeded = false;
    host.suspects.setIsolation(builder, cursor);
    Delivery delivery =
        builder
            .setPartition(context.partition())
            .setEpoch(slot.tagEpoch(takeEpoch()))
            .setBaseEpoch(checkpoint.getEpoch())
            .setStream(host.id.stream())
            .setProcessorId(queue.processorId)
            .setRebuildUntilOffset(checkpoint.getRebuildUntilOffset())
            .build();
    slot.addDelivery(delivery);
    deliveries.put(
        delivery.getEpoch(),
        new PendingDelivery(host, slot, commands.createCondition(checkpoint), delivery, range));
    return delivery.getSerializedSize() / BYTES_PER_RECORD
        + (load == null ? 0 : checkpoint.getSpilledEntryCount())
        + range.endOffset()
        - cursor;
  }

  private void addHosts(String stream) {
    for (Checkpoint checkpoint : state.getHead(new StreamKeys(stream)).getCheckpointsList()) {
      if (!state.isBehind(checkpoint)) {
        continue;
      }
      var id = new Host.Id(stream, checkpoint.getProcessorId());
      ProcessorQueue queue = getQueue(id.processorId());
      Host host = hosts.get(id);
      if (host != null) {
        if (!checkpoint.getFailure().getParked() || state.needsRebuild(checkpoint)) {
          unparkHost(host);
        }
      } else if (!queue.readyShare.hasCapacity()) {
        scanner.requestEarlyPass();
      } else {
        host = new Host(id);
        hosts.put(id, host);
        enqueueHost(host, checkpoint);
      }
    }
  }

  /** Without an active worker, nothing would take a parked host from the ready ones. */
  private void enqueueHost(Host host, Checkpoint checkpoint) {
    ProcessorQueue queue = getQueue(host.id.processorId());
    if (checkpoint.getFailure().getParked()
        && !state.needsRebuild(checkpoint)
        && !queue.hasActiveSlot()) {
      parkHost(host);
    } else {
      queue.addLastReadyHost(host);
    }
  }

  private void submitCommit(PendingDelivery delivery, DeliveryResult result) {
    delivery.host.adaptEventLimit(result.getProcessedCount(), result.getOutputsCount());
    Commit.Builder commit = HostCommands.createCommit(delivery, result);
    merger.prepareCommit(
        delivery.host.id.stream(), commit, () -> submitPreparedCommit(delivery, result, commit));
  }

  private void submitPreparedCommit(
      PendingDelivery delivery, DeliveryResult result, Commit.Builder commit) {
    String stream = delivery.host.id.stream();
    long newCursor = commit.getNewCursor();
    submitCommand(
        Command.newBuilder().setStream(stream).setCommit(commit),
        outcome -> {
          if (commit.hasStateTotals()) {
            merger.mergeChanges(stream, delivery.host.id.processorId(), () -> {});
          }
          if (outcome instanceof CommandResult.Rejected(ErrorCode code, String message)
              && code == ErrorCode.ERROR_CODE_INVALID) {
            handleInvalidResult(delivery, result, message);
          } else if (outcome instanceof CommandResult.Applied && !result.getError().isEmpty()) {
            CheckpointCondition.Builder condition =
                delivery.condition.toBuilder()
                    .setCursor(newCursor)
                    .setEpoch(result.getEpoch())
                    .clearSkippedCount();
            submitFailure(delivery, condition.build(), newCursor, result.getError());
          } else {
            resumeHost(delivery.host);
          }
        });
    onCommitSubmitted.accept(stream, result.getOutputsList());
  }

  private void handleInvalidResult(PendingDelivery delivery, DeliveryResult result, String error) {
    Host host = delivery.host;
    if (result.getProcessedCount() > 1
        && !host.isInRejectedCommit(delivery.condition.getCursor())) {
      host.singleFromOffset = delivery.condition.getCursor();
      host.singleUntilOffset = delivery.range.endOffset();
      resumeHost(host);
    } else {
      submitFailure(delivery, error);
    }
  }

  private void submitFailure(PendingDelivery delivery, String error) {
    submitFailure(delivery, delivery.condition, delivery.getCursorAfter(0), error);
  }

  private void submitFailure(
      PendingDelivery delivery, CheckpointCondition condition, long eventOffset, String error) {
    submitFailure(
        delivery.host,
        HostCommands.createFailure(condition, delivery.slot.build, eventOffset, error));
  }

  private void submitFailure(Host host, RecordFailure.Builder failure) {
    submitCommand(
        Command.newBuilder().setStream(host.id.stream()).setRecordFailure(failure),
        result -> backOffHost(host));
  }

  /** Returns how many records and state entries it read. */
  private long startRebuild(Host host, StreamKeys keys, Checkpoint checkpoint, Build build) {
    if (!DeliveryReader.searchStartOffset(state, keys, checkpoint, host)) {
      resumeHost(host);
      return RECORD_BUDGET;
    }
    StateLoad load = takeStateLoad(host, checkpoint);
    load.readPage(state);
    ResetState.Builder reset =
        ResetState.newBuilder()
            .setCondition(commands.createCondition(checkpoint))
            .setProcessorVersion(build.getVersion())
            .setBuildId(build.id())
            .setNewEpoch(takeEpoch())
            .setStartOffset(host.startSearchOffset);
    load.getEntries().forEach(entry -> reset.addSpilledKeys(entry.getKey()));
    if (!load.isComplete()) {
      reset.setPartialBytes(load.getByteCount());
      load.discardEntries(reset.getNewEpoch());
      host.stateLoad = load;
    }
    submitForHost(host, Command.newBuilder().setResetState(reset));
    return load.isComplete()
        ? reset.getSpilledKeysCount()
            + load.getByteCount() / BYTES_PER_RECORD
            + checkpoint.getStartOffset()
            - host.startSearchOffset
        : RECORD_BUDGET;
  }

  private long takeEpoch() {
    nextEpoch += WorkerSlot.EPOCH_STEP;
    return nextEpoch;
  }

  private void submitForHost(Host host, Command.Builder command) {
    submitCommand(command.setStream(host.id.stream()), result -> resumeHost(host));
  }

  /** At the term's end nothing is left to do, and the store may be unreadable. */
  private void submitCommand(Command.Builder command, Consumer<CommandResult> onResult) {
    context
        .batcher()
        .submit(
            command,
            result -> {
              if (!result.equals(CommandResult.UNKNOWN)) {
                onResult.accept(result);
              }
            });
  }

  private void backOffHost(Host host) {
    Checkpoint checkpoint = findCheckpoint(host);
    ProcessorFailure failure =
        checkpoint == null ? ProcessorFailure.getDefaultInstance() : checkpoint.getFailure();
    if (failure.getFailureCount() == 0 || failure.getParked()) {
      resumeHost(host);
    } else {
      long delayMs = FIRST_BACKOFF_MS << (failure.getFailureCount() - 1);
      context.scheduleAfter(delayMs, () -> resumeHost(host));
    }
  }

  /** Makes a host ready again, or forgets it if it has caught up. */
  private void resumeHost(Host host) {
    Checkpoint checkpoint = findCheckpoint(host);
    if (checkpoint != null && state.isBehind(checkpoint)) {
      enqueueHost(host, checkpoint);
    } else {
      hosts.remove(host.id);
    }
  }

  private void parkHost(Host host) {
    if (!getQueue(host.id.processorId()).tryAddParkedHost(host)) {
      hosts.remove(host.id);
    }
  }

  private void unparkHost(Host host) {
    ProcessorQueue queue = getQueue(host.id.processorId());
    if (queue.removeParkedHost(host)) {
      if (queue.hasOmittedParkedHost) {
        queue.hasOmittedParkedHost = false;
        scanner.requestEarlyPass();
      }
      resumeHost(host);
    }
  }

  private @Nullable Checkpoint findCheckpoint(Host host) {
    return state.findCheckpoint(new StreamKeys(host.id.stream()), host.id.processorId());
  }

  private ProcessorQueue getQueue(String processorId) {
    return queues.computeIfAbsent(
        processorId, id -> new ProcessorQueue(id, readyBudget, parkedBudget));
  }
}
