package dev.surety.worker;

import dev.surety.worker.host.OutputMeter;

/**
 * Bounds the heap of large state changes and outputs, from their creation until a socket has them.
 * An event's output is unknown when it starts, and blocking it could deadlock a processor's locks.
 * So above one limit no delivery starts, and above twice that a growing event is discarded, unless
 * it holds the excess itself. Thread-safe.
 */
final class OutputMemory {
  /** Smaller amounts are not counted, so ordinary events take no lock and are never discarded. */
  static final int MIN_COUNTED_BYTES = 256 << 10;

  private final long maxStartBytes;
  private volatile long totalBytes;
  private volatile long unsentBytes;

  OutputMemory(long maxHeapBytes) {
    maxStartBytes = maxHeapBytes / 8;
  }

  /** Takes a negative {@code byteCount} for results that are written or dropped. */
  synchronized void addUnsentBytes(long byteCount) {
    unsentBytes += byteCount;
    totalBytes += byteCount;
  }

  /** The running deliveries of one processor. */
  final class Share {
    private volatile long shareBytes;

    /** A processor that holds nothing is not stopped by the running events of others. */
    boolean canStartTask() {
      return totalBytes < maxStartBytes || (shareBytes == 0 && unsentBytes < maxStartBytes);
    }

    /** What one running delivery holds. */
    final class Reservation implements OutputMeter {
      private long uncountedBytes;
      private volatile long countedBytes;
      private volatile boolean isClosed;

      @Override
      public boolean tryAddBytes(long byteCount) {
        uncountedBytes += byteCount;
        if (uncountedBytes < MIN_COUNTED_BYTES) {
          return true;
        }
        synchronized (OutputMemory.this) {
          if (isClosed || totalBytes - countedBytes > 2 * maxStartBytes) {
            close(); // At once, or every other event would be discarded too.
            return false;
          }
          addCountedBytes(uncountedBytes);
          if (isClosed) {
            close();
          }
        }
        uncountedBytes = 0;
        return true;
      }

      /** Any thread may call this, because an event that has timed out can still run. */
      void close() {
        isClosed = true;
        if (countedBytes != 0) {
          synchronized (OutputMemory.this) {
            addCountedBytes(-countedBytes);
          }
        }
      }

      @SuppressWarnings("NonAtomicVolatileUpdate") // The monitor of OutputMemory is held.
      private void addCountedBytes(long byteCount) {
        countedBytes += byteCount;
        shareBytes += byteCount;
        totalBytes += byteCount;
      }
    }
  }
}
