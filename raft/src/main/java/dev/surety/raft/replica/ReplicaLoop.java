package dev.surety.raft.replica;

import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one replica's inputs in bursts on a thread that it may share, and its pending work once
 * after each. The senders' windows bound the queue.
 *
 * <p>Between bursts, another thread can run a short task itself, because waking the replica's
 * thread costs several times as much. See journal/wake-ups.md.
 */
final class ReplicaLoop implements Executor {
  /** What a task of {@link #tryRunInline} has done. */
  enum InlineResult {
    /** Nothing. It must run in a burst. */
    DECLINED,
    /** Its work, and the pending work can wait for the next burst. */
    DONE,
    /** Its work, and the pending work is due now. */
    NEEDS_BURST
  }

  private static final int MAX_BURST_TASK_COUNT = 256;

  /** Keeps the core's times positive, so that they can be compared directly. */
  private static final long ORIGIN_NS = System.nanoTime();

  private final EventExecutor thread;
  private final LongUnaryOperator runPending;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isBurstScheduled = new AtomicBoolean();

  /** Is held during a burst and during an inline task. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable Future<?> timer;
  private long timerDueNs = Long.MAX_VALUE;

  /** {@code runPending} takes the current time, and returns when it has to run again. */
  ReplicaLoop(EventExecutor thread, LongUnaryOperator runPending, Consumer<Throwable> onFailure) {
    this.thread = thread;
    this.runPending = runPending;
    this.onFailure = onFailure;
  }

  static long getNowNs() {
    return System.nanoTime() - ORIGIN_NS;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    requestBurst();
  }

  /** Like {@link #execute}, but a caller on the replica's thread runs the burst itself. */
  void executeDirectly(Runnable task) {
    tasks.add(task);
    if (thread.inEventLoop() && !lock.isHeldByCurrentThread()) {
      runBurst();
    } else {
      requestBurst();
    }
  }

  /**
   * Runs {@code task} on the calling thread, unless another task runs or waits. Never blocks.
   * Returns false if the caller must pass its input to {@link #execute} instead.
   */
  boolean tryRunInline(Supplier<InlineResult> task) {
    if (lock.isHeldByCurrentThread() || !lock.tryLock()) {
      return false;
    }
    InlineResult result = InlineResult.DONE;
    try {
      result = tasks.isEmpty() ? task.get() : InlineResult.DECLINED;
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    } finally {
      lock.unlock();
    }
    if (result == InlineResult.NEEDS_BURST) {
      requestBurst();
    }
    return result != InlineResult.DECLINED;
  }

  private void requestBurst() {
    if (!isBurstScheduled.get() && isBurstScheduled.compareAndSet(false, true)) {
      try {
        thread.execute(this::runScheduledBurst);
      } catch (RejectedExecutionException e) {
        tasks.clear(); // The thread outlives the replica, so that is closed.
      }
    }
  }

  private void runScheduledBurst() {
    isBurstScheduled.set(false);
    runBurst();
  }

  private void runBurst() {
    lock.lock();
    try {
      for (int count = 0; count < MAX_BURST_TASK_COUNT && !tasks.isEmpty(); count++) {
        tasks.remove().run();
      }
      long nowNs = getNowNs();
      setTimer(runPending.applyAsLong(nowNs), nowNs);
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    } finally {
      lock.unlock();
    }
    if (!tasks.isEmpty()) {
      requestBurst();
    }
  }

  /** A later time keeps the earlier timer, which saves resetting it after most bursts. */
  private void setTimer(long dueNs, long nowNs) {
    if (dueNs >= timerDueNs) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    timerDueNs = dueNs;
    timer = thread.schedule(this::handleTimer, dueNs - nowNs, TimeUnit.NANOSECONDS);
  }

  private void handleTimer() {
    timer = null;
    timerDueNs = Long.MAX_VALUE;
    runBurst();
  }
}
