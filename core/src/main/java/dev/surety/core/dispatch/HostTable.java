package dev.surety.core.dispatch;

import dev.surety.core.dispatch.Host.State;
import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.processor.Failures;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.ResetState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that are behind. It finds them, and puts each where its checkpoint says it belongs.
 * Every method that takes a host requires an unassigned one, unless it says otherwise.
 */
final class HostTable {
  /** Further hosts stay in the index of streams that are behind until a rescan has room. */
  private static final int MAX_READY_BYTES = 24 << 20;

  /** Further parked hosts stay in that index too. */
  private static final int MAX_PARKED_BYTES = 9 << 20;

  /** Further hosts stay ready. A worker's credit alone would multiply with the processors. */
  private static final int MAX_DELIVERED_BYTES = 12 << 20;

  /** The limit on an entry's commands is sufficient for heads up to this size. */
  private static final int MAX_SMALL_HEAD_BYTES = 4 << 10;

  private static final long FIRST_BACKOFF_MS = 250;

  final IndexScanner<OffsetValue> scanner;
  final List<ProcessorQueue> queues = new ArrayList<>();

  private final LeaderContext context;
  private final PartitionState state;
  private final Map<Host.Id, Host> hosts = new HashMap<>();
  private final Map<String, ProcessorQueue> queuesById = new HashMap<>();
  private final HostBudget readyBudget;
  private final HostBudget parkedBudget;
  private final HostBudget deliveredBudget;

  /** The host whose state has to stay as it is. */
  private Host.@Nullable Id pausedId;

  private boolean isScanning;

  /** Whether a host was left to a rescan since the end of the last pass, and before that. */
  private boolean hasOmission;

  private boolean hadOmission;

  HostTable(LeaderContext context) {
    this.context = context;
    state = context.state();
    readyBudget = new HostBudget(context, MAX_READY_BYTES);
    parkedBudget = new HostBudget(context, MAX_PARKED_BYTES);
    deliveredBudget = new HostBudget(context, MAX_DELIVERED_BYTES);
    scanner =
        new IndexScanner<>(
            context,
            Table.BEHIND_STREAMS,
            OffsetValue.parser(),
            /* initialIntervalMs= */ 0,
            entry -> addScannedHosts(entry.key()));
    scanner.setPassListener(
        () -> {
          isScanning = false;
          hadOmission = hasOmission;
          hasOmission = false;
        });
  }

  int getHostCount() {
    return hosts.size();
  }

  /** Whether some hosts that are behind may be only in the index. */
  boolean omitsHosts() {
    return hasOmission || hadOmission;
  }

  @Nullable Host findHost(Host.Id id) {
    return hosts.get(id);
  }

  @Nullable ProcessorQueue findQueue(String processorId) {
    return queuesById.get(processorId);
  }

  ProcessorQueue getQueue(String processorId) {
    ProcessorQueue queue = queuesById.get(processorId);
    if (queue == null) {
      queue = new ProcessorQueue(processorId, readyBudget, parkedBudget, deliveredBudget);
      queuesById.put(processorId, queue);
      queues.add(queue);
    }
    return queue;
  }

  /** Takes a host in any state. */
  @Nullable Checkpoint findCheckpoint(Host host) {
    return state.findCheckpoint(state.getKeys(host.id.stream()), host.id.processorId());
  }

  /** Adds the stream's hosts that are behind, and reviews those that are known. */
  void addHosts(String stream) {
    addHosts(stream, null);
  }

  private void addScannedHosts(Key key) {
    if (!isScanning) {
      isScanning = true;
      queues.forEach(queue -> queue.parkedHosts.startPass().forEach(this::omitHost));
    }
    addHosts(StreamKeys.parseStream(key), key);
  }

  private void omitHost(Host host) {
    hasOmission = true;
    removeHost(host);
  }

