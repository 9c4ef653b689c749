package dev.surety.core;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/** Prints the CPU time and allocation of one event on one partition, without I/O. */
public final class OrdinaryEventCost {
  public static void main(String[] arguments) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (boolean hasTtl : new boolean[] {false, true}) {
      double minMicros = Double.MAX_VALUE;
      double minBytes = Double.MAX_VALUE;
      for (int round = 0; round < 12; round++) {
        var fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);
        var request = PartitionFixture.createObligation("target-0");
        var requests = List.of((hasTtl ? request.setTtlMs(60_000) : request).build());
        fixture.processor = event -> requests;
        int eventCount = 30_000;
        long startNs = threads.getCurrentThreadCpuTime();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < eventCount; index++) {
          fixture.append("project-" + index % 2_000, PartitionFixture.createEvent("e" + index, "t"));
          if (index % 100 == 0) {
            fixture.advanceTime(Duration.ofMillis(50));
            fixture.calls.clear();
            fixture.entries.clear();
            fixture.deliveries.clear();
          }
        }
        minMicros = Math.min(minMicros, (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / eventCount);
        minBytes = Math.min(minBytes, (threads.getCurrentThreadAllocatedBytes() - startBytes) / 1.0 / eventCount);
      }
      System.out.printf("ttl=%s %.1f us %.0f bytes; ", hasTtl, minMicros, minBytes);
    }
    System.out.println();
  }
}
