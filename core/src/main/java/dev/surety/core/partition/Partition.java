package dev.surety.core.partition;

import com.google.protobuf.ByteString;
import dev.surety.core.apply.ConfigurationApplier;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.dispatch.EncodedChangesValidator;
import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.leader.CommandBatcher;
import dev.surety.core.leader.CommandCosts;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.leader.WakeQueue;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.query.Responses;
import dev.surety.core.reconcile.EvidenceOutbox;
import dev.surety.core.reconcile.Reconciler;
import dev.surety.core.share.UsageMeter;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.BaseStore;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.Sender;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one partition: the entry point of the core for the node, the simulation and the
 * test kit. Every call, and every callback of a port, is on the partition's thread. A port never
 * calls back from inside a call that the partition made.
 */
public final class Partition {
  private static final long CLOCK_POLL_INTERVAL_NS = 20_000_000;
  private static final long CONFIGURE_RETRY_INTERVAL_NS = 20_000_000;

  private final int index;
  private final PartitionPorts ports;
  private final PartitionSettings settings;

  /** Whether each connected worker is draining. */
  private final Map<WorkerLink, Boolean> workers = new LinkedHashMap<>();

  /** By term, the reconcilers that may still have a call in flight. */
  private final Map<Long, Reconciler> pastReconcilers = new HashMap<>();

  private final EvidenceOutbox outbox;
  private final FlushSchedule flushes;
  private StateMachine machine;
  private DeferredEntries deferred;
  private @Nullable PartitionLeader leader;
  private long workerChangeMs;
  private ClusterConfiguration offeredConfiguration = ClusterConfiguration.getDefaultInstance();
  private boolean configuring;
  private boolean hasLargeChange;
  private long nextConfigureNs = Long.MIN_VALUE;
  private long nextCleanupNs = Long.MIN_VALUE;
  private long receivedIndexAtFlush;

  public Partition(int index, BaseStore store, PartitionPorts ports) {
    this(index, store, ports, PartitionSettings.DEFAULT);
  }

  public Partition(int index, BaseStore store, PartitionPorts ports, PartitionSettings settings) {
    this.index = index;
    this.ports = ports;
    this.settings = settings;
    outbox = new EvidenceOutbox(ports);
    machine = new StateMachine(store, ports.process().bootId(), settings.memory());
    flushes = new FlushSchedule(settings.flushInterval(), ports.clock().getMonotonicNs());
    deferred = createDeferredEntries(machine, flushes);
  }

  /** Returns this replica's state, which on a follower may be stale. */
  public PartitionState getState() {
    return machine.getState();
  }

  public long getAppliedIndex() {
    return getState().getAppliedIndex();
  }

  public ClusterConfiguration getConfiguration() {
    return getState().getConfiguration();
  }

  /** Returns the index of the last committed entry that was applied or deferred. */
  public long getReceivedIndex() {
    return deferred.getLastIndex();
  }

  /** Returns the size of the received entries that this follower is behind in applying. */
  public long getReplayBytes() {
    return deferred.getReplayBytes();
  }

  public long getDeferredBytes() {
    return deferred.getDeferredBytes();
  }

  /** See {@link DeferredEntries#getRemainingBytes}. */
  public long getRemainingDeferredBytes() {
    return deferred.getRemainingBytes();
  }

  /** Takes an encoded CommandBatch that was committed in another leader's term. */
  public void deferBatch(long logIndex, ByteString batch) {
    if (logIndex > getReceivedIndex()) {
      stopLeading();
      deferred.addEntry(logIndex, batch, ports.clock().getMonotonicNs());
    }
  }

  /** Takes the changes of a leader, which a follower installs instead of deferred entries. */
  public void offerChanges(FlushedChanges changes) {
    deferred.addChanges(changes);
  }

  /** Lets an elected replica catch up between its heartbeats. Returns whether it has. */
  public boolean applyDeferredStep() {
    return deferred.applyStep();
  }

  public void applyDeferredBatches() {
    deferred.applyEntries();
  }

  /** Applies a committed entry, unless the state already includes {@code logIndex}. */
  public void applyBatch(long logIndex, CommandBatch batch, @Nullable Object attachment) {
    applyDeferredBatches();
    if (logIndex <= getAppliedIndex()) {
      return;
    }
    PartitionLeader current = leader;
    if (current != null) {
      flushes.addEntry(DeferredEntries.measureEntry(batch.getSerializedSize()));
    }
    List<CommandResult> results =
        machine.applyBatch(logIndex, batch, current == null ? StateObserver.NONE : current);
    if (current != null && attachment != null) {
      current.context.batcher().completeBatch(attachment, results);
    }
    if (current != null && flushes.getEntryBytes() >= deferred.getMaxUnflushedBytes()) {
      machine.flushChanges();
    }
  }

