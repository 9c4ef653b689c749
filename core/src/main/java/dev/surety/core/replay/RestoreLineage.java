package dev.surety.core.replay;

import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.Map;

/** Derives from their causes which records of a stream have the same order in every history. */
final class RestoreLineage {
  private static final int MAX_RECORD_COUNT = 256;
  private static final long MAX_RECORD_BYTES = 1 << 20;

  private final StreamWriter stream;
  private final Map<Long, StreamRecord> records = new HashMap<>();
  private long byteCount;

  RestoreLineage(StreamWriter stream) {
    this.stream = stream;
  }

  /** Whether the runtime wrote {@code record} after a recovery, and may have written it before. */
  static boolean isUnordered(StreamRecord record) {
    return record.hasForgottenTime() || record.hasEmitOrigin();
  }

  /** Returns the processor whose commit appended {@code record}, or an empty string. */
  static String getWriterId(StreamRecord record) {
    return record.hasObligationRecorded()
        ? record.getObligationRecorded().getProcessorId()
        : record.getEmitOrigin().getProcessorId();
  }

  StreamRecord getRecord(long offset) {
    return records.computeIfAbsent(
        offset,
        unused -> {
          StreamRecord record = stream.state.log.getRecord(stream.keys, offset);
          byteCount += record.getSerializedSize();
          return record;
        });
  }

  boolean exceedsReadLimit() {
    return records.size() > MAX_RECORD_COUNT || byteCount > MAX_RECORD_BYTES;
  }

  /** Whether every history has {@code first} before {@code second}, which is the higher offset. */
  boolean hasFixedOrder(long first, long second) {
    while (first != second) {
      if (second < 0 || exceedsReadLimit()) {
        return false;
      }
      StreamRecord earlier = getRecord(first);
      StreamRecord later = getRecord(second);
      if (!isUnordered(earlier) || (isStoredTimer(earlier) && isStoredTimer(later))) {
        return first < second;
      }
      if (!isUnordered(later)) {
        return false;
      }
      // A processor's outputs have the order of their sources.
      if (!getWriterId(earlier).isEmpty() && getWriterId(earlier).equals(getWriterId(later))) {
        first = getCauseOffset(earlier);
      }
      second = getCauseOffset(later);
    }
    return true;
  }

  /** Returns the nearest ancestor of {@code offset} that {@code processorId} has run, or -1. */
  long findProcessedAncestor(long offset, String processorId) {
    while (offset >= 0 && !exceedsReadLimit() && isUnordered(getRecord(offset))) {
      StreamRecord record = getRecord(offset);
      offset = getCauseOffset(record);
      if (getWriterId(record).equals(processorId)
          || record.getTimerFired().getProcessorId().equals(processorId)) {
        return offset;
      }
    }
    return -1;
  }

  /** The timers that a backup has stored fire in the order of their due times. */
  static boolean isStoredTimer(StreamRecord record) {
    return record.hasTimerFired() && record.getForgottenTime().getIsStoredTimer();
  }

  /** Returns -1 if {@code record} does not name its cause. */
  private static long getCauseOffset(StreamRecord record) {
    if (record.hasObligationSettled()) {
      return record.getObligationSettled().getObligationOffset();
    }
    if (record.hasObligationRecorded()) {
      return record.getObligationRecorded().getSourceOffset();
    }
    if (record.getTimerFired().hasOrigin()) {
      return record.getTimerFired().getOrigin().getSourceOffset();
    }
    return record.hasEmitOrigin() ? record.getEmitOrigin().getSourceOffset() : -1;
  }
}
