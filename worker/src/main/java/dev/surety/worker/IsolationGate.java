package dev.surety.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits isolated deliveries one at a time, in the order of their arrival. An exclusive one waits
 * until all others are complete, and holds later ones until it is complete, so that the end of the
 * process can only be its doing. Not thread-safe.
 */
final class IsolationGate {
  private final Consumer<DeliveryTask> onAdmitted;
  private final Deque<DeliveryTask> isolatedTasks = new ArrayDeque<>();
  private final List<DeliveryTask> heldTasks = new ArrayList<>();

  /** The isolated task that has left {@link #isolatedTasks}. */
  private @Nullable DeliveryTask currentTask;

  private int admittedCount;

  IsolationGate(Consumer<DeliveryTask> onAdmitted) {
    this.onAdmitted = onAdmitted;
  }

  /** Whether an exclusive task runs, or waits only for the admitted ones. */
  boolean isClosed() {
    return currentTask != null && currentTask.isExclusive();
  }

  void addTask(DeliveryTask task) {
    if (task.isIsolated()) {
      isolatedTasks.add(task);
      advanceIsolatedTasks();
    } else if (isClosed()) {
      heldTasks.add(task);
    } else {
      admitTask(task);
    }
  }

  /** Call for each admitted task. */
  void completeTask(DeliveryTask task) {
    admittedCount--;
    if (task.isIsolated()) {
      currentTask = null;
      removeHeldTasks().forEach(this::admitTask);
      advanceIsolatedTasks();
    } else {
      admitExclusiveTask();
    }
  }

  /** Removes the tasks that wait for an exclusive one. */
  List<DeliveryTask> removeHeldTasks() {
    List<DeliveryTask> tasks = List.copyOf(heldTasks);
    heldTasks.clear();
    return tasks;
  }

  /** Removes the isolated tasks that are not admitted. */
  List<DeliveryTask> removeIsolatedTasks() {
    List<DeliveryTask> tasks = List.copyOf(isolatedTasks);
    isolatedTasks.clear();
    return tasks;
  }

  private void advanceIsolatedTasks() {
    if (currentTask != null || isolatedTasks.isEmpty()) {
      return;
    }
    currentTask = isolatedTasks.remove();
    if (currentTask.isExclusive()) {
      admitExclusiveTask();
    } else {
      admitTask(currentTask);
    }
  }

  private void admitExclusiveTask() {
    if (currentTask != null && currentTask.isExclusive() && admittedCount == 0) {
      admitTask(currentTask);
    }
  }

  private void admitTask(DeliveryTask task) {
    admittedCount++;
    onAdmitted.accept(task);
  }
}
