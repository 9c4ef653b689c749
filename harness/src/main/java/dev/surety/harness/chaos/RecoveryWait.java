package dev.surety.harness.chaos;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The deadline by which the cluster has to be ready after a fault. */
final class RecoveryWait {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final long PROGRESS_INTERVAL_MS = 15_000;

  private RecoveryWait() {}

  /**
   * Throws ClusterException unless a probe that ends within {@link #TIMEOUT} finds no problem.
   *
   * @param probe returns why the cluster is not ready
   */
  static void waitForRecovery(
      Supplier<Optional<String>> probe, LongSupplier clockNanos, Timeline timeline) {
    long startNanos = clockNanos.getAsLong();
    for (long nextProgressMs = PROGRESS_INTERVAL_MS; ; Waits.sleep(Duration.ofMillis(50))) {
      Optional<String> problem = probe.get();
      long elapsedMs = Duration.ofNanos(clockNanos.getAsLong() - startNanos).toMillis();
      String message = "after " + elapsedMs + " ms, " + problem.orElse("every node is ready");
      if (elapsedMs > TIMEOUT.toMillis()) {
        throw new ClusterException("no recovery within " + TIMEOUT.toSeconds() + " s: " + message);
      }
      if (elapsedMs >= (problem.isEmpty() ? 1_000 : nextProgressMs)) {
        timeline.record(message);
        nextProgressMs = elapsedMs + PROGRESS_INTERVAL_MS;
      }
      if (problem.isEmpty()) {
        return;
      }
    }
  }
}