  private void addHosts(String stream, @Nullable Key scanKey) {
    for (Checkpoint checkpoint : state.getHead(state.getKeys(stream)).getCheckpointsList()) {
      if (!state.isBehind(checkpoint)) {
        continue;
      }
      var id = new Host.Id(stream, checkpoint.getProcessorId());
      Host host = hosts.get(id);
      ProcessorQueue queue = getQueue(id.processorId());
      Key parkedKey = checkpoint.getFailure().getParked() ? scanKey : null;
      if (host != null) {
        reviewHost(host, checkpoint);
      } else if (parkedKey != null && queue.parkedHosts.rotation.hasHadTurn(parkedKey)) {
        hasOmission = true;
      } else if (queue.hasCapacity(isBackground(checkpoint))) {
        host = new Host(id, queue);
        host.scanKey = parkedKey;
        hosts.put(id, host);
        queue.hostCount++;
        enqueueHost(host, checkpoint, /* keepsTurn= */ false);
      } else {
        hasOmission = true;
        if (parkedKey != null) {
          queue.parkedHosts.rotation.recordRefusal(parkedKey);
        }
        scanner.requestEarlyPass();
      }
    }
  }

  void removeHost(Host host) {
    host.queue.parkedHosts.endRetries(host);
    hosts.remove(host.id);
    host.queue.hostCount--;
  }

  /** Queues a host behind the others, or removes it if it has caught up. */
  void resumeHost(Host host) {
    resumeHost(host, /* keepsTurn= */ false);
  }

  /** Like {@link #resumeHost}, but ahead of the others, for a host whose turn had no result. */
  void restoreHost(Host host) {
    resumeHost(host, /* keepsTurn= */ true);
  }

  void restoreHostAfter(Host host, long delayMs) {
    host.enterState(State.BACKING_OFF);
    context.scheduleAfter(delayMs, () -> restoreHost(host.leaveState(State.BACKING_OFF)));
  }

  /** Submits {@code command}, and then resumes the host. */
  void submitCommand(Host host, Command.Builder command) {
    host.enterState(State.COMMITTING);
    awaitCommand(host, command, result -> resumeHost(host));
  }

  /** A state cannot be read during its rebuild, so a background host keeps its turn. */
  void submitReset(Host host, ResetState.Builder reset) {
    host.enterState(State.COMMITTING);
    awaitCommand(
        host,
        Command.newBuilder().setResetState(reset),
        result -> resumeHost(host, /* keepsTurn= */ host.background));
  }

  /** Takes a committing host, which is unassigned when {@code onResult} runs. */
  void awaitCommand(Host host, Command.Builder command, Consumer<CommandResult> onResult) {
    context
        .batcher()
        .submit(
            command.setStream(host.id.stream()),
            /* writtenBytes= */ Math.max(0, host.headBytes - MAX_SMALL_HEAD_BYTES),
            result -> {
              // At the term's end nothing is left to do, and the store may be unreadable.
              if (!result.equals(CommandResult.UNKNOWN)) {
                host.leaveState(State.COMMITTING);
                onResult.accept(result);
              }
            });
  }

  void submitFailure(Host host, RecordFailure.Builder failure) {
    submitFailure(host, failure, /* isOutOfMemory= */ false);
  }

  void submitFailure(Host host, RecordFailure.Builder failure, boolean isOutOfMemory) {
    host.enterState(State.COMMITTING);
    awaitCommand(
        host,
        Command.newBuilder().setRecordFailure(failure),
        result -> backOffHost(host, isOutOfMemory));
  }

  void parkHost(Host host, Checkpoint checkpoint) {
    ProcessorFailure failure = checkpoint.getFailure();
    boolean allowsRetries = failure.getParked() && Failures.allowsRetries(failure);
    long ageMs = context.getWallMs() - failure.getTimeMs();
    if (!host.queue.parkedHosts.tryAddHost(host, allowsRetries, ageMs, context.getMonotonicNs())) {
      omitHost(host);
    }
  }

  /** Does nothing unless the host is parked. */
  void unparkHost(Host.Id id) {
    Host host = hosts.get(id);
    if (host != null && host.getState() == State.PARKED) {
      host.queue.parkedHosts.removeHost(host);
      rescanOmittedHosts(host.queue);
      resumeHost(host);
    }
  }

  /** Does nothing unless the host awaits a rerun. Its next turn finds out if that has ended. */
  void resumeHostAwaitingRerun(Host.Id id) {
    Host host = hosts.get(id);
    if (host != null && host.awaitsRerun) {
      resumeHost(host.queue.removeHost(host));
    }
  }

  void unparkHosts(ProcessorQueue queue) {
    var budget = new WorkBudget(state);
    for (Host host : queue.parkedHosts.listHosts()) {
      if (budget.isExhausted()) {
        queue.parkedHosts.removeHost(host);
        resumeHostAfter(host, 0);
      } else {
        budget.addCost(1);
        unparkHost(host.id);
      }
    }
    queue.parkedHosts.rotation.restartRound();
    rescanOmittedHosts(queue);
  }

