package dev.surety.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;

/** Runs blocking tasks one at a time in virtual time, in an order that only the seed decides. */
final class Scheduler {
  interface Body {
    void run() throws IOException;
  }

  /** Unwinds a task when the simulation ends. */
  private static final class Cancellation extends RuntimeException {
    Cancellation() {
      super(null, null, false, false);
    }
  }

  private static final class Task {
    final Semaphore permit = new Semaphore(0);
    long wakeTimeMs;
  }

  private final Random random;
  private final List<Task> tasks = new ArrayList<>();
  private final Semaphore idlePermit = new Semaphore(0);
  private Task current;
  private long nowMs = 1;
  private long endTimeMs;
  private Throwable failure;

  Scheduler(Random random) {
    this.random = random;
  }

  long getTimeMs() {
    return nowMs;
  }

  void startTask(Body body) {
    Task task = new Task();
    task.wakeTimeMs = nowMs + random.nextInt(5);
    tasks.add(task);
    Thread.startVirtualThread(
        () -> {
          task.permit.acquireUninterruptibly();
          try {
            checkRunning();
            body.run();
          } catch (Cancellation _) {
            // The simulation has ended.
          } catch (IOException | RuntimeException | AssertionError e) {
            failure = e;
          }
          tasks.remove(task);
          resumeNext();
        });
  }

  /** Lets other tasks run for {@code durationMs}. */
  void sleep(long durationMs) {
    Task task = current;
    task.wakeTimeMs = nowMs + durationMs;
    resumeNext();
    task.permit.acquireUninterruptibly();
    checkRunning();
  }

  private void checkRunning() {
    if (failure != null || nowMs > endTimeMs) {
      throw new Cancellation();
    }
  }

  private void resumeNext() {
    if (tasks.isEmpty()) {
      idlePermit.release();
      return;
    }
    current = tasks.stream().min(Comparator.comparingLong(task -> task.wakeTimeMs)).orElseThrow();
    nowMs = Math.max(nowMs, current.wakeTimeMs);
    current.permit.release();
  }

  /** Returns the first failure of a task, or null. */
  Throwable runUntil(long timeMs) {
    endTimeMs = timeMs;
    resumeNext();
    idlePermit.acquireUninterruptibly();
    return failure;
  }
}
