package dev.surety.core.schedule;

import dev.surety.core.port.PermitSource;

/** One node's process, as the lanes on it see it. */
interface SimulatedProcess {
  PermitSource getPermits();

  /** Runs {@code action} in the process: late if it is paused, and never if it was killed. */
  void schedule(double delaySeconds, Runnable action);
}
