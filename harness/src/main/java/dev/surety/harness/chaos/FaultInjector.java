package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;

/** Injects the faults of one track. */
interface FaultInjector {
  /**
   * Injects {@code fault}, holds it for a while, and removes it.
   *
   * @param outages is told for how long the fault keeps obligations from being sent
   */
  void injectFault(Fault fault, Random random, Outages outages) throws IOException;

  static void sleepBetween(long minMs, long maxMs, Random random) {
    Waits.sleep(Duration.ofMillis(random.nextLong(minMs, maxMs + 1)));
  }
}
