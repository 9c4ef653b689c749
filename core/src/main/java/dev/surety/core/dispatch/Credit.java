package dev.surety.core.dispatch;

import dev.surety.protocol.DeliveryResult;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the unanswered deliveries of one processor, worker and partition. The window counts those
 * that may be queued in the worker, and follows the queue times that it reports. An unanswered
 * delivery that has outlasted its start timeout is running, so a hung one leaves the window.
 */
final class Credit {
  /** A worker returns what it cannot start in this time, so that queued work reaches others. */
  static final int START_TIMEOUT_MS = 2000;

  static final int MAX_LIVE_COUNT = 512;
  static final int MAX_LIVE_BYTES = 4 << 20;

  /** A queue of this length lasts until a busy node has sent more. */
  private static final int TARGET_QUEUE_TIME_MS = 100;

  /**
   * Without a declared concurrency, only declines shrink the window below this part of the maximum.
   * Such a queue is bound by CPU, and smaller batches would cost more of that.
   */
  private static final int UNDECLARED_MIN_DIVISOR = 4;

  /** A running delivery counts for at most this part of the byte limit. */
  private static final int RUNNING_BYTES_DIVISOR = 4;

  private final int maxCount;
  private final int maxBytes;
  private final boolean hasDeclaredConcurrency;
  private final int minWindowSize;

  /** In the order in which they were sent. */
  private final SequencedSet<PendingDelivery> window = new LinkedHashSet<>();

  private double windowSize;
  private int inFlightCount;
  private long inFlightBytes;

  /**
   * @param maxConcurrency {@code Integer.MAX_VALUE} if the worker declares none
   */
  Credit(int maxCount, int maxBytes, int maxConcurrency) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    hasDeclaredConcurrency = maxConcurrency != Integer.MAX_VALUE;
    minWindowSize = hasDeclaredConcurrency ? 1 : maxCount / UNDECLARED_MIN_DIVISOR;
    windowSize = Math.min(maxCount, maxConcurrency);
  }

  boolean isAvailable() {
    return window.size() < (int) windowSize && inFlightCount < maxCount && inFlightBytes < maxBytes;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  void addDelivery(PendingDelivery delivery) {
    window.add(delivery);
    delivery.windowCount = window.size();
    inFlightCount++;
    inFlightBytes += delivery.creditBytes;
  }

  void removeDelivery(PendingDelivery delivery) {
    window.remove(delivery);
    inFlightCount--;
    limitBytes(delivery, 0);
  }

  /** Returns all but {@code maxCreditBytes} of the delivery's bytes to the credit. */
  void limitBytes(PendingDelivery delivery, int maxCreditBytes) {
    int returnedBytes = Math.max(0, delivery.creditBytes - maxCreditBytes);
    delivery.creditBytes -= returnedBytes;
    inFlightBytes -= returnedBytes;
  }

  /** Call before {@link #removeDelivery}. */
  void adaptWindow(PendingDelivery delivery, DeliveryResult result) {
    int queueTimeMs = result.getQueueTimeMs();
    if (result.getDeclined()) {
      if (queueTimeMs >= START_TIMEOUT_MS) {
        windowSize = Math.max(1, windowSize - 0.5); // Halves it if the whole window has timed out.
      }
    } else if (queueTimeMs > TARGET_QUEUE_TIME_MS) {
      // The result describes the window of a round trip ago, which may have shrunk since.
      int sufficientSize = delivery.windowCount - Math.max(1, delivery.windowCount / 4);
      if (windowSize - 1 >= Math.max(minWindowSize, sufficientSize)) {
        windowSize--;
      }
    } else if (!hasDeclaredConcurrency || 2 * window.size() >= windowSize) {
      // A window that is hardly used is no reason to exceed a declared concurrency.
      windowSize = Math.min(maxCount, windowSize + 1);
    }
  }

  /** Requires a worker that obeys the start timeout. */
  void releaseRunningDeliveries(long nowNs) {
    long latestSentNs = nowNs - TimeUnit.MILLISECONDS.toNanos(START_TIMEOUT_MS * 5L / 4);
    while (!window.isEmpty() && window.getFirst().sentNs <= latestSentNs) {
      limitBytes(window.removeFirst(), maxBytes / RUNNING_BYTES_DIVISOR);
    }
  }
}
