package dev.surety.node.archive;

import dev.surety.archive.ArchiveException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking work that a thread polls for, and that is repeated after a failure. Not thread-safe. */
final class BackgroundTask<T> {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundTask.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final ExecutorService executor;
  private final String description;
  private @Nullable Future<T> running;
  private @Nullable Throwable failure;
  private long earliestStartNs = System.nanoTime();

  /**
   * @param description completes "Cannot"
   */
  BackgroundTask(ExecutorService executor, String description) {
    this.executor = executor;
    this.description = description;
  }

  static ExecutorService createExecutor() {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform().name("archive-task-", 1).daemon().factory());
  }

  /** Starts {@code work} unless it is running. Returns its result once, and null until then. */
  @Nullable T pollResult(Callable<T> work) {
    Future<T> finished = running;
    if (finished == null && System.nanoTime() - earliestStartNs >= 0) {
      running = executor.submit(work);
    }
    if (finished == null || !finished.isDone()) {
      return null;
    }
    running = null;
    if (finished.state() == Future.State.SUCCESS) {
      failure = null;
      return finished.resultNow();
    }
    String previousError = getError();
    failure = finished.exceptionNow();
    earliestStartNs = System.nanoTime() + RETRY_DELAY_NS;
    if (!getError().equals(previousError)) {
      LOG.warn("{}", getError());
    }
    return null;
  }

  boolean isRunning() {
    return running != null;
  }

  /** Returns why the last attempt failed, or null if it succeeded. */
  @Nullable Throwable getFailure() {
    return failure;
  }

  /** Describes {@link #getFailure}, or returns an empty string. */
  String getError() {
    if (failure == null) {
      return "";
    }
    return "Cannot %s: %s"
        .formatted(
            description, failure instanceof ArchiveException ? failure.getMessage() : failure);
  }

  void cancelWork() {
    if (running != null) {
      running.cancel(true);
      running = null;
    }
  }
}
