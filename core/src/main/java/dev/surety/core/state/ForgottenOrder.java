package dev.surety.core.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.effect.ForgottenAttempts;
import dev.surety.core.record.EventFilter;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the outcomes and timers that a forgotten history may have delivered in another order. Keys
 * derive from the record that causes an output, so a processor that waits for two such records may
 * have had another key for the same work. Whatever is too much to read counts as ambiguous.
 */
final class ForgottenOrder {
  private static final int MAX_ENTRY_COUNT = 16;
  private static final int MAX_RECORD_COUNT = 128;
  private static final long MAX_RECORD_BYTES = 1 << 20;
  private static final StreamRecord ANY_OUTCOME =
      StreamRecord.newBuilder()
          .setObligationSettled(ObligationSettled.getDefaultInstance())
          .build();

  private final StreamWriter stream;
  private final PartitionState state;

  private ForgottenOrder(StreamWriter stream) {
    this.stream = stream;
    state = stream.state;
  }

  /** Returns the record at {@code offset}, marked if the keys of its outputs are ambiguous. */
  static StreamRecord readSource(StreamWriter stream, Commit commit, long offset) {
    StreamRecord source = stream.state.getRecord(stream.keys, offset);
    if (!ForgottenRecords.mayBeRepeated(stream, source)
        || source.getForgottenTime().getAmbiguityDepth() > 0) {
      return source;
    }
    boolean mayRace =
        source.hasForgottenTime() && (source.hasObligationSettled() || source.hasTimerFired());
    if (!ForgottenVersions.mayDiffer(stream.state, commit, source)
        && !(mayRace && new ForgottenOrder(stream).isAmbiguous(commit, offset, source))) {
      return source;
    }
    return source.toBuilder()
        .setForgottenTime(
            source.getForgottenTime().toBuilder()
                .setEarliestMs(ForgottenAttempts.getEarliestTimeMs(source))
                .setAmbiguityDepth(1))
        .build();
  }

  private boolean isAmbiguous(Commit commit, long offset, StreamRecord source) {
    ProcessorDefinition processor = state.getProcessor(commit.getCondition().getProcessorId());
    Checkpoint checkpoint = stream.findCheckpoint(processor.getId());
    boolean hasState =
        commit.getStateChangesCount() > 0 || (checkpoint != null && checkpoint.getStateBytes() > 0);
    return hasState
        && EventFilter.matches(processor, ANY_OUTCOME)
        && (hasForgottenObligation()
            || (source.hasObligationSettled() && hasForgottenTimer(processor.getId()))
            || hasConcurrentRecord(processor, offset, source));
  }

  private boolean hasForgottenObligation() {
    if (stream.getOpenObligationCount() > MAX_ENTRY_COUNT) {
      return true;
    }
    return listEntries(stream.keys.createKey(Table.OPEN_OBLIGATIONS), OpenObligation.parser())
        .stream()
        .map(entry -> state.getRecord(stream.keys, StreamKeys.parseOffset(entry.key())))
        .anyMatch(record -> state.mayRepeatForgottenWork(record.getRecoveryCount()));
  }

  private boolean hasForgottenTimer(String processorId) {
    var timers =
        listEntries(stream.keys.createKey(Table.TIMERS, processorId, ""), PendingTimer.parser());
    return timers.size() == MAX_ENTRY_COUNT
        || timers.stream()
            .map(entry -> entry.value())
            .filter(timer -> state.mayRepeatForgottenWork(timer.getRecoveryCount()))
            .map(
                timer ->
                    timer.hasForgottenTime()
                        ? timer.getForgottenTime().getEarliestMs()
                        : timer.getDueAtMs())
            .anyMatch(
                timeMs ->
                    ForgottenAttempts.mayHaveReached(timeMs, state.getHeader().getRecoveredAtMs()));
  }

  /** An outcome is concurrent with what followed its obligation, and a timer with any outcome. */
  private boolean hasConcurrentRecord(
      ProcessorDefinition processor, long offset, StreamRecord source) {
    long startOffset =
        source.hasObligationSettled() ? source.getObligationSettled().getObligationOffset() : 0;
    long endOffset = stream.getNextOffset();
    long byteCount = 0;
    for (long other = endOffset - 1; other > startOffset; other--) {
      if (endOffset - other > MAX_RECORD_COUNT || byteCount > MAX_RECORD_BYTES) {
        return true;
      }
      StreamRecord record = state.getRecord(stream.keys, other);
      byteCount += record.getSerializedSize();
      if (other < offset && record.getTimeMs() < state.getHeader().getRecoveredAtMs()) {
        return false; // The backup has this record, and so the order of all before it.
      }
      boolean competes =
          record.hasObligationSettled()
              || (source.hasObligationSettled() && record.hasTimerFired());
      if (other != offset
          && competes
          && record.hasForgottenTime()
          && EventFilter.matches(processor, record)) {
        return true;
      }
    }
    return false;
  }

  /** A page's size depends on the replica's buffers, so the result must not. */
  private <T extends MessageLite> List<BufferedStore.Entry<T>> listEntries(
      Key prefix, Parser<T> parser) {
    List<BufferedStore.Entry<T>> entries = new ArrayList<>();
    for (Key from = prefix; from != null && entries.size() < MAX_ENTRY_COUNT; ) {
      BufferedStore.Page<T> page =
          state.scan(prefix, from, MAX_ENTRY_COUNT - entries.size(), parser);
      entries.addAll(page.entries());
      from = page.nextKey();
    }
    return entries;
  }
}
