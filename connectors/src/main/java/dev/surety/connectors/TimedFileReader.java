package dev.surety.connectors;

import dev.surety.sdk.connector.InvalidSettingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Reads files on other threads, so that a file system that hangs does not stop an event loop. A
 * file counts as unreadable for as long as a read of it is overdue. Thread-safe.
 */
final class TimedFileReader {
  /** Bounds the threads that hang. With this many, every file counts as unreadable. */
  static final int MAX_OVERDUE_COUNT = 64;

  /** With this many, every file of a directory counts as unreadable, so others remain readable. */
  static final int MAX_OVERDUE_COUNT_PER_DIRECTORY = 8;

  /** Time is counted in polls, so that a pause of the process does not end a wait. */
  private static final int POLL_COUNT = 100;

  /** Applies while a read is overdue, because its file system probably has further secrets. */
  private static final int SHORT_POLL_COUNT = 10;

  private final Executor threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("secret-reader-", 1).daemon().factory());
  private final Set<Path> overdueFiles = ConcurrentHashMap.newKeySet();
  private final long pollIntervalNs;

  TimedFileReader(Duration timeout) {
    pollIntervalNs = timeout.toNanos() / POLL_COUNT;
  }

  /** Returns the result of {@code read}. Throws as it does, or {@link InvalidSettingException}. */
  String readFile(String name, Path file, Supplier<String> read) {
    if (overdueFiles.contains(file)
        || overdueFiles.size() >= MAX_OVERDUE_COUNT
        || countOverdueSiblings(file) >= MAX_OVERDUE_COUNT_PER_DIRECTORY) {
      throw createTimeoutError(name, file);
    }
    CompletableFuture<String> content = CompletableFuture.supplyAsync(read, threads);
    int pollCount = overdueFiles.isEmpty() ? POLL_COUNT : SHORT_POLL_COUNT;
    for (int count = 0; count < pollCount; count++) {
      try {
        return content.get(pollIntervalNs, TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        // The next poll continues the wait.
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    overdueFiles.add(file);
    content.whenComplete((text, error) -> overdueFiles.remove(file));
    throw createTimeoutError(name, file);
  }

  private long countOverdueSiblings(Path file) {
    return overdueFiles.stream()
        .filter(other -> Objects.equals(other.getParent(), file.getParent()))
        .count();
  }

  private static InvalidSettingException createTimeoutError(String name, Path file) {
    return new InvalidSettingException(
        name + ": cannot read " + file + ", because a file system does not respond");
  }
}
