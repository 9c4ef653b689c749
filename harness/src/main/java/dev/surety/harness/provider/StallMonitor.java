package dev.surety.harness.provider;

import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records when an event loop did not run. A request that arrives meanwhile is logged late, so the
 * log alone cannot distinguish a stalled provider from a sender's burst. Thread-safe.
 */
final class StallMonitor {
  private static final long TICK_INTERVAL_MICROS = 5_000;

  private final Queue<Stall> stalls = new ConcurrentLinkedQueue<>();

  void watchEventLoop(EventExecutor eventLoop) {
    var lastTickMicros = new AtomicLong(WallClock.getEpochMicros());
    eventLoop.scheduleWithFixedDelay(
        () -> {
          long nowMicros = WallClock.getEpochMicros();
          long previousMicros = lastTickMicros.getAndSet(nowMicros);
          if (nowMicros - previousMicros > 2 * TICK_INTERVAL_MICROS) {
            stalls.add(new Stall(previousMicros, nowMicros));
          }
        },
        0,
        TICK_INTERVAL_MICROS,
        TimeUnit.MICROSECONDS);
  }

  /** The stalls of different event loops may overlap. */
  List<Stall> listStalls() {
    return List.copyOf(stalls);
  }
}
