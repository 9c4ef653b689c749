package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.StreamRecord;
import java.util.function.LongFunction;

/**
 * Searches a stream for the follow-up of an outcome that had its first delivery before feature
 * version 2, and so is not marked by {@link ReplacedOutcomes}. Only a leader does this, for a
 * rerun's page.
 *
 * @param readRecord returns the record at an offset, and counts it against the page
 */
public record UnmarkedFollowUps(
    PartitionState state,
    StreamKeys keys,
    String processorId,
    LongFunction<StreamRecord> readRecord) {
  private static final int MAX_RECORD_COUNT = 1024;
  private static final int MAX_READ_BYTES = 4 << 20;

  /**
   * Whether the processor may have followed up the outcome of the settled obligation at {@code
   * firstOffset}, or of one of its copies.
   *
   * @param endOffset the first offset that awaits its first delivery
   */
  public boolean mayExist(long firstOffset, long endOffset) {
    for (long offset = firstOffset; ; ) {
      ObligationRecorded recorded = readRecord.apply(offset).getObligationRecorded();
      if (recorded.getSettledOffset() < endOffset && searchFollowUp(recorded.getSettledOffset())) {
        return true;
      }
      if (!recorded.hasResubmittedAsOffset()) {
        return false;
      }
      offset = recorded.getResubmittedAsOffset();
    }
  }

  /**
   * A rerun's obligations are in the outcome's mark. First runs record theirs in the order of their
   * sources, so a later source ends the search.
   */
  private boolean searchFollowUp(long outcomeOffset) {
    StreamRecord outcome = readRecord.apply(outcomeOffset);
    long markedFromMs = state.getSecondVersionAtMs();
    if ((markedFromMs > 0 && outcome.getTimeMs() >= markedFromMs) || !wasDeclared(outcome)) {
      return false;
    }
    var stream = new StreamWriter(state, keys.getStream(), StateObserver.NONE, 0);
    RerunMark mark = new RerunRules(stream, processorId).findMark(outcomeOffset);
    if (mark != null && mark.getObligationOffsetsCount() > 0) {
      return true;
    }
    String emittedId = new DerivedIds(stream, processorId, outcomeOffset, outcome).deriveEventId(0);
    long readBytes = 0;
    for (long offset = outcomeOffset + 1; offset < stream.getNextOffset(); offset++) {
      StreamRecord record = readRecord.apply(offset);
      readBytes += record.getSerializedSize();
      ObligationRecorded recorded = record.getObligationRecorded();
      if (recorded.getProcessorId().equals(processorId)
          && !recorded.hasResubmittedFromOffset()
          && !recorded.getRerun()
          && recorded.getSourceOffset() >= outcomeOffset) {
        return recorded.getSourceOffset() == outcomeOffset;
      }
      if (record.getEvent().getId().equals(emittedId)
          || offset - outcomeOffset > MAX_RECORD_COUNT
          || readBytes > MAX_READ_BYTES) {
        return true;
      }
    }
    return false;
  }

  private boolean wasDeclared(StreamRecord outcome) {
    return EventFilter.wasDeclared(
        state.getProcessor(processorId), state.getDeployment(processorId), outcome);
  }
}
