package dev.surety.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.Waits;
import io.netty.channel.DefaultEventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
  @Test
  void recordsTheIntervalInWhichAnEventLoopWasBlocked() throws Exception {
    var monitor = new StallMonitor();
    var eventLoop = new DefaultEventLoop();
    try {
      monitor.watchEventLoop(eventLoop);
      long blockedMicros =
          eventLoop
              .submit(
                  () -> {
                    long nowMicros = WallClock.getEpochMicros();
                    Thread.sleep(100);
                    return nowMicros;
                  })
              .get();

      assertThat(
              Waits.waitUntil(
                  Duration.ofMinutes(1),
                  () ->
                      monitor.listStalls().stream()
                          .anyMatch(
                              stall ->
                                  stall.startMicros() <= blockedMicros
                                      && stall.endMicros() >= blockedMicros + 100_000)))
          .isTrue();
    } finally {
      eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
    }
  }
}
