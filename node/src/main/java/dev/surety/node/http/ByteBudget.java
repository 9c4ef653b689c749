package dev.surety.node.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that all connections hold together. Thread-safe. */
final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A reservation above the limit succeeds if it is the only one, so that it cannot starve. */
  boolean tryReserve(long byteCount) {
    if (!canAdd(usedBytes.getAndAdd(byteCount), byteCount)) {
      release(byteCount);
      return false;
    }
    return true;
  }

  boolean hasCapacity(long byteCount) {
    return canAdd(usedBytes.get(), byteCount);
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  private boolean canAdd(long previousBytes, long byteCount) {
    return previousBytes == 0 || previousBytes + byteCount <= limitBytes;
  }
}
