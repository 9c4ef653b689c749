package dev.surety.node.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;

/** The CPU time that this process used during the last five samples. Thread-safe. */
final class CpuMeter {
  private static final int INTERVAL_COUNT = 5;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private record Sample(long timeNs, long cpuNs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile int usedMillicores;
  private volatile int coreCount;

  synchronized void takeSample() {
    var last = new Sample(System.nanoTime(), SYSTEM.getProcessCpuTime());
    samples.addLast(last);
    Sample first = samples.size() > INTERVAL_COUNT ? samples.removeFirst() : samples.getFirst();
    usedMillicores =
        (int) (1000 * (last.cpuNs() - first.cpuNs()) / Math.max(1, last.timeNs() - first.timeNs()));
    coreCount = Runtime.getRuntime().availableProcessors();
  }

  int getUsedMillicores() {
    return usedMillicores;
  }

  int getCoreCount() {
    return coreCount;
  }
}
