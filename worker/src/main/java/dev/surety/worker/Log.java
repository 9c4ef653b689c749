package dev.surety.worker;

/** Writes the worker's log to standard error. A logging framework would slow every start. */
final class Log {
  private static final LogWriter WRITER = new LogWriter(System.err);

  private Log() {}

  static void logInfo(String message) {
    WRITER.queueEntry("INFO ", message);
  }

  static void logWarning(String message) {
    WRITER.queueEntry("WARN ", message);
  }

  /** Waits briefly for the queued entries. Call it before the process exits. */
  static void flushEntries() {
    WRITER.flushEntries();
  }

  /** Like {@link #flushEntries}, and {@code reason} is the last line. Needs no free heap. */
  static void flushWithExitReason(String reason) {
    WRITER.flushWithExitReason(reason);
  }
}
