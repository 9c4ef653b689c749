package dev.surety.node.server;

import dev.surety.core.port.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  private final long originNs = System.nanoTime();

  @Override
  public long getWallMs() {
    return System.currentTimeMillis();
  }

  /** Starts at zero, so that values can be compared without regard to overflow. */
  @Override
  public long getMonotonicNs() {
    return System.nanoTime() - originNs;
  }
}
