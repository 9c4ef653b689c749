package dev.surety.node.storage;

import dev.surety.raft.SnapshotPolicy;

/** The limits that follow from the size of the file system of the data directory. */
public record DiskLimits(long totalBytes) {
  /** Returns the free space below which the disk counts as full. */
  public long getMinFreeBytes() {
    return Math.min(512L << 20, totalBytes / 4);
  }

  long getReserveBytes() {
    return Math.min(128L << 20, totalBytes / 8);
  }

  /** Returns the free space that is maintained from the reserve. */
  long getWorkingBytes() {
    return getReserveBytes() / 8 * 3;
  }

  /** Returns the size of one memtable, whose flush fits in the working space. */
  long getMemtableBytes() {
    return getReserveBytes() / 4;
  }

  /** Returns the size of all memtables, which are flushed after appends have stopped. */
  long limitMemtables(long totalMemtableBytes) {
    return Math.min(totalMemtableBytes, totalBytes / 16);
  }

  /** Returns {@code policy} with a log that takes at most an eighth of the disk. */
  public SnapshotPolicy limitLog(SnapshotPolicy policy) {
    long divisor = Math.max(1, Math.ceilDiv(8 * policy.retainedLogBytes(), totalBytes));
    return new SnapshotPolicy(
        policy.logBytes() / divisor,
        policy.delay(),
        policy.maxAge(),
        policy.retainedLogBytes() / divisor,
        policy.installBytesPerSecond());
  }
}