  /** Returns the size of the entries that a successor of this leader would have to apply. */
  public long getUnflushedEntryBytes() {
    return flushes.getEntryBytes();
  }

  /** Hands all applied changes to the base store, as a snapshot requires. */
  public void flushChanges() {
    machine.flushChanges();
  }

  /** Continues from an installed snapshot, and discards the changes that were not flushed. */
  public void replaceStore(BaseStore store) {
    stopLeading();
    machine = new StateMachine(store, ports.process().bootId(), settings.memory());
    deferred = createDeferredEntries(machine, flushes);
  }

  /** Requires every entry of earlier terms to be received. */
  public void startLeading(long term, LeaderLog log) {
    stopLeading();
    applyDeferredBatches();
    machine.flushChanges();
    flushes.recordFlush(ports.clock().getMonotonicNs());
    machine.setFlushListener(
        changes -> {
          flushes.recordFlush(ports.clock().getMonotonicNs());
          log.sendChanges(changes);
        });
    // Brings the followers to the index at which this term's first changes start.
    log.sendChanges(FlushedChanges.newBuilder().setAppliedIndex(getAppliedIndex()).build());
    var reservation = new BudgetReservation("leader");
    var batcher =
        new CommandBatcher(
            log,
            ports.clock(),
            reservation,
            settings.memory().commands,
            getState().getFeatureVersion(),
            command -> CommandCosts.estimateWrittenBytes(getState(), command));
    batcher.setErasureCheck(getState().getErasures()::isErased);
    var wakes = new WakeQueue();
    var context =
        new LeaderContext(
            index,
            term,
            getState(),
            batcher,
            new ArchiveBarrier(getState(), batcher, wakes, ports.clock(), log.getArchivedLog()),
            wakes,
            reservation,
            new UsageMeter(ports.clock()::getMonotonicNs),
            ports,
            settings);
    var started = new PartitionLeader(context, log, outbox);
    started.appends.recordWorkerChange(workerChangeMs);
    workers.forEach(
        (worker, draining) -> {
          started.dispatcher.addWorker(worker);
          if (draining) {
            started.dispatcher.drainWorker(worker);
          }
        });
    leader = started;
    settings.memory().addLeaders(1);
  }

  /** Fails the pending requests. Calls in flight still finish. */
  public void stopLeading() {
    PartitionLeader stopped = leader;
    leader = null;
    if (stopped != null) {
      settings.memory().addLeaders(-1);
      flushes.recordFlush(ports.clock().getMonotonicNs());
      machine.setFlushListener(null);
      stopped.close();
      pastReconcilers.put(stopped.context.term(), stopped.reconciler);
    }
  }

  public boolean isLeader() {
    return leader != null;
  }

  /**
   * Calls {@code onResponse} exactly once, possibly before returning. An append must have passed
   * {@code InputValidator.validateAppend}.
   */
  public void handleRequest(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    if (leader == null || !isConfigured()) {
      onResponse.accept(Responses.NOT_LEADER);
    } else {
      leader.requests.handleRequest(request, onResponse);
    }
  }

  /** Tells the replica the newest configuration that its node knows. A leader commits it. */
  public void offerConfiguration(ClusterConfiguration configuration) {
    offeredConfiguration = configuration;
  }

  public void addWorker(WorkerLink worker) {
    if (workers.putIfAbsent(worker, false) == null) {
      recordWorkerChange();
      if (leader != null) {
        leader.dispatcher.addWorker(worker);
      }
    }
  }

  /** Sends the worker no further delivery, but still accepts its results. */
  public void drainWorker(WorkerLink worker) {
    workers.replace(worker, true);
    if (leader != null) {
      leader.dispatcher.drainWorker(worker);
    }
  }

  /** Reassigns the deliveries of a worker whose connection is closed or silent. */
  public void removeWorker(WorkerLink worker) {
    workers.remove(worker);
    recordWorkerChange();
    if (leader != null) {
      leader.dispatcher.removeWorker(worker);
    }
  }

  /** A follower records it too, because a deploy can outlast its leader. */
  private void recordWorkerChange() {
    workerChangeMs = ports.clock().getWallMs();
    if (leader != null) {
      leader.appends.recordWorkerChange(workerChangeMs);
    }
  }

  public void handleDeliveryStarted(WorkerLink worker, DeliveryStarted started) {
    if (leader != null) {
      leader.dispatcher.handleStarted(worker, started);
    }
  }

  public void handleDeliveryResult(WorkerLink worker, DeliveryResult result) {
    PartitionLeader current = leader;
    if (current != null && result.getEncodedStateChanges().isEmpty()) {
      current.dispatcher.handleResult(worker, result);
    } else if (current != null) {
      new EncodedChangesValidator(
              current.context, result, checked -> current.dispatcher.handleResult(worker, checked))
          .validateChanges();
    }
  }

