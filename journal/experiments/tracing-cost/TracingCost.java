package dev.surety.core;

import dev.surety.protocol.Span;
import dev.surety.protocol.SpanSink;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Prints the thread CPU time and allocation of an event with one effect, on one partition without I/O. */
public final class TracingCost implements SpanSink {
  private static final int EVENT_COUNT = 20_000;
  private static final int ROUND_COUNT = 16;

  public void exportSpan(Span span) {}

  public double getSampleRatio() {
    return 1;
  }

  public static void main(String[] arguments) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    double[] micros = new double[ROUND_COUNT];
    double bytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      var fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);
      if (arguments[0].equals("on")) {
        fixture.spans = new TracingCost();
        fixture.restart();
      }
      var requests = List.of(PartitionFixture.createObligation("target-0").build());
      fixture.processor = event -> requests;
      long startNs = threads.getCurrentThreadCpuTime();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      int callCount = 0;
      for (int index = 1; index <= EVENT_COUNT; index++) {
        fixture.append("project-" + index % 2_000, PartitionFixture.createEvent("e" + index, "t"));
        if (index % 100 == 0) {
          fixture.advanceTime(Duration.ofMillis(50));
          callCount += fixture.calls.size();
          fixture.calls.clear();
          fixture.entries.clear();
          fixture.deliveries.clear();
        }
      }
      if (callCount != EVENT_COUNT) {
        throw new IllegalStateException("expected " + EVENT_COUNT + " calls, actual " + callCount);
      }
      micros[round] = (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / EVENT_COUNT;
      bytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / (double) EVENT_COUNT;
    }
    System.out.printf("%s: %.1f us, %.0f bytes%n", arguments[0], Arrays.stream(micros).min().orElseThrow(), bytes);
  }
}
