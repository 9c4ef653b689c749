package dev.surety.worker;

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
import org.jspecify.annotations.Nullable;

/**
 * Admits the deliveries that a lost worker held, as their {@link SuspectLevel} allows. Only those
 * of one level run together, the least isolated first, so that they complete before a likelier
 * suspect ends the process again. Processors take turns. Not thread-safe.
 */
final class SuspectGate {
  static final int GROUP_SIZE = 32;

  /** After this time, a slow delivery no longer holds up those of the levels up to SERIAL. */
  static final int MAX_HOLD_MS = 1000;

  private final NavigableMap<SuspectLevel, SequencedMap<String, Queue<DeliveryTask>>> waitingTasks =
      new TreeMap<>();
  private final SequencedMap<DeliveryTask, Long> admissionTimesMs = new LinkedHashMap<>();
  private final Consumer<DeliveryTask> onAdmitted;
  private SuspectLevel admittedLevel = SuspectLevel.NONE;

  /** The admitted tasks that are not complete, however long they have run. */
  private int runningCount;

  /** The running task that was admitted while none other ran. */
  private @Nullable DeliveryTask firstTask;

  private long nowMs;

  SuspectGate(Consumer<DeliveryTask> onAdmitted) {
    this.onAdmitted = onAdmitted;
  }

  void addTask(DeliveryTask task) {
    waitingTasks
        .computeIfAbsent(task.level, level -> new LinkedHashMap<>())
        .computeIfAbsent(task.delivery.getProcessorId(), id -> new ArrayDeque<>())
        .add(task);
    admitTasks();
  }

  void completeTask(DeliveryTask task) {
    admissionTimesMs.remove(task);
    runningCount -= task.admitted ? 1 : 0;
    if (task.equals(firstTask)) {
      firstTask = null;
    }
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
    while (admittedLevel != SuspectLevel.EXCLUSIVE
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
      recordAdmission(task);
      onAdmitted.accept(task);
    }
  }

  /** A loss says little about a serial task that overlaps another, so its node has to know. */
  private void recordAdmission(DeliveryTask task) {
    task.admitted = true;
    if (runningCount++ == 0) {
      firstTask = task;
      return;
    }
    task.overlapped = task.level == SuspectLevel.SERIAL;
    if (firstTask != null && firstTask.level == SuspectLevel.SERIAL && !firstTask.overlapped) {
      firstTask.overlapped = true;
      firstTask.sink.queueStarted(firstTask.createStarted());
    }
  }

  private boolean hasCapacity(SuspectLevel level) {
    return switch (level) {
      case NONE, PARALLEL -> admissionTimesMs.isEmpty() || level == admittedLevel;
      case GROUP -> admissionTimesMs.size() < (level == admittedLevel ? GROUP_SIZE : 1);
      case SERIAL ->
          admissionTimesMs.isEmpty()
              && (firstTask == null || firstTask.level != SuspectLevel.SEQUENTIAL);
      case SEQUENTIAL, EXCLUSIVE -> runningCount == 0;
    };
  }
}
