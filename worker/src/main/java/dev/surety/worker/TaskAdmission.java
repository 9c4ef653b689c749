package dev.surety.worker;

import dev.surety.worker.host.HostId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides when a delivery may join its processor's queue: if it fits into memory, after the earlier
 * ones of its host, and as its isolation allows. It declines those that cannot start in time. Not
 * thread-safe.
 */
final class TaskAdmission {
  private final DeliveryMemory memory;
  private final IsolationGate gate;
  private final Map<HostId, DeliveryTask> tasksByHost = new HashMap<>();

  /** The tasks of {@link #tasksByHost} that have successors. */
  private final Set<DeliveryTask> predecessors = new LinkedHashSet<>();

  TaskAdmission(DeliveryMemory memory, Consumer<DeliveryTask> onAdmitted) {
    this.memory = memory;
    gate = new IsolationGate(onAdmitted);
  }

  void submitTask(DeliveryTask task, long nowMs) {
    if (memory.tryReserve(task)) {
      addTask(task);
    } else {
      task.sendDecline(nowMs);
    }
  }

  /** Call for each admitted task. */
  void completeTask(DeliveryTask task) {
    gate.completeTask(task);
    removeTask(task);
  }

  /** Changes nothing. */
  boolean mayDeclineTask(Collection<ProcessorPool> pools, boolean draining, long nowMs) {
    return draining
        || gate.isClosed()
        || predecessors.stream()
            .anyMatch(each -> each.successors != null && !each.successors.isEmpty())
        || pools.stream().anyMatch(pool -> pool.hasTimedOutTask(nowMs));
  }

  /**
   * While the worker drains or an exclusive task is next, no task waits for a running event.
   *
   * @param pools have the admitted tasks
   */
  void declineWaitingTasks(Collection<ProcessorPool> pools, boolean draining, long nowMs) {
    boolean declinesAll = draining || gate.isClosed();
    for (DeliveryTask predecessor : predecessors) {
      // A large one would keep its node's byte credit for as long as its predecessor runs.
      declineSuccessors(predecessor, task -> task.isLarge() || task.hasTimedOut(nowMs), nowMs);
    }
    List<DeliveryTask> declined = new ArrayList<>(gate.removeHeldTasks());
    if (draining) {
      declined.addAll(gate.removeIsolatedTasks());
    }
    declined.forEach(this::removeTask);
    for (ProcessorPool pool : pools) {
      boolean isBlocked = declinesAll && !pool.canStartTask();
      for (DeliveryTask task : pool.removeTasks(each -> isBlocked || each.hasTimedOut(nowMs))) {
        completeTask(task);
        declined.add(task);
      }
    }
    declined.forEach(task -> task.sendDecline(nowMs));
  }

  private void declineSuccessors(
      DeliveryTask predecessor, Predicate<DeliveryTask> filter, long nowMs) {
    if (predecessor.successors == null) {
      return;
    }
    for (DeliveryTask successor : predecessor.successors.stream().filter(filter).toList()) {
      predecessor.successors.remove(successor);
      memory.releaseBytes(successor);
      successor.sendDecline(nowMs);
    }
  }

  private void addTask(DeliveryTask task) {
    DeliveryTask predecessor = tasksByHost.putIfAbsent(task.host, task);
    if (predecessor == null) {
      gate.addTask(task);
      return;
    }
    if (predecessor.successors == null) {
      predecessor.successors = new ArrayList<>();
      predecessors.add(predecessor);
    }
    predecessor.successors.add(task);
  }

  private void removeTask(DeliveryTask task) {
    memory.releaseBytes(task);
    tasksByHost.remove(task.host);
    if (task.successors != null) {
      predecessors.remove(task);
      task.successors.forEach(this::addTask);
    }
  }
}
