package dev.surety.worker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets starved deliveries run while new events keep ending the workers. {@link SuspectGate} prefers
 * the least suspected, so it would never reach them.
 *
 * <p>Once in the life of a process, the processors that have starved deliveries are held, and then
 * released one at a time, each when the starved deliveries of the previous one are complete. Each
 * loss raises the highest {@code loss_count}, which selects the first processor, and whether its
 * likeliest suspect runs ahead of the rest. Not thread-safe.
 */
final class CrashLoopGate {
  /** The isolation of one crashing event takes fewer losses. */
  static final int MIN_LOSS_COUNT = 6;

  /** The time in which the other nodes connect and send their deliveries. */
  static final int COLLECTION_MS = 1000;

  private static final Comparator<DeliveryTask> SUSPICION_ORDER =
      Comparator.<DeliveryTask, SuspectLevel>comparing(task -> task.level)
          .thenComparingInt(task -> task.delivery.getLossCount())
          .thenComparing(task -> task.delivery.getStream());

  private enum State {
    IDLE,
    COLLECTING,
    RELEASING,
    FINISHED
  }

  private final Consumer<DeliveryTask> onAdmitted;

  /** By processor id, in the order of release. */
  private final SequencedMap<String, List<DeliveryTask>> heldTasks = new LinkedHashMap<>();

  private final Set<String> releasedProcessorIds = new HashSet<>();

  /** The next processor waits for these. */
  private final Set<DeliveryTask> awaitedTasks = new HashSet<>();

  private State state = State.IDLE;
  private long collectionEndMs;
  private int maxLossCount;
  private long nowMs;

  CrashLoopGate(Consumer<DeliveryTask> onAdmitted) {
    this.onAdmitted = onAdmitted;
  }

  static boolean isStarved(DeliveryTask task) {
    return task.delivery.getLossCount() >= MIN_LOSS_COUNT;
  }

  void addTask(DeliveryTask task) {
    String processorId = task.delivery.getProcessorId();
    if (isStarved(task) && state != State.FINISHED && !releasedProcessorIds.contains(processorId)) {
      if (state == State.IDLE) {
        state = State.COLLECTING;
        collectionEndMs = nowMs + COLLECTION_MS;
      }
      maxLossCount = Math.max(maxLossCount, task.delivery.getLossCount());
      heldTasks.computeIfAbsent(processorId, id -> new ArrayList<>());
    }
    List<DeliveryTask> held = heldTasks.isEmpty() ? null : heldTasks.get(processorId);
    if (held == null) {
      onAdmitted.accept(task);
    } else {
      held.add(task);
    }
  }

  void completeTask(DeliveryTask task) {
    if (state == State.RELEASING && awaitedTasks.remove(task)) {
      releaseProcessors();
    }
  }

  List<DeliveryTask> removeHeldTasks(Predicate<DeliveryTask> filter) {
    List<DeliveryTask> removed = new ArrayList<>();
    for (List<DeliveryTask> held : heldTasks.values()) {
      held.stream().filter(filter).forEach(removed::add);
      held.removeIf(filter);
    }
    return removed;
  }

  void advanceTime(long nowMs) {
    this.nowMs = nowMs;
    if (state != State.COLLECTING || nowMs < collectionEndMs) {
      return;
    }
    state = State.RELEASING;
    List<String> processorIds = new ArrayList<>(heldTasks.keySet());
    Collections.sort(processorIds);
    Collections.rotate(processorIds, -(maxLossCount / 2));
    processorIds.forEach(id -> heldTasks.putLast(id, heldTasks.get(id)));
    List<DeliveryTask> firstTasks = heldTasks.firstEntry().getValue();
    if (maxLossCount % 2 == 1 && !firstTasks.isEmpty()) {
      DeliveryTask suspect = Collections.max(firstTasks, SUSPICION_ORDER);
      firstTasks.remove(suspect);
      awaitedTasks.add(suspect);
      onAdmitted.accept(suspect);
    }
    releaseProcessors();
  }

  private void releaseProcessors() {
    while (awaitedTasks.isEmpty() && !heldTasks.isEmpty()) {
      Map.Entry<String, List<DeliveryTask>> held = heldTasks.pollFirstEntry();
      releasedProcessorIds.add(held.getKey());
      held.getValue().stream().filter(CrashLoopGate::isStarved).forEach(awaitedTasks::add);
      held.getValue().stream().sorted(Comparator.comparing(task -> task.level)).forEach(onAdmitted);
    }
    if (awaitedTasks.isEmpty()) {
      state = State.FINISHED;
    }
  }
}
