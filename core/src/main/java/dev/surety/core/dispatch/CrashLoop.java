package dev.surety.core.dispatch;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.processor.Build;
import dev.surety.protocol.WorkerHello;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a healthy processor run while new events of another keep ending their workers. Each new
 * worker then starts half of its processors late. Its id selects them, so that all leaders agree.
 */
final class CrashLoop {
  /** Parking one event that ends its worker takes fewer losses. */
  private static final int MIN_LOSS_COUNT = 9;

  private static final long FIRST_DELAY_NS = SECONDS.toNanos(8);
  private static final int LOSSES_PER_DOUBLING = 8;
  private static final int MAX_DOUBLING_COUNT = 2;

  /** A loop has ended once no worker was lost for this long. */
  private static final long STABLE_TIME_NS = SECONDS.toNanos(60);

  private @Nullable Build lostBuild;
  private int lossCount;
  private long lastLossNs;

  /** Until then, a delivery that was lost twice shows that the losses are not only deploys. */
  private long suspectedUntilNs = Long.MIN_VALUE;

  /** Workers with a lower connection index were connected at the last counted loss. */
  private long connectionCountAtLoss;

  /**
   * @param connectionCount the connection index of the next worker
   */
  void recordLoss(WorkerSlot slot, long connectionCount, long nowNs) {
    if (!slot.draining && slot.connectionIndex >= connectionCountAtLoss) {
      lossCount = getLossCount(slot.build, nowNs) + 1;
      lostBuild = slot.build;
      lastLossNs = nowNs;
      connectionCountAtLoss = connectionCount;
    }
  }

  void recordRepeatedLoss(long nowNs) {
    suspectedUntilNs = nowNs + STABLE_TIME_NS;
  }

  /** Returns how long a new worker gets no delivery for {@code build}. */
  long getStartDelayNs(WorkerHello hello, Build build, long nowNs) {
    int excessCount = getLossCount(build, nowNs) - MIN_LOSS_COUNT;
    return excessCount >= 0
            && nowNs < suspectedUntilNs
            && startsLate(hello, build.definition().getId())
        ? FIRST_DELAY_NS << Math.min(MAX_DOUBLING_COUNT, excessCount / LOSSES_PER_DOUBLING)
        : 0;
  }

  private int getLossCount(Build build, long nowNs) {
    return build.equals(lostBuild) && nowNs - lastLossNs < STABLE_TIME_NS ? lossCount : 0;
  }

  private static boolean startsLate(WorkerHello hello, String processorId) {
    int workerHash = hello.getWorkerId().hashCode();
    return hello.getProcessorsList().stream()
        .map(processor -> processor.getId())
        .sorted(Comparator.comparingLong(id -> WorkerSlot.computeWeight(workerHash, id)))
        .limit(hello.getProcessorsCount() / 2)
        .anyMatch(processorId::equals);
  }
}
