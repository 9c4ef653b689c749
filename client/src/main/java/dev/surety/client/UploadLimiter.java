package dev.surety.client;

import java.util.concurrent.Semaphore;

/**
 * Queues the repeats of large requests that have timed out. They may share a slow link, on which
 * all of them would time out again. First attempts do not wait, so a failing partition delays no
 * other.
 */
final class UploadLimiter {
  private static final int MAX_UPLOAD_BYTES = 1 << 20;

  private final Semaphore permits = new Semaphore(MAX_UPLOAD_BYTES, true);
  private volatile long successNs = System.nanoTime();

  /** Returns the nanoseconds from the start of the wait to the last success during it, or 0. */
  long acquirePermits(Request request) throws InterruptedException {
    long startNs = System.nanoTime();
    permits.acquire(countPermits(request));
    return Math.max(0, successNs - startNs);
  }

  void releasePermits(Request request, boolean hasSucceeded) {
    if (hasSucceeded) {
      successNs = System.nanoTime();
    }
    permits.release(countPermits(request));
  }

  private static int countPermits(Request request) {
    return Math.min(request.body().bytes.length, MAX_UPLOAD_BYTES);
  }
}
