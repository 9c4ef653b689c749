package dev.surety.worker;

import dev.surety.protocol.DeliveryResult;
import dev.surety.worker.host.HostId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the events that have exhausted the heap. The collections before that error can outlast
 * the connection, so that the node misses the failure and repeats the event. Thread-safe.
 */
final class HeapFailures {
  private static final int MAX_FAILURE_COUNT = 100;

  private record Failure(long offset, int lossCount, String error) {}

  private final Map<HostId, Failure> failures = new ConcurrentHashMap<>();

  void recordFailure(DeliveryTask task, DeliveryResult result) {
    if (failures.size() >= MAX_FAILURE_COUNT) {
      failures.clear();
    }
    long offset = task.delivery.getEvents(result.getProcessedCount()).getOffset();
    failures.put(task.host, new Failure(offset, task.delivery.getLossCount(), result.getError()));
  }

  /**
   * Returns the result that the node has missed, as the task's higher loss_count shows, or null.
   */
  @Nullable DeliveryResult takeMissedResult(DeliveryTask task) {
    Failure failure = failures.remove(task.host);
    if (failure == null
        || task.delivery.getLossCount() <= failure.lossCount()
        || task.delivery.getEvents(0).getOffset() != failure.offset()) {
      return null;
    }
    return task.createResult().setError(failure.error()).setOutOfMemory(true).build();
  }
}
