package dev.surety.harness.provider;

import org.jspecify.annotations.Nullable;

/** How a mock treats the sends of one stream, whose name selects the fault and its end. */
public enum StreamFault {
  NO_REPLY,
  STATUS_429,
  STATUS_503,
  /** Applied by the instant mock, which replies after 8 s. */
  SLOW_REPLY,
  /** Applied by the instant mock, with a reply of 4 MB. */
  LARGE_REPLY;

  private static final char SEPARATOR = '~';

  /** Returns the name of a stream that has this fault until the epoch time {@code endMs}. */
  public String createStreamName(String prefix, long endMs) {
    return prefix + SEPARATOR + name() + SEPARATOR + endMs;
  }

  /** Returns the fault that {@code stream} has now, or null. */
  static @Nullable StreamFault findFault(String stream) {
    int endIndex = stream.lastIndexOf(SEPARATOR);
    if (endIndex < 0) {
      return null;
    }
    for (StreamFault fault : values()) {
      if (stream.substring(0, endIndex).endsWith(SEPARATOR + fault.name())) {
        return System.currentTimeMillis() < Long.parseLong(stream.substring(endIndex + 1))
            ? fault
            : null;
      }
    }
    return null;
  }
}
