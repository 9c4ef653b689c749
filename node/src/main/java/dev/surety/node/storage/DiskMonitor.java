package dev.surety.node.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the free space, and keeps a reserve file that it shrinks when the space runs out. So the
 * node can still commit outcomes, vote and start after another program has filled the disk.
 */
public final class DiskMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long CHECK_INTERVAL_MS = 50;

  /** The reserve grows by this much at each check, so that a commit never waits long behind it. */
  private static final int STEP_BYTES = 2 << 20;

  private static final int BLOCK_BYTES = 256 << 10;

  /** A program that is filling the disk should fail first, or it would take the reserve too. */
  private static final int SHORTAGE_CHECK_COUNT = 100;

  /** A check that finds almost no space counts this many times. */
  private static final int EXHAUSTION_WEIGHT = 20;

  private final Path reserveFile;
  private final FileStore fileSystem;
  private final DiskLimits limits;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-monitor").daemon().factory());
  private volatile LongSupplier compactionBytes = () -> 0;
  private volatile long freeBytes;
  private volatile long spareBytes;
  private volatile boolean full;
  private int shortageCount = SHORTAGE_CHECK_COUNT;

  /** Has made working space, if there is a reserve, when it returns. */
  public DiskMonitor(Path dataDirectory) throws IOException {
    reserveFile = dataDirectory.resolve("reserve");
    fileSystem = Files.getFileStore(dataDirectory);
    limits = new DiskLimits(fileSystem.getTotalSpace());
    checkDisk();
    thread.scheduleWithFixedDelay(
        this::checkDisk, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Sets the space that must stay free beyond the minimum, so that any compaction fits. */
  public void setCompactionBytes(LongSupplier supplier) {
    compactionBytes = supplier;
  }

  public DiskLimits getLimits() {
    return limits;
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns how much the node can store before its disk counts as full. */
  public long getSpareBytes() {
    return spareBytes;
  }

  /** Whether the remaining space is needed for the work that was already acknowledged. */
  public boolean isFull() {
    return full;
  }

  @Override
  public void close() {
    thread.close();
  }

  private void checkDisk() {
    try {
      long usableBytes = fileSystem.getUsableSpace();
      long reservedBytes = reserveFile.toFile().length();
      freeBytes = usableBytes;
      updateFullFlag(usableBytes + reservedBytes - limits.getReserveBytes());
      if (usableBytes < limits.getWorkingBytes()) {
        shortageCount += usableBytes < STEP_BYTES ? EXHAUSTION_WEIGHT : 1;
        if (shortageCount < SHORTAGE_CHECK_COUNT) {
          return;
        }
      }
      shortageCount = 0;
      long targetBytes =
          Math.clamp(
              usableBytes + reservedBytes - limits.getWorkingBytes(), 0, limits.getReserveBytes());
      if (targetBytes < reservedBytes || targetBytes >= reservedBytes + BLOCK_BYTES) {
        resizeReserve(Math.min(targetBytes, reservedBytes + STEP_BYTES));
      }
    } catch (IOException e) {
      LOG.debug("Cannot resize {}", reserveFile, e);
    }
  }

  private void updateFullFlag(long availableBytes) {
    long minBytes = limits.getMinFreeBytes() + compactionBytes.getAsLong();
    spareBytes = availableBytes - minBytes;
    boolean nowFull = availableBytes < (full ? minBytes + minBytes / 8 : minBytes);
    if (nowFull != full) {
      full = nowFull;
      (nowFull ? LOG.atWarn() : LOG.atInfo())
          .addKeyValue("free_bytes", freeBytes)
          .addKeyValue("min_free_bytes", minBytes)
          .log(nowFull ? "The disk is full" : "The disk has space again");
    }
  }

  /** Writes random bytes, because a compressing file system would allocate nothing for zeros. */
  private void resizeReserve(long byteCount) throws IOException {
    try (var file = new RandomAccessFile(reserveFile.toFile(), "rw")) {
      file.setLength(Math.min(byteCount, file.length()));
      file.seek(file.length());
      byte[] block = new byte[BLOCK_BYTES];
      while (file.length() + block.length <= byteCount) {
        new SplittableRandom().nextBytes(block);
        file.write(block);
      }
    }
  }
}
