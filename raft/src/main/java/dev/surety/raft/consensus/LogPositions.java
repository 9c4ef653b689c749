package dev.surety.raft.consensus;

import dev.surety.raft.proto.LogPosition;
import java.util.Comparator;

/** Creates and compares the positions of log entries. */
public final class LogPositions {
  /** Raft's order of logs, by their last entries. */
  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private LogPositions() {}

  public static LogPosition of(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static boolean isOlder(LogPosition position, LogPosition other) {
    return ORDER.compare(position, other) < 0;
  }

  public static LogPosition selectNewer(LogPosition first, LogPosition second) {
    return isOlder(first, second) ? second : first;
  }
}
