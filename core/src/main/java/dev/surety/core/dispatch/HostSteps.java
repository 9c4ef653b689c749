package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.processor.Build;
import dev.surety.core.state.InlineStates;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.trace.DeliverySpans;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.ResetState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the step that {@link HostPlanner} has chosen for an unassigned host. Each method returns
 * its cost, in records that were read.
 */
final class HostSteps {
  /** A delivery counts as one more record for each time it takes this much heap. */
  private static final int BYTES_PER_RECORD = 4 << 10;

  private final LeaderContext context;
  private final PartitionState state;
  private final HostTable hosts;
  private final DeliveryTracker deliveries;
  private final RebuildDelays rebuildDelays;
  private final HostCommands commands;

  /** Starts at a random value, so that no two leaders use the same epoch. */
  private long nextEpoch;

  HostSteps(
      LeaderContext context,
      HostTable hosts,
      DeliveryTracker deliveries,
      RebuildDelays rebuildDelays) {
    this.rebuildDelays = rebuildDelays;
    this.context = context;
    this.hosts = hosts;
    this.deliveries = deliveries;
    state = context.state();
    commands = new HostCommands(state);
    nextEpoch = context.ports().random().nextLong(1, 1L << 62);
  }

  /** Takes a step that needs no worker. */
  long runStep(Host host, Checkpoint checkpoint, HostPlanner planner, HostPlanner.Plan plan) {
    if (plan.step() == HostPlanner.Step.REBUILD) {
      return startRebuild(host, checkpoint, plan.build());
    }
    host.stateLoad = null;
    if (plan.reason() == FailureReason.FAILURE_REASON_UNDECLARED_TYPE
        && host.queue.workers.isCanary(plan.build())) {
      // The park concerns the registered version. A promotion can end it.
      host.registeredVersionCursor = checkpoint.getCursor();
      hosts.restoreHost(host);
      return 0;
    }
    switch (plan.step()) {
      case PASS_RECORDS -> {
        return passRecords(
            host,
            checkpoint,
            plan.build(),
            planner.readFirstEvent(plan.build(), Delivery.newBuilder()));
      }
      case PARK ->
          hosts.submitFailure(
              host,
              commands.createPark(host.createKeys(), checkpoint, plan.build(), plan.reason()));
      case STAY_PARKED -> hosts.parkHost(host, checkpoint);
      case DEFER -> host.queue.addDeferredHost(host);
      default -> throw new IllegalArgumentException("plan: expected no delivery, actual " + plan);
    }
    return 0;
  }

  /** Sends the host's next events, unless it has none for the build or has to load its state. */
  long deliverEvents(
      Host host, StreamKeys keys, Checkpoint checkpoint, WorkerSlot slot, DispatchBudget budget) {
    long cursor = checkpoint.getCursor();
    boolean migrates = HostPlanner.needsMigration(checkpoint, slot.build);
    boolean includesState = migrates || host.stateNeeded || !slot.isStateCached(checkpoint);
    StateLoad load =
        includesState && checkpoint.getSpilledEntryCount() > 0
            ? host.takeStateLoad(checkpoint)
            : null;
    host.stateLoad = null;
    Delivery.Builder builder = Delivery.newBuilder();
    DeliveryReader.Range range =
        DeliveryReader.readEvents(
            state, keys, checkpoint, slot.build, host.getEventLimit(cursor), builder);
    if (range.endOffset() == cursor) {
      FailureReason blocker = range.blocker();
      if (blocker == null) {
        host.queue.addDeferredHost(host);
        host.awaitsRerun = true;
        return 1;
      }
      var planner = new HostPlanner(state, host, keys, checkpoint);
      return runStep(host, checkpoint, planner, planner.planBlockedEvent(slot.build, blocker));
    }
    if (builder.getEventsCount() == 0) {
      return passRecords(host, checkpoint, slot.build, range);
    }
    if (load != null && !load.isComplete() && !StateLoad.fitsOnePage(checkpoint)) {
      host.enterState(Host.State.LOADING);
      host.queue.loadingHosts.addLast(host);
      return range.endOffset() - cursor;
    }
    if (includesState) {
      addState(builder, keys, checkpoint, load, slot);
    }
    if (migrates) {
      builder.setMigrateFromStateVersion(checkpoint.getStateVersion());
    }
    host.stateNeeded = false;
    DeliverySpans spans =
        DeliverySpans.startSpans(context.ports(), state, keys, checkpoint, builder);
    Delivery delivery = finishDelivery(builder, host, checkpoint, slot);
    long heapBytes = HeapSizes.estimateBytes(delivery);
    budget.addUnsentBytes(heapBytes);
    slot.addDelivery(delivery);
    deliveries.addDelivery(
        delivery.getEpoch(),
        new PendingDelivery(
            host,
            slot,
            commands.createCondition(checkpoint),
            delivery,
            range,
            spans,
            context.getMonotonicNs()),
        load == null ? List.of() : load.getStoredEntries());
    return heapBytes / BYTES_PER_RECORD
        + (InlineStates.hasSeparateEntries(checkpoint) ? 1 : 0)
        + (load == null ? 0 : checkpoint.getSpilledEntryCount())
        + range.endOffset()
        - cursor;
  }

