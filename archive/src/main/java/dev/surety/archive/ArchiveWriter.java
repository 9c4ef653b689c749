package dev.surety.archive;

import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the log of one run on its own thread, one object at a time. Uploads start 100 ms apart on
 * request, at once while a full object is queued, and otherwise each second if there is anything
 * new. Methods are thread-safe and do not wait for the store.
 */
public final class ArchiveWriter implements AutoCloseable {
  /** A single larger entry gets an object of its own. */
  static final int MAX_OBJECT_BYTES = 8 << 20;

  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration STOP_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** Is called on the writer's thread, without a lock, and must not block or throw. */
  public interface Listener {
    void onUpload(Upload upload);

    /** An attempt has failed. The writer repeats it until it is closed. */
    void onRetry(Exception cause);

    /** The run is fenced, and the writer has stopped permanently. */
    void onFenced(ArchiveException cause);
  }

  private final ArchiveContext context;
  private final Run run;
  private final Listener listener;
  private final Thread thread;

  /** Also the lock. */
  private final UploadQueue queue;

  private volatile @Nullable PendingUpload currentUpload;
  private volatile boolean isStopped;
  private volatile boolean isStopRequested;
  private long nextStopCheckNanos = System.nanoTime();
  private @Nullable Thread stopCheck;

  ArchiveWriter(ArchiveContext context, History history, Run run, Listener listener) {
    this.context = context;
    this.run = run;
    this.listener = listener;
    this.queue = new UploadQueue(history.getCutsMap(), MAX_OBJECT_BYTES, MAX_QUEUED_BYTES);
    this.thread = Thread.ofPlatform().name("archive-writer").daemon().unstarted(this::runUploads);
  }

  void startThread() {
    thread.start();
  }

  /**
   * Queues committed entries of {@code group}. The batch may overlap others or leave a gap, but the
   * archived index advances only over consecutive batches that reach back to it.
   *
   * @return false if nothing was queued, because 64 MiB are waiting or the writer has stopped.
   *     Offer the batch again after the next upload
   */
  public boolean offerBatch(int group, Batch batch) {
    synchronized (queue) {
      long intervalNanos = queue.getIntervalNanos();
      boolean isQueued = !isStopped && queue.offerBatch(group, batch);
      if (queue.getIntervalNanos() < intervalNanos) {
        queue.notifyAll();
      }
      return isQueued;
    }
  }

  /**
   * States that this history can restore {@code group} up to {@code index}, which must come from
   * {@link Archive#readCuts} or {@link Archive#uploadBase}. The next upload records and reports it.
   * A base counts only from then on, because only an upload can notice a fence.
   */
  public void markArchived(int group, long index) {
    synchronized (queue) {
      queue.markArchived(group, index);
      queue.notifyAll();
    }
  }

  /** Asks for an upload that starts after this call, even if it has no entries. */
  public void requestUpload() {
    synchronized (queue) {
      if (queue.getIntervalNanos() > UploadQueue.REQUESTED_INTERVAL_NANOS) {
        queue.notifyAll();
      }
      queue.requestUpload();
    }
  }

  /** Returns for how long the current upload has been attempted, or 0 if there is none. */
  public long getUploadAgeNanos() {
    PendingUpload upload = currentUpload;
    return upload == null ? 0 : Math.max(1, System.nanoTime() - upload.startNanos());
  }

  public long getQueuedBytes() {
    synchronized (queue) {
      return queue.getQueuedBytes();
    }
  }

  private void runUploads() {
    try {
      long lastStartNanos = System.nanoTime() - UploadQueue.IDLE_INTERVAL_NANOS;
      while (!isStopped) {
        PendingUpload pending = awaitUpload(lastStartNanos);
        lastStartNanos = pending.startNanos();
        currentUpload = pending;
        Upload upload = sendWithRetries(pending);
        if (upload != null) {
          listener.onUpload(upload);
        }
        currentUpload = null;
      }
    } catch (InterruptedException _) {
      // The writer is closed.
    } finally {
      isStopped = true;
    }
  }

  private PendingUpload awaitUpload(long lastStartNanos) throws InterruptedException {
    synchronized (queue) {
      while (true) {
        long nowNanos = System.nanoTime();
        long delayNanos = queue.getIntervalNanos() - (nowNanos - lastStartNanos);
        if (delayNanos <= 0) {
          return PendingUpload.takeUpload(context, run, queue, nowNanos);
        }
        TimeUnit.NANOSECONDS.timedWait(queue, delayNanos);
      }
    }
  }

  /** Returns null if the writer has stopped. */
  private @Nullable Upload sendWithRetries(PendingUpload pending) throws InterruptedException {
    long delayMs = MIN_RETRY_DELAY.toMillis();
    while (!isStopped) {
      try {
        checkStopRequest();
        return pending.sendObject();
      } catch (IOException | RuntimeException e) {
        if (isStopped) {
          break;
        }
        if (e instanceof ArchiveException cause
            && cause.getReason() == ArchiveException.Reason.FENCED) {
          isStopped = true;
          listener.onFenced(cause);
          break;
        }
        listener.onRetry(e);
      }
      Thread.sleep(delayMs);
      delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY.toMillis());
    }
    return null;
  }

  /** Lets a fence catch up. It polls once a second on another thread, so that no upload waits. */
  private void checkStopRequest() throws ArchiveException {
    String key = Keys.getStopRequestKey(run.getHistoryNumber(), run.getNumber());
    if (isStopRequested) {
      throw ArchiveException.createFenced(key);
    }
    if (System.nanoTime() - nextStopCheckNanos >= 0
        && (stopCheck == null || !stopCheck.isAlive())) {
      nextStopCheckNanos = System.nanoTime() + STOP_CHECK_INTERVAL.toNanos();
      stopCheck = Thread.startVirtualThread(() -> readStopRequest(key));
    }
  }

  private void readStopRequest(String key) {
    try {
      isStopRequested = context.findObject(key) != null;
    } catch (IOException _) {
      // The next check repeats it, and the uploads report a failing store.
    }
  }

  /** Discards what is queued. An upload in flight may still be stored. */
  @Override
  public void close() {
    isStopped = true;
    if (Thread.currentThread() == thread) {
      return;
    }
    thread.interrupt();
    try {
      thread.join(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
