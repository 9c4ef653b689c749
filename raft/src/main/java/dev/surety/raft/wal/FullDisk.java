package dev.surety.raft.wal;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a write wait for space on a full disk, or for a free descriptor, instead of failing. */
public final class FullDisk {
  /** A write that can be repeated from its start, including its sync. */
  public interface Write {
    void run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** The texts of ENOSPC and EDQUOT, since neither the JDK nor RocksDB reports an errno. */
  private static final Pattern MESSAGE = Pattern.compile("No space left on device|uota exceeded");

  /** The text of EMFILE and ENFILE. */
  private static final String NO_DESCRIPTOR_MESSAGE = "Too many open files";

  private FullDisk() {}

  public static boolean isCauseOf(Throwable failure) {
    return MESSAGE.matcher(String.valueOf(failure.getMessage())).find() || lacksDescriptor(failure);
  }

  public static boolean lacksDescriptor(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains(NO_DESCRIPTOR_MESSAGE);
  }

  /** Blocks until {@code write} has succeeded, or has failed for another reason. */
  public static void retryWrite(Write write) throws IOException {
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        write.run();
        return;
      } catch (IOException e) {
        if (!isCauseOf(e) || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        awaitRetry(e, isFirst);
      }
    }
  }

  /** Returns false instead of waiting. */
  public static boolean tryWrite(Write write) throws IOException {
    try {
      write.run();
      return true;
    } catch (IOException e) {
      if (isCauseOf(e)) {
        return false;
      }
      throw e;
    }
  }

  /** Pauses after {@code failure}, and logs the first failure of a write. */
  public static void awaitRetry(Throwable failure, boolean isFirst) {
    if (isFirst) {
      LOG.warn(
          "A write waits for {}: {}",
          lacksDescriptor(failure) ? "a descriptor" : "disk space",
          failure.getMessage());
    }
    LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
  }
}