  /**
   * Repeats {@code request}, which an earlier process of this node saved, until it is committed.
   */
  public void forwardEvidence(PartitionRequest request) {
    outbox.forwardEvidence(request, () -> {});
  }

  /**
   * Whether {@code sender}, a leader with this node id, is proved to write no further request, and
   * this process holds no evidence of it.
   */
  public boolean hasStopped(Sender sender) {
    if (sender.getBootId() != ports.process().bootId()) {
      return ports.process().hasExited().test(sender);
    }
    Reconciler past = pastReconcilers.get(sender.getTerm());
    return (leader == null || leader.context.term() != sender.getTerm())
        && (past == null || !past.hasCallInFlight());
  }

  /**
   * Does the queued work: proposes commands, sends deliveries, runs timers and paced scans. Call it
   * after each burst of inputs, port callbacks included, and at the returned monotonic time.
   */
  public long runPending() {
    return Math.min(outbox.runDueRetries(), runReplicaWork());
  }

  private long runReplicaWork() {
    long nowNs = ports.clock().getMonotonicNs();
    if (flushes.takeDueFlush(nowNs)) {
      machine.flushChanges();
      if (receivedIndexAtFlush == getReceivedIndex()) {
        machine.shrinkEmptyBuffers();
      }
      receivedIndexAtFlush = getReceivedIndex();
    }
    if (!pastReconcilers.isEmpty() && nowNs >= nextCleanupNs) {
      nextCleanupNs = nowNs + settings.flushInterval().toNanos();
      pastReconcilers.values().removeIf(past -> !past.hasCallInFlight());
    }
    long nextFlushNs = flushes.getDueNs();
    PartitionLeader current = leader;
    if (current == null) {
      return Math.min(nextFlushNs, deferred.runPending(nowNs));
    }
    if (!ports.clock().isConfirmed()) {
      return nowNs + CLOCK_POLL_INTERVAL_NS; // No entry can be dated yet.
    }
    if (!configuring && machine.isNewer(offeredConfiguration)) {
      proposeConfiguration(current.context, nowNs);
    }
    CommandBatcher batcher = current.context.batcher();
    long dueNs = nowNs < nextConfigureNs ? Math.min(nextFlushNs, nextConfigureNs) : nextFlushNs;
    if (isConfigured()) {
      dueNs = Math.min(dueNs, current.runPending());
    } else {
      batcher.proposeBatches();
    }
    return Math.min(dueNs, batcher.getNextProposalNs(nowNs));
  }

  /**
   * A node's leaders commit a large change one at a time, since each holds and stores all of it.
   */
  private void proposeConfiguration(LeaderContext context, long nowNs) {
    ResourceBudget budget = settings.memory().configurations;
    if (nowNs < nextConfigureNs) {
      return;
    }
    if (hasLargeChange && budget.isExhausted()) {
      nextConfigureNs = nowNs + CONFIGURE_RETRY_INTERVAL_NS;
      return;
    }
    ClusterConfiguration encoded =
        ConfigurationApplier.encodeConfiguration(
            getConfiguration(),
            ConfigurationApplier.selectErasures(getConfiguration(), offeredConfiguration, index));
    hasLargeChange = encoded.getSerializedSize() >= budget.getLimit();
    if (hasLargeChange && !context.reservation().tryReserve(budget, encoded.getSerializedSize())) {
      nextConfigureNs = nowNs + CONFIGURE_RETRY_INTERVAL_NS;
      return;
    }
    configuring = true;
    context
        .batcher()
        .submit(
            Command.newBuilder().setConfigure(encoded),
            result -> {
              configuring = false;
              if (hasLargeChange) {
                hasLargeChange = false;
                releaseWhenWritten(context, budget);
              }
            });
  }

  private void releaseWhenWritten(LeaderContext context, ResourceBudget budget) {
    context.scheduleAfter(
        ResourceBudget.RETRY_INTERVAL_MS,
        () -> {
          machine.releaseWrittenChanges();
          if (machine.hasWriteBacklog()) {
            releaseWhenWritten(context, budget);
          } else {
            context.reservation().releaseAll(budget);
          }
        });
  }

  private static DeferredEntries createDeferredEntries(
      StateMachine machine, FlushSchedule flushes) {
    return new DeferredEntries(machine, flushes.getMaxDelay().plusSeconds(3));
  }

  /**
   * A leader does nothing before it knows the cluster id and every forced recovery, or while the
   * stored data of an old release still has a feature version whose commands it cannot propose.
   */
  private boolean isConfigured() {
    ClusterConfiguration applied = getConfiguration();
    return applied.getVersion() > 0
        && getState().getFeatureVersion() >= settings.minFeatureVersion()
        && applied.getRecoveryCount() >= offeredConfiguration.getRecoveryCount()
        && (applied.getRecoveryCount() > offeredConfiguration.getRecoveryCount()
            || applied.getUnprovedStartCount() >= offeredConfiguration.getUnprovedStartCount());
  }
}
