package dev.surety.worker;

import dev.surety.protocol.TerminalText;
import java.io.PrintStream;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes log entries on its own thread, so that a full pipe blocks no other. Thread-safe. */
final class LogWriter {
  static final int MAX_QUEUED_COUNT = 1000;

  private static final long FLUSH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final BlockingQueue<String> entries = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);
  private final AtomicInteger droppedCount = new AtomicInteger();
  private final PrintStream output;
  private final Thread thread;

  /** The first use of a literal allocates it, so the constructor does that. */
  private final String exitPrefix;

  private volatile @Nullable String exitReason;

  LogWriter(PrintStream output) {
    this.output = output;
    exitPrefix = "surety worker: ";
    thread = Thread.ofPlatform().name("surety-log").daemon().unstarted(this::runWriter);
    thread.start();
  }

  /** Never blocks. The further lines of {@code message} are indented, so none starts an entry. */
  void queueEntry(String level, String message) {
    if (!entries.offer(formatEntry(level, message))) {
      droppedCount.incrementAndGet();
    }
    LockSupport.unpark(thread);
  }

  void flushWithExitReason(String reason) {
    exitReason = reason;
    LockSupport.unpark(thread);
    flushEntries();
  }

  /** Spins, because a virtual thread needs heap to park. */
  void flushEntries() {
    long deadlineNs = System.nanoTime() + FLUSH_TIMEOUT_NS;
    while ((exitReason != null || !entries.isEmpty()) && System.nanoTime() - deadlineNs < 0) {
      Thread.onSpinWait();
    }
  }

  private static String formatEntry(String level, String message) {
    return message
        .lines()
        .map(line -> TerminalText.neutralizeText(line.replace("\t", "  ")))
        .collect(Collectors.joining("\n  ", Instant.now() + " " + level + " worker - ", ""));
  }

  private void runWriter() {
    while (true) {
      try {
        writeEntries();
      } catch (OutOfMemoryError e) {
        // A processor has exhausted the heap. The next entry repeats the attempt.
      }
      LockSupport.park();
    }
  }

  private void writeEntries() {
    for (String entry = entries.peek(); entry != null; entry = entries.peek()) {
      output.println(entry);
      entries.remove();
    }
    int count = droppedCount.getAndSet(0);
    if (count > 0) {
      output.println(formatEntry("WARN ", count + " entries were dropped: the log was not read"));
    }
    String reason = exitReason;
    if (reason != null) {
      output.print(exitPrefix);
      output.println(reason);
      exitReason = null;
    }
  }
}
