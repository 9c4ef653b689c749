package dev.surety.worker;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;

/**
 * Samples the processors' threads, and adds carriers for those that keep theirs. It takes no lock,
 * because a lock can pass to a virtual thread that has no carrier.
 */
final class CarrierMonitor {
  private static final int MAX_SPARE_CARRIER_COUNT = 8192;
  private static final int SAMPLE_INTERVAL_MS = 25;

  /** With fewer events for each carrier between two samples, handlers are keeping the carriers. */
  private static final int MIN_EVENTS_PER_SAMPLE = 5;

  private final Collection<ProcessorPool> pools;
  private final GcOverheadLimit overheadLimit;
  private final HeapGuard heapGuard;
  private final IntToDoubleFunction measureWaitFraction;
  private final Consumer<String> onFatalError;
  private long meanEventCount;
  private volatile double waitFraction;
  private volatile boolean closed;

  /**
   * @param pools a concurrent view
   */
  CarrierMonitor(
      Collection<ProcessorPool> pools,
      GcOverheadLimit overheadLimit,
      HeapGuard heapGuard,
      IntToDoubleFunction measureWaitFraction,
      Consumer<String> onFatalError) {
    this.pools = pools;
    this.overheadLimit = overheadLimit;
    this.heapGuard = heapGuard;
    this.measureWaitFraction = measureWaitFraction;
    this.onFatalError = onFatalError;
  }

  void start() {
    Thread.ofPlatform().name("surety-carrier-monitor").daemon().start(this::monitorCarriers);
  }

  void close() {
    closed = true;
  }

  /** Returns the part of its time for which a busy thread waits for a core. */
  double getWaitFraction() {
    return waitFraction;
  }

  private void monitorCarriers() {
    var carriers = new CarrierPool();
    while (!closed) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
      try {
        overheadLimit.awaitFreeHeap();
        sampleThreads(carriers);
      } catch (OutOfMemoryError e) {
        heapGuard.requireFreeHeap(); // The thread of the event may be unable to resume.
      } catch (RuntimeException | LinkageError e) {
        onFatalError.accept("Cannot add carrier threads: " + e);
      }
    }
  }

  private void sampleThreads(CarrierPool carriers) {
    long eventCount = 0;
    int busyCount = 0;
    for (ProcessorPool pool : pools) {
      eventCount += pool.sampleThreads();
      busyCount += pool.busyCount;
    }
    // The mean bridges a collection, during which no event starts.
    meanEventCount = (3 * meanEventCount + eventCount) / 4;
    // While events flow, a thread that seems busy has only been preempted, and more carriers would
    // cause more of that. But each processor with a backlog can keep one to itself.
    boolean isFlowing = meanEventCount >= (long) MIN_EVENTS_PER_SAMPLE * carriers.getSize();
    carriers.requestSpareCarriers(
        Math.min(2 * busyCount, isFlowing ? pools.size() : MAX_SPARE_CARRIER_COUNT));
    waitFraction = measureWaitFraction.applyAsDouble(busyCount);
  }
}