  void startDueRetries(ProcessorQueue queue, long nowNs) {
    for (Host host; (host = queue.parkedHosts.startNextRetry(nowNs)) != null; ) {
      if (host.failedWorkerWeight.isEmpty()) {
        // An earlier leader saw the failure. Each new one must not begin with the same worker.
        host.failedWorkerWeight = queue.workers.drawWeight(host, context.ports().random());
      }
      resumeHost(host);
    }
  }

  void setPausedId(Host.Id id) {
    pausedId = id;
  }

  /** Takes a host in any state. */
  boolean shouldPause(Host host) {
    return host.id.equals(pausedId);
  }

  void resumePausedHost() {
    Host host = pausedId == null ? null : hosts.get(pausedId);
    pausedId = null;
    if (host != null && host.getState() == State.PAUSED) {
      resumeHost(host.leaveState(State.PAUSED));
    }
  }

  /**
   * Takes a host in any state. If it is queued as a background host and has a new event, queues it
   * as a live one and returns true.
   */
  boolean tryPromoteHost(Host host, Checkpoint checkpoint) {
    if (!host.background || !host.getState().isQueued() || isBackground(checkpoint)) {
      return false;
    }
    enqueueHost(host.queue.removeHost(host), checkpoint, /* keepsTurn= */ false);
    return true;
  }

  /** Whether the checkpoint is behind only because its state has to be rebuilt. */
  private static boolean isBackground(Checkpoint checkpoint) {
    return checkpoint.getPendingEnd()
        <= Math.max(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset());
  }

  private void reviewHost(Host host, Checkpoint checkpoint) {
    if (host.awaitsRerun) {
      resumeHostAwaitingRerun(host.id);
    } else if (!tryPromoteHost(host, checkpoint)
        && host.getState() == State.PARKED
        && (!checkpoint.getFailure().getParked() || state.needsRebuild(checkpoint))) {
      unparkHost(host.id);
    }
  }

  private void resumeHost(Host host, boolean keepsTurn) {
    Checkpoint checkpoint = findCheckpoint(host);
    if (host.isRetrying() && (checkpoint == null || !checkpoint.getFailure().getParked())) {
      rescanOmittedHosts(host.queue);
    }
    if (checkpoint != null && state.isBehind(checkpoint)) {
      enqueueHost(host, checkpoint, keepsTurn);
    } else {
      removeHost(host);
    }
  }

  private void enqueueHost(Host host, Checkpoint checkpoint, boolean keepsTurn) {
    ProcessorQueue queue = host.queue;
    if (!checkpoint.hasFailure()) {
      host.failedWorkerWeight = OptionalLong.empty();
    }
    if (!checkpoint.getFailure().getParked()) {
      queue.parkedHosts.endRetries(host);
    } else if (!state.needsRebuild(checkpoint) && !queue.workers.hasActiveSlot()) {
      parkHost(host, checkpoint); // Nothing would take it from the ready ones.
      return;
    }
    host.background = isBackground(checkpoint);
    if (keepsTurn) {
      queue.addFirstHost(host);
    } else {
      queue.addLastHost(host);
    }
  }

  private void backOffHost(Host host, boolean isOutOfMemory) {
    host.queue.parkedHosts.backOffRetry(host, context.getMonotonicNs());
    Checkpoint checkpoint = findCheckpoint(host);
    ProcessorFailure failure =
        checkpoint == null ? ProcessorFailure.getDefaultInstance() : checkpoint.getFailure();
    host.suspects.setOutOfMemoryCursor(
        isOutOfMemory && checkpoint != null && failure.getParked() ? checkpoint.getCursor() : -1);
    if (failure.getFailureCount() == 0 || failure.getParked()) {
      resumeHost(host);
    } else {
      resumeHostAfter(host, FIRST_BACKOFF_MS << (failure.getFailureCount() - 1));
    }
  }

  private void resumeHostAfter(Host host, long delayMs) {
    host.enterState(State.BACKING_OFF);
    context.scheduleAfter(delayMs, () -> resumeHost(host.leaveState(State.BACKING_OFF)));
  }

  private void rescanOmittedHosts(ProcessorQueue queue) {
    if (queue.parkedHosts.takeOmission()) {
      scanner.requestEarlyPass();
    }
  }
}
