package dev.surety.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.PlatformManagedObject;

/**
 * Sizes the JDK's scheduler of virtual threads, which never preempts: a handler that computes,
 * spins or blocks in native code keeps its carrier thread. One thread at a time may use this.
 */
final class CarrierPool {
  /** The pool shrinks after this many consecutive requests for fewer carriers. */
  private static final int SHRINK_DELAY_COUNT = 100;

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private int spareCount;
  private int surplusCount;

  int getSize() {
    return coreCount + spareCount;
  }

  /** Provides {@code requiredCount} carriers beyond one for each core. */
  void requestSpareCarriers(int requiredCount) {
    surplusCount = requiredCount < spareCount ? surplusCount + 1 : 0;
    if (requiredCount > spareCount || surplusCount > SHRINK_DELAY_COUNT) {
      setParallelism(coreCount + requiredCount);
      spareCount = requiredCount;
    }
  }

  /** A worker runs on Java 25, but this module is compiled for the test kit's Java 21. */
  private static void setParallelism(int parallelism) {
    try {
      Class<? extends PlatformManagedObject> type =
          Class.forName("jdk.management.VirtualThreadSchedulerMXBean")
              .asSubclass(PlatformManagedObject.class);
      type.getMethod("setParallelism", int.class)
          .invoke(ManagementFactory.getPlatformMXBean(type), parallelism);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof OutOfMemoryError error) {
        throw error;
      }
      throw new IllegalStateException(
          "Cannot set the scheduler's parallelism to " + parallelism, e);
    }
  }
}
