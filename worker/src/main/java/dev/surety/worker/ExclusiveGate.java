package dev.surety.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits an exclusive delivery once all earlier ones are complete, and holds later ones until it is
 * complete, so that the end of the process can only be its doing. It takes one exclusive delivery
 * at a time, as {@link SuspectGate} admits them. Not thread-safe.
 */
final class ExclusiveGate {
  private final Consumer<DeliveryTask> onAdmitted;
  private final List<DeliveryTask> heldTasks = new ArrayList<>();
  private @Nullable DeliveryTask exclusiveTask;
  private int admittedCount;

  ExclusiveGate(Consumer<DeliveryTask> onAdmitted) {
    this.onAdmitted = onAdmitted;
  }

  boolean hasExclusiveTask() {
    return exclusiveTask != null;
  }

  void addTask(DeliveryTask task) {
    if (task.isExclusive()) {
      exclusiveTask = task;
      admitExclusiveTask();
    } else if (exclusiveTask != null) {
      heldTasks.add(task);
    } else {
      admitTask(task);
    }
  }

  /** Call for each admitted task. */
  void completeTask(DeliveryTask task) {
    admittedCount--;
    if (task.isExclusive()) {
      exclusiveTask = null;
      removeHeldTasks().forEach(this::admitTask);
    } else {
      admitExclusiveTask();
    }
  }

  List<DeliveryTask> removeHeldTasks() {
    List<DeliveryTask> tasks = List.copyOf(heldTasks);
    heldTasks.clear();
    return tasks;
  }

  private void admitExclusiveTask() {
    if (exclusiveTask != null && admittedCount == 0) {
      admitTask(exclusiveTask);
    }
  }

  private void admitTask(DeliveryTask task) {
    admittedCount++;
    onAdmitted.accept(task);
  }
}
