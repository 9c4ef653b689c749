package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;

/** Injects the faults of one track. */
interface FaultInjector {
  /** Injects {@code fault}, holds it for a while, and removes it. */
  void injectFault(Fault fault, Random random) throws IOException;

  /** Returns false if the last fault was removed without a wait for the recovery from it. */
  default boolean hasRecovered() {
    return true;
  }

  static void sleepBetween(long minMs, long maxMs, Random random) {
    Waits.sleep(Duration.ofMillis(random.nextLong(minMs, maxMs + 1)));
  }
}
