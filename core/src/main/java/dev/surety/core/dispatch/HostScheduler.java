package dev.surety.core.dispatch;

import dev.surety.core.dispatch.Host.State;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamHead;
import org.jspecify.annotations.Nullable;

/** Gives the ready hosts of one processor their turns, and chooses the worker for each. */
final class HostScheduler {
  private final LeaderContext context;
  private final PartitionState state;
  private final HostTable hosts;
  private final HostSteps steps;
  private final StateMerger merger;
  private final StateLoadPermits loadPermits;

  HostScheduler(LeaderContext context, HostTable hosts, HostSteps steps, StateMerger merger) {
    this.context = context;
    this.hosts = hosts;
    this.steps = steps;
    this.merger = merger;
    state = context.state();
    loadPermits = new StateLoadPermits(context);
  }

  /** Sends what credit allows. Returns whether it stopped only to give other work a turn. */
  boolean dispatchQueue(ProcessorQueue queue, DispatchBudget budget) {
    boolean hadLoad = !queue.loadingHosts.isEmpty();
    if (!hadLoad && queue.findNextHost() == null) {
      return false;
    }
    // The load goes first, because the ready hosts may use up the credit.
    boolean hasReadPage = continueLoading(queue);
    boolean unfinished =
        dispatchReadyHosts(queue, budget) || (!hadLoad && !queue.loadingHosts.isEmpty());
    queue.workers.slots.forEach(WorkerSlot::sendDeliveries);
    budget.releaseUnsentBytes();
    budget.addCost(hasReadPage ? WorkBudget.MAX_COST : 0);
    Host loading = queue.loadingHosts.peekFirst();
    if (loading == null || loading.stateLoad == null) {
      loadPermits.releasePermit(queue);
    }
    return unfinished || hasReadPage;
  }

  /** Reads one page for the first loading host. Returns whether it made progress. */
  private boolean continueLoading(ProcessorQueue queue) {
    Host host = queue.loadingHosts.peekFirst();
    if (host == null
        || context.batcher().isOverloaded()
        || queue.workers.chooseSlot(host) == null) {
      loadPermits.releasePermit(queue); // A stalled load must not stall other partitions.
      return false;
    }
    Checkpoint checkpoint = hosts.findCheckpoint(host);
    if (checkpoint != null) {
      if (!loadPermits.tryAcquire(queue, checkpoint.getStateBytes())) {
        return false;
      }
      StateLoad load = host.takeStateLoad(checkpoint);
      load.readPage(state);
      host.stateLoad = load;
      if (!load.isComplete()) {
        return true;
      }
    }
    queue.loadingHosts.removeFirst().leaveState(State.LOADING);
    host.background = false; // No permit covers its state any longer, so it has to go next.
    queue.addFirstHost(host);
    return true;
  }

  private boolean dispatchReadyHosts(ProcessorQueue queue, DispatchBudget budget) {
    WorkerSlot slot = null;
    // A result returns its credit before its commit is applied, so the log needs its own bound.
    for (Host host; !context.batcher().isOverloaded() && (host = queue.findNextHost()) != null; ) {
      // A loaded state has its memory already, and its permit ends with this turn.
      if (host.stateLoad == null || !host.stateLoad.isComplete()) {
        if (budget.isExhausted()) {
          return true;
        } else if (!queue.deliveredShare.hasCapacity()) {
          break;
        }
      }
      budget.addCost(1);
      StreamKeys keys = state.getKeys(host.id.stream());
      Checkpoint checkpoint = findRunnableCheckpoint(host, keys);
      if (checkpoint == null) {
        continue;
      }
      // With many workers, choosing by stream alone would cost one message for each delivery.
      if (queue.workers.hasCanarySlot()) {
        var group =
            new WorkerPool.Candidates(
                queue.workers.selectGroup(host, checkpoint).slots(),
                Integer.MAX_VALUE,
                host.background);
        if (slot == null
            || !group.slots().contains(slot)
            || !canJoinBatch(host, checkpoint, slot)) {
          slot = group.chooseSlot(host);
        }
        if (slot == null && queue.workers.chooseSlot(host) != null) {
          host.stateLoad = null; // It must not hold back the other version's hosts, or a permit.
          queue.addWaitingHost(queue.removeHost(host), group);
          continue;
        }
      } else if (slot == null || !canJoinBatch(host, checkpoint, slot)) {
        slot = queue.workers.chooseSlot(host);
      }
      if (slot == null) {
        break;
      }
      var planner = new HostPlanner(state, host, keys, checkpoint);
      HostPlanner.Plan plan = planner.choosePlan(slot.build);
      if (!plan.step().needsCredit()) {
        budget.addCost(steps.runStep(queue.removeHost(host), checkpoint, planner, plan));
        continue;
      }
      // No permit covers a loaded state any longer, so its host does not wait for other suspects.
      int maxSuspectCount =
          host.stateLoad == null
              ? host.suspects.getLevel(checkpoint.getCursor()).maxSuspectCount
              : Integer.MAX_VALUE;
      WorkerSlot chosen = slot;
      if (!plan.build().equals(slot.build)
          || slot.suspectCount >= maxSuspectCount
          || host.failedWorkerWeight.isPresent()) {
        var candidates = queue.workers.findCandidates(host, plan.build(), maxSuspectCount);
        chosen = candidates.chooseSlot(host);
        if (chosen == null && host.stateLoad != null) {
          break;
        } else if (chosen == null) {
          queue.addWaitingHost(queue.removeHost(host), candidates);
          continue;
        }
      }
      budget.addCost(steps.deliverEvents(queue.removeHost(host), keys, checkpoint, chosen, budget));
    }
    return false;
  }

  /** Returns null, and takes the ready host from its queue, if it cannot run now. */
  private @Nullable Checkpoint findRunnableCheckpoint(Host host, StreamKeys keys) {
    ProcessorQueue queue = host.queue;
    StreamHead head = state.getHead(keys);
    host.headBytes = head.getSerializedSize();
    Checkpoint checkpoint = PartitionState.findCheckpoint(head, queue.processorId);
    if (checkpoint == null || !state.isBehind(checkpoint)) {
      hosts.removeHost(queue.removeHost(host));
    } else if (checkpoint.hasUnmergedChanges()) {
      queue.removeHost(host).enterState(State.MERGING);
      merger.mergeChanges(
          host.id.stream(),
          queue.processorId,
          () -> hosts.resumeHost(host.leaveState(State.MERGING)));
    } else if (hosts.shouldPause(host)) {
      queue.removeHost(host).enterState(State.PAUSED);
      host.stateLoad = null; // No permit covers it any longer.
    } else if (!hosts.tryPromoteHost(host, checkpoint)) { // A handover adds events without a mark.
      return checkpoint;
    }
    return null;
  }

  /** A large state is cached by the stream's own worker, and suspects are spread over all. */
  private static boolean canJoinBatch(Host host, Checkpoint checkpoint, WorkerSlot slot) {
    return slot.hasOpenBatch(host)
        && !slot.isStateCacheable(checkpoint)
        && host.suspects.getLevel(checkpoint.getCursor()) == SuspectRange.Level.NONE;
  }
}
