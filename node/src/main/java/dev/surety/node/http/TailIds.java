package dev.surety.node.http;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.StreamRecord;

/**
 * The ids of a live tail's events. A recovery uses offsets again, so the id of a record that was
 * written after one also has its commit time. Any other record's id is its offset.
 */
final class TailIds {
  /** A parsed Last-Event-ID. {@code timeSuffix} is empty for a plain offset. */
  record LastId(long offset, String timeSuffix) {}

  private static final String HEADER = "last-event-id";
  private static final char SEPARATOR = '@';

  /** Zero without a recovery. One by a release without these ids does not count. */
  private final int firstRecoveryCount;

  TailIds(ClusterMetadata metadata) {
    firstRecoveryCount =
        metadata.getRecoveriesCount() == 0 ? 0 : metadata.getRecoveries(0).getRecoveryCount();
  }

  static LastId parseId(String text) {
    int index = text.indexOf(SEPARATOR);
    if (index < 0) {
      return new LastId(Exchange.parseLong(HEADER, text, -1, EventRoutes.MAX_OFFSET), "");
    }
    long offset = Exchange.parseLong(HEADER, text.substring(0, index), 0, EventRoutes.MAX_OFFSET);
    long timeMs = Exchange.parseLong(HEADER, text.substring(index + 1), 0, Long.MAX_VALUE);
    return new LastId(offset, formatSuffix(timeMs));
  }

  String formatId(long offset, StreamRecord record) {
    return offset + (followsRecovery(record) ? formatSuffix(record.getTimeMs()) : "");
  }

  /** Whether {@link #requireRecord} needs the record of {@code id}, and not only the end offset. */
  boolean needsRecord(LastId id) {
    return id.offset() >= 0 && (firstRecoveryCount > 0 || !id.timeSuffix().isEmpty());
  }

  /**
   * Throws a 409 unless the stream has the record of {@code id}, with which {@code page} starts.
   */
  void requireRecord(LastId id, ReadResponse page) {
    if (id.offset() >= page.getEndOffset()) {
      throw new ApiException(
          409,
          "%s: expected an offset below %d, actual %d. The stream may have been restored from a backup"
              .formatted(HEADER, page.getEndOffset(), id.offset()));
    }
    if (!needsRecord(id)) {
      return;
    }
    StreamRecord record = page.getRecords(0);
    if (id.timeSuffix().isEmpty()
        ? followsRecovery(record)
        : !id.timeSuffix().equals(formatSuffix(record.getTimeMs()))) {
      throw new ApiException(
          409,
          "%s: expected %s, actual %d%s. A restore or forced recovery may have given this offset to another record"
              .formatted(HEADER, formatId(id.offset(), record), id.offset(), id.timeSuffix()));
    }
  }

  /** A record that derives from an earlier event has that event's recovery count, and a mark. */
  private boolean followsRecovery(StreamRecord record) {
    return firstRecoveryCount > 0
        && (record.getRecoveryCount() >= firstRecoveryCount
            || record.hasForgottenTime()
            || record.hasEmitOrigin());
  }

  private static String formatSuffix(long timeMs) {
    return SEPARATOR + Long.toString(timeMs);
  }
}
