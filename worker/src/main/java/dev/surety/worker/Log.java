package dev.surety.worker;

import java.time.Instant;

/** Writes the worker's log to standard error. A logging framework would slow every start. */
final class Log {
  private Log() {}

  static void logInfo(String message) {
    System.err.println(Instant.now() + " INFO  worker - " + message);
  }

  static void logWarning(String message) {
    System.err.println(Instant.now() + " WARN  worker - " + message);
  }
}
