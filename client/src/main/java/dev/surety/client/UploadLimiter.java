package dev.surety.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;

/**
 * Limits the large requests in flight. They may share a slow link, on which all of them would time
 * out together. Each partition can have one beyond the limit, so a failing partition delays no
 * other.
 */
final class UploadLimiter {
  private static final int MAX_UPLOAD_BYTES = 2 << 20;
  private static final long PARTITION_POLL_MS = 50;

  /** One attempt's share of the limit. */
  final class Permit {
    /** From the start of the wait to the last success in its partition during that wait, or 0. */
    long progressNs;

    private final IntSupplier findPartition;
    private final int byteCount;
    private int partition = NodeDirectory.UNKNOWN_PARTITION;

    private Permit(IntSupplier findPartition, int byteCount) {
      this.findPartition = findPartition;
      this.byteCount = byteCount;
    }

    void release(boolean hasSucceeded) {
      lock.lock();
      try {
        inFlight.remove(this);
        totalBytes -= byteCount;
        if (hasSucceeded) {
          successNsByPartition.put(getPartition(), System.nanoTime());
        }
        released.signalAll();
      } finally {
        lock.unlock();
      }
    }

    /** The partition can become known while the attempt waits or runs. */
    private int getPartition() {
      if (partition == NodeDirectory.UNKNOWN_PARTITION) {
        partition = findPartition.getAsInt();
      }
      return partition;
    }
  }

  private final Lock lock = new ReentrantLock(true);
  private final Condition released = lock.newCondition();
  private final List<Permit> inFlight = new ArrayList<>();
  private final Map<Integer, Long> successNsByPartition = new HashMap<>();
  private long totalBytes;

  /** Runs {@code onUnknownPartition} whenever it has to wait without knowing its partition. */
  Permit acquirePermit(IntSupplier findPartition, Runnable onUnknownPartition, int byteCount)
      throws InterruptedException {
    var permit = new Permit(findPartition, byteCount);
    lock.lock();
    try {
      long startNs = System.nanoTime();
      while (totalBytes + byteCount > MAX_UPLOAD_BYTES && hasUpload(permit.getPartition())) {
        if (permit.partition == NodeDirectory.UNKNOWN_PARTITION) {
          onUnknownPartition.run();
          var unused = released.await(PARTITION_POLL_MS, MILLISECONDS);
        } else {
          released.await();
        }
      }
      inFlight.add(permit);
      totalBytes += byteCount;
      long successNs = successNsByPartition.getOrDefault(permit.getPartition(), startNs);
      permit.progressNs = Math.max(0, successNs - startNs);
      return permit;
    } finally {
      lock.unlock();
    }
  }

  /** An upload may have learnt its partition since {@code partition} was found unknown. */
  private boolean hasUpload(int partition) {
    return inFlight.stream()
        .anyMatch(upload -> upload.partition == partition || upload.getPartition() == partition);
  }
}
