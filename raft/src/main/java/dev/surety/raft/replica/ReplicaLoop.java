package dev.surety.raft.replica;

import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one replica's inputs in bursts on a thread that it may share, and its pending work once
 * after each. The senders' windows bound the queue.
 */
final class ReplicaLoop implements Executor {
  private static final int MAX_BURST_TASK_COUNT = 256;

  /** Keeps the core's times positive, so that they can be compared directly. */
  private static final long ORIGIN_NS = System.nanoTime();

  private final EventExecutor thread;
  private final LongUnaryOperator runPending;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isBurstScheduled = new AtomicBoolean();

  private volatile boolean mayDeferTasks;
  private boolean isInBurst;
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
    if (thread.inEventLoop() && !isInBurst) {
      runBurst();
    } else {
      requestBurst();
    }
  }

  /**
   * Leaves {@code task} for the burst of the next input, while {@link #setMayDeferTasks} allows.
   */
  void executeDeferrable(Runnable task) {
    tasks.add(task);
    if (!mayDeferTasks) {
      requestBurst();
    }
  }

  /** Must be called during a burst, whose end looks at the queue again. */
  void setMayDeferTasks(boolean mayDefer) {
    mayDeferTasks = mayDefer;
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
    isInBurst = true;
    try {
      for (int count = 0; count < MAX_BURST_TASK_COUNT && !tasks.isEmpty(); count++) {
        tasks.remove().run();
      }
      long nowNs = getNowNs();
      setTimer(runPending.applyAsLong(nowNs), nowNs);
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
    isInBurst = false;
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
