package dev.surety.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures how much of their time computing handlers wait for a core. A handler that blocks in
 * native code is runnable too, so only CPU time tells them apart. One thread may use this.
 */
final class CoreContention {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private Map<Long, Long> cpuTimesNs = Map.of();
  private long sampleNs;
  private double waitFraction;

  /**
   * @param busyCount the handlers that keep a carrier
   */
  double measureWaitFraction(int busyCount) {
    long nowNs = System.nanoTime();
    if (busyCount <= coreCount) {
      cpuTimesNs = Map.of();
      waitFraction = 0;
    } else if (cpuTimesNs.isEmpty() || nowNs - sampleNs >= INTERVAL_NS) {
      boolean hasBaseline = !cpuTimesNs.isEmpty();
      List<Long> usedNs = sampleThreads();
      waitFraction =
          hasBaseline ? computeWaitFraction(usedNs, nowNs - sampleNs, busyCount, coreCount) : 0;
      sampleNs = nowNs;
    }
    return waitFraction;
  }

  /**
   * @param usedNs the CPU time that each platform thread has used in {@code elapsedNs}
   */
  static double computeWaitFraction(
      List<Long> usedNs, long elapsedNs, int busyCount, int coreCount) {
    double sum = usedNs.stream().mapToDouble(each -> each).sum();
    if (sum < elapsedNs / 4.0) {
      return 0;
    }
    // This is n for n threads with equal shares, and ignores those that hardly run.
    double computingCount =
        sum * sum / usedNs.stream().mapToDouble(each -> (double) each * each).sum();
    return Math.max(0, 1 - coreCount / Math.min(computingCount, busyCount));
  }

  /** Returns each platform thread's CPU time since the last sample. */
  private List<Long> sampleThreads() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<Long, Long> currentTimesNs = new HashMap<>();
    List<Long> usedNs = new ArrayList<>();
    for (long id : threads.getAllThreadIds()) {
      long timeNs = threads.getThreadCpuTime(id);
      currentTimesNs.put(id, timeNs);
      usedNs.add(Math.max(0, timeNs - cpuTimesNs.getOrDefault(id, 0L)));
    }
    cpuTimesNs = currentTimesNs;
    return usedNs;
  }
}
