package dev.surety.raft.snapshot;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Spaces out the chunks of all of a node's snapshot transfers. Thread-safe. */
public final class Throttle {
  private final long bytesPerSecond;
  private long nextNanos = System.nanoTime();

  public Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void awaitBytes(int byteCount) {
    long startNanos;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      startNanos = nextNanos - nowNanos > 0 ? nextNanos : nowNanos;
      nextNanos = startNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
    while (startNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(startNanos - System.nanoTime());
    }
  }
}
