package dev.surety.raft.replica;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the large appends that all of a node's followers have received and not yet written. A
 * group's window admits one entry of any size, so it would multiply with the groups. Thread-safe.
 */
public final class ReceiveBudget {
  /** Smaller appends are bounded by their windows, and skip the shared counter. */
  static final int MIN_COUNTED_BYTES = 64 << 10;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ReceiveBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** What one replica holds. After {@link #close}, it reserves and releases nothing. */
  final class Share {
    private long heldBytes;
    private boolean isClosed;

    /** An unused budget admits any {@code byteCount}. */
    synchronized boolean tryReserve(long byteCount) {
      long previousBytes = usedBytes.getAndAdd(byteCount);
      if (isClosed || (previousBytes > 0 && previousBytes + byteCount > maxBytes)) {
        usedBytes.addAndGet(-byteCount);
        return false;
      }
      heldBytes += byteCount;
      return true;
    }

    synchronized void release(long byteCount) {
      if (!isClosed) {
        heldBytes -= byteCount;
        usedBytes.addAndGet(-byteCount);
      }
    }

    synchronized void close() {
      release(heldBytes);
      isClosed = true;
    }
  }
}
