package dev.surety.worker;

import dev.surety.protocol.Isolation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Admits the deliveries that a lost worker held, as their {@link Isolation} allows. Only those of
 * one level run together, the least isolated first, so that they complete before a likelier suspect
 * ends the process again. Processors take turns. Not thread-safe.
 */
final class SuspectGate {
  static final int GROUP_SIZE = 32;

  /** After this time, a slow delivery no longer holds up the others, unless it is exclusive. */
  static final int MAX_HOLD_MS = 1000;

  private final NavigableMap<Isolation, SequencedMap<String, Queue<DeliveryTask>>> waitingTasks =
      new TreeMap<>();
  private final SequencedMap<DeliveryTask, Long> admissionTimesMs = new LinkedHashMap<>();
  private final Consumer<DeliveryTask> onAdmitted;
  private Isolation admittedLevel = Isolation.ISOLATION_UNSPECIFIED;
  private long nowMs;

  SuspectGate(Consumer<DeliveryTask> onAdmitted) {
    this.onAdmitted = onAdmitted;
  }

  void addTask(DeliveryTask task) {
    waitingTasks
        .computeIfAbsent(task.isolation, level -> new LinkedHashMap<>())
        .computeIfAbsent(task.delivery.getProcessorId(), id -> new ArrayDeque<>())
        .add(task);
    admitTasks();
  }

  void completeTask(DeliveryTask task) {
    admissionTimesMs.remove(task);
    admitTasks();
  }

  List<DeliveryTask> removeWaitingTasks() {
    List<DeliveryTask> tasks = new ArrayList<>();
    waitingTasks.values().forEach(queues -> queues.values().forEach(tasks::addAll));
    waitingTasks.clear();
    return tasks;
  }

  void advanceTime(long nowMs) {
    this.nowMs = nowMs;
    while (admittedLevel != Isolation.ISOLATION_EXCLUSIVE
        && !admissionTimesMs.isEmpty()
        && nowMs - admissionTimesMs.firstEntry().getValue() > MAX_HOLD_MS) {
      admissionTimesMs.pollFirstEntry();
    }
    admitTasks();
  }

  private void admitTasks() {
    while (!waitingTasks.isEmpty() && hasCapacity(waitingTasks.firstKey())) {
      admittedLevel = waitingTasks.firstKey();
      SequencedMap<String, Queue<DeliveryTask>> queues = waitingTasks.firstEntry().getValue();
      Map.Entry<String, Queue<DeliveryTask>> queue = queues.pollFirstEntry();
      DeliveryTask task = queue.getValue().remove();
      if (!queue.getValue().isEmpty()) {
        queues.put(queue.getKey(), queue.getValue());
      } else if (queues.isEmpty()) {
        waitingTasks.pollFirstEntry();
      }
      admissionTimesMs.put(task, nowMs);
      onAdmitted.accept(task);
    }
  }

  private boolean hasCapacity(Isolation level) {
    int limit =
        switch (level) {
          case ISOLATION_PARALLEL -> Integer.MAX_VALUE;
          case ISOLATION_GROUP -> GROUP_SIZE;
          default -> 1;
        };
    return admissionTimesMs.size() < (level == admittedLevel ? limit : 1);
  }
}