  private void addState(
      Delivery.Builder delivery,
      StreamKeys keys,
      Checkpoint checkpoint,
      @Nullable StateLoad load,
      WorkerSlot slot) {
    delivery.setStateIncluded(true);
    if (slot.worker.acceptsEncodedState()) {
      delivery
          .addAllState(checkpoint.getInlineStateList())
          .setEncodedState(InlineStates.getEncodedEntries(state, keys, checkpoint));
    } else {
      delivery.addAllState(InlineStates.listEntries(state, keys, checkpoint));
    }
    if (load == null) {
      return;
    }
    while (!load.isComplete()) {
      load.readPage(state);
    }
    if (slot.worker.acceptsEncodedState() && !load.getEncodedEntries().isEmpty()) {
      delivery.setEncodedState(delivery.getEncodedState().concat(load.getEncodedEntries()));
    } else {
      delivery.addAllState(load.getEntries());
    }
  }

  private Delivery finishDelivery(
      Delivery.Builder delivery, Host host, Checkpoint checkpoint, WorkerSlot slot) {
    Isolation isolation = host.suspects.getLevel(checkpoint.getCursor()).isolation;
    delivery
        .setPartition(context.partition())
        .setEpoch(slot.tagEpoch(takeEpoch()))
        .setBaseEpoch(checkpoint.getEpoch())
        .setStream(host.id.stream())
        .setProcessorId(host.id.processorId())
        .setRebuildUntilOffset(checkpoint.getRebuildUntilOffset())
        .setBackground(host.background)
        .setIsolation(isolation)
        .setLossCount(host.suspects.getLossCount(checkpoint.getCursor()));
    // With a timeout, an isolated delivery would never start on a worker with slow events.
    if (isolation == Isolation.ISOLATION_UNSPECIFIED) {
      delivery.setStartTimeoutMs(Credit.START_TIMEOUT_MS);
    }
    slot.adaptToRelease(delivery);
    return delivery.build();
  }

  /** Commits a {@code range} without an event. */
  private long passRecords(
      Host host, Checkpoint checkpoint, Build build, DeliveryReader.Range range) {
    hosts.submitCommand(
        host, Command.newBuilder().setCommit(commands.createEmptyCommit(checkpoint, build, range)));
    return range.endOffset() - checkpoint.getCursor();
  }

  private long startRebuild(Host host, Checkpoint checkpoint, Build build) {
    if (rebuildDelays.isDelayed(host.id)) {
      host.stateLoad = null;
      host.queue.addDeferredHost(host);
      return 0;
    }
    if (!DeliveryReader.searchStartOffset(state, host.createKeys(), checkpoint, host)) {
      hosts.resumeHost(host);
      return WorkBudget.MAX_COST;
    }
    StateLoad load = host.takeStateLoad(checkpoint);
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
    hosts.submitReset(host, reset);
    return load.isComplete()
        ? reset.getSpilledKeysCount()
            + load.getByteCount() / BYTES_PER_RECORD
            + checkpoint.getStartOffset()
            - host.startSearchOffset
        : WorkBudget.MAX_COST;
  }

  private long takeEpoch() {
    nextEpoch += WorkerSlot.EPOCH_STEP;
    return nextEpoch;
  }
}
