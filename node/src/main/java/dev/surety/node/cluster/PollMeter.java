package dev.surety.node.cluster;

import dev.surety.node.partition.EventLoops;
import io.netty.channel.EventLoop;
import io.vertx.core.internal.ContextInternal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Measures for how long data may have been unread in a socket of the event loops, because a loop
 * was busy or the process did not run. Thread-safe.
 */
final class PollMeter {
  /** {@code loop} has read what its sockets had received at {@code polledNs}. */
  private record Probe(EventLoop loop, AtomicLong polledNs) {}

  private final List<Probe> probes;
  private final long intervalNs;

  /** {@code interval} is the time between two calls of {@link #probeLoops}. */
  PollMeter(EventLoops loops, Duration interval) {
    intervalNs = interval.toNanos();
    probes =
        Stream.concat(loops.primary().stream(), loops.standby().stream())
            .map(loop -> ((ContextInternal) loop.context()).nettyEventLoop())
            .map(loop -> new Probe(loop, new AtomicLong(System.nanoTime())))
            .toList();
  }

  void probeLoops() {
    long startNs = System.nanoTime();
    try {
      for (Probe probe : probes) {
        Runnable recordPoll = () -> probe.polledNs().set(startNs);
        // A loop polls its sockets before it runs a timer that one of its tasks has scheduled.
        probe.loop().execute(() -> probe.loop().schedule(recordPoll, 0, TimeUnit.NANOSECONDS));
      }
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  /** Returns 0 while each loop answers a probe before the next one starts. */
  int getDelayMs() {
    long nowNs = System.nanoTime();
    long ageNs = probes.stream().mapToLong(it -> nowNs - it.polledNs().get()).max().orElse(0);
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(ageNs - intervalNs), 0, Integer.MAX_VALUE);
  }
}
