package dev.surety.connectors;

import dev.surety.core.share.FairShare;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Parses and renders large bodies outside the event loops, on a share of the cores. The owners take
 * turns in proportion to their bytes. Thread-safe.
 */
public final class FairExecutor {
  private static final int QUANTUM_BYTES = 32 << 10;
  private static final int KEEP_ALIVE_SECONDS = 30;

  private final FairShare<String, Runnable> tasks = new FairShare<>();
  private final ThreadPoolExecutor threads;

  public FairExecutor(String name, int coresPerThread) {
    int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), coresPerThread);
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            KEEP_ALIVE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Returns an executor that charges {@code byteCount} to {@code owner} for each task. */
  public Executor createExecutor(String owner, long byteCount) {
    return task -> submitTask(owner, byteCount, task);
  }

  public synchronized void submitTask(String owner, long byteCount, Runnable task) {
    tasks.add(owner, task, byteCount);
    threads.execute(() -> pollTask().run());
  }

  private synchronized Runnable pollTask() {
    return Objects.requireNonNull(tasks.poll(QUANTUM_BYTES));
  }
}
