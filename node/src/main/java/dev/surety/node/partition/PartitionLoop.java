package dev.surety.node.partition;

import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderGateway;
import dev.surety.node.PartitionThread;
import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one partition's tasks in bursts on an event loop, and its pending work once after each. The
 * producers bound the queue: requests by bytes in flight, log entries by the replica, deliveries by
 * credits, and calls by permits.
 */
final class PartitionLoop implements PartitionThread {
  /** Other partitions and the loop's sockets get their turn after this long. */
  private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Calls that wait for a connection delay a burst by at most this, or the last burst's time. */
  private static final long MAX_YIELD_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A wake-up may be this late, which saves resetting the timer after most bursts. */
  private static final long TIMER_SLACK_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final ContextInternal context;
  private final EventLoop eventLoop;
  private final Clock clock;
  private final LongSupplier runPending;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> firstTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean burstScheduled = new AtomicBoolean();
  private final AtomicLong busyNs = new AtomicLong();
  private final Runnable burst;
  private @Nullable Future<?> timer;
  private long timerDueNs = Long.MAX_VALUE;
  private LongSupplier getDequeuedCallCount = () -> 0;
  private long lastDequeuedCallCount;
  private long yieldEndNs = Long.MIN_VALUE;

  /**
   * @param runPending returns the monotonic time at which it must run again
   */
  PartitionLoop(
      Context context, Clock clock, LongSupplier runPending, Consumer<Throwable> onFailure) {
    this.context = (ContextInternal) context;
    this.eventLoop = this.context.nettyEventLoop();
    this.clock = clock;
    this.runPending = runPending;
    this.onFailure = onFailure;
    Runnable runBurst = this::runBurst;
    this.burst = () -> this.context.dispatch(runBurst);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    requestBurst();
  }

  @Override
  public void executeFirst(Runnable task) {
    firstTasks.add(task);
    requestBurst();
  }

  /** Must precede the first task. {@code providers} has to belong to the same event loop. */
  void shareLoopWith(ProviderGateway providers) {
    getDequeuedCallCount = providers::getDequeuedCallCount;
  }

  @Override
  public Context getContext() {
    return context;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns the total wall time of all bursts. Thread-safe. */
  long getBusyNs() {
    return busyNs.get();
  }

  private void requestBurst() {
    if (!burstScheduled.get() && burstScheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(burst);
      } catch (RejectedExecutionException e) {
        tasks.clear(); // The node is closed.
        firstTasks.clear();
      }
    }
  }

  private void runBurst() {
    long startNs = clock.getMonotonicNs();
    if (shouldYield(startNs)) {
      eventLoop.schedule(burst, 0, TimeUnit.NANOSECONDS);
      return;
    }
    long wakeNs = 0;
    try {
      for (Runnable task; (task = firstTasks.poll()) != null; ) {
        task.run();
      }
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
        if (clock.getMonotonicNs() - startNs >= MAX_BURST_NS) {
          break;
        }
      }
      wakeNs = runPending.getAsLong();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
    burstScheduled.set(false);
    long endNs = clock.getMonotonicNs();
    busyNs.addAndGet(endNs - startNs);
    yieldEndNs = endNs + Math.min(endNs - startNs, MAX_YIELD_NS);
    long delayNs = wakeNs - endNs;
    if (delayNs > 0 && tasks.isEmpty() && firstTasks.isEmpty()) {
      setTimer(wakeNs, delayNs);
    } else if (!eventLoop.isShuttingDown() && burstScheduled.compareAndSet(false, true)) {
      // Netty polls its sockets before a scheduled task, but not before an executed one.
      eventLoop.schedule(burst, 0, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * A connection carries one call for each poll of the sockets. So the loop polls again while that
   * serves calls that wait for a connection, or calls would fall behind commits, use up the
   * permits, and each need a command of their own. See journal/effect-cost.md.
   */
  private boolean shouldYield(long nowNs) {
    long previousCount = lastDequeuedCallCount;
    lastDequeuedCallCount = getDequeuedCallCount.getAsLong();
    return lastDequeuedCallCount != previousCount
        && nowNs < yieldEndNs
        && !eventLoop.isShuttingDown();
  }

  private void setTimer(long wakeNs, long delayNs) {
    if (wakeNs >= timerDueNs - TIMER_SLACK_NS || eventLoop.isShuttingDown()) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    timerDueNs = wakeNs;
    timer = eventLoop.schedule(this::handleTimer, delayNs, TimeUnit.NANOSECONDS);
  }

  private void handleTimer() {
    timerDueNs = Long.MAX_VALUE;
    requestBurst();
  }
}
