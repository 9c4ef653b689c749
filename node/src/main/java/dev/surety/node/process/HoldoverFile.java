package dev.surety.node.process;

import dev.surety.core.time.ClusterClock;
import dev.surety.protocol.ClockReading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the last confirmed time over a restart, as its offset from the kernel's monotonic clock.
 * So a wall clock that is wrong at the restart is outvoted even while another node is down. The
 * file counts only under the kernel that wrote it, and therefore needs no sync.
 */
public final class HoldoverFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HoldoverFile.class);
  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final long MAX_STORED_ERROR_MS = 100;

  private final Path file;
  private final ClusterClock clock;
  private final String prefix;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("holdover").daemon().factory());
  private long storedOffsetMs;

  /** Must be called before {@code clock} takes its first reading. */
  public HoldoverFile(Path file, ClusterClock clock) {
    this.file = file;
    this.clock = clock;
    UUID kernelId = ProcessTable.readKernelBootId(Path.of("/proc"));
    prefix = (kernelId == null ? UUID.randomUUID() : kernelId) + " ";
    loadOffset();
    timer.scheduleWithFixedDelay(
        this::storeOffset, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.close();
    storeOffset();
  }

  private void loadOffset() {
    try {
      String text = Files.exists(file) ? Files.readString(file) : "";
      if (text.startsWith(prefix)) {
        storedOffsetMs = Long.parseLong(text.substring(prefix.length()));
        clock.continueHoldover(readKernelMs() + storedOffsetMs);
      }
    } catch (IOException | NumberFormatException e) {
      LOG.warn("Ignoring the last confirmed time in {}: {}", file, e.toString());
    }
  }

  private void storeOffset() {
    ClockReading reading = clock.readLocalClocks();
    long offsetMs = reading.getHoldoverMs() - readKernelMs();
    if (!reading.hasHoldoverMs()
        || reading.getHoldoverProvisional()
        || Math.abs(offsetMs - storedOffsetMs) <= MAX_STORED_ERROR_MS) {
      return;
    }
    try {
      Path temporaryFile =
          Files.writeString(file.resolveSibling(file.getFileName() + ".tmp"), prefix + offsetMs);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      storedOffsetMs = offsetMs;
    } catch (IOException e) {
      LOG.debug("Cannot store the confirmed time in {}", file, e);
    }
  }

  private static long readKernelMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
