package dev.surety.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the large requests in flight. They may share a slow link, on which all of them would time
 * out together. Each partition can have one beyond the limit, so a failing partition delays no
 * other.
 */
final class UploadLimiter {
  private static final int MAX_UPLOAD_BYTES = 2 << 20;

  private static final class PartitionUploads {
    int count;
    long successNs = System.nanoTime();
  }

  /** One attempt's share of the limit. */
  final class Permit {
    /** From the start of the wait to the last success in its partition during that wait, or 0. */
    final long progressNs;

    private final PartitionUploads uploads;
    private final int byteCount;

    private Permit(PartitionUploads uploads, int byteCount, long progressNs) {
      this.uploads = uploads;
      this.byteCount = byteCount;
      this.progressNs = progressNs;
    }

    void release(boolean hasSucceeded) {
      lock.lock();
      try {
        uploads.count--;
        totalBytes -= byteCount;
        if (hasSucceeded) {
          uploads.successNs = System.nanoTime();
        }
        released.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  private final Lock lock = new ReentrantLock(true);
  private final Condition released = lock.newCondition();
  private final Map<Integer, PartitionUploads> uploadsByPartition = new HashMap<>();
  private long totalBytes;

  Permit acquirePermit(int partition, int byteCount) throws InterruptedException {
    lock.lock();
    try {
      var uploads = uploadsByPartition.computeIfAbsent(partition, key -> new PartitionUploads());
      long startNs = System.nanoTime();
      while (uploads.count > 0 && totalBytes + byteCount > MAX_UPLOAD_BYTES) {
        released.await();
      }
      uploads.count++;
      totalBytes += byteCount;
      return new Permit(uploads, byteCount, Math.max(0, uploads.successNs - startNs));
    } finally {
      lock.unlock();
    }
  }
}
