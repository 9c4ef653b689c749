package dev.surety.core.state;

import dev.surety.core.port.TimeRange;
import dev.surety.core.record.EventFilter;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorOffsets;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TrimState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One command's access to one stream. It keeps the head, the checkpoints and their indexes
 * consistent with the records. A command checks all its preconditions before its first change.
 */
public final class StreamWriter {
  /** The value of an index entry whose key says everything. */
  public static final OffsetValue EMPTY_VALUE = OffsetValue.getDefaultInstance();

  /** A search for each event and processor would be quadratic in the number of processors. */
  private static final int MAX_SEARCHED_CHECKPOINT_COUNT = 8;

  /** A command that concerns so few processors does not repay an index of their checkpoints. */
  private static final int MAX_SEARCH_COUNT = 2;

  public final PartitionState state;
  public final BufferedStore store;
  public final StreamKeys keys;
  public final StateObserver observer;
  public final TimeRange now;

  /** The date of the command's records. Whether anything is due follows from {@link #now}. */
  public final long nowMs;

  private StreamHead.@Nullable Builder head;
  private @Nullable Map<String, Integer> checkpointIndexes;
  private @Nullable StreamRecord newestRecord;
  private int searchCount;
  private int lastCheckpointIndex = -1;
  private boolean changed;

  public StreamWriter(PartitionState state, String stream, StateObserver observer, long nowMs) {
    this(state, stream, observer, TimeRange.of(nowMs));
  }

  public StreamWriter(PartitionState state, String stream, StateObserver observer, TimeRange now) {
    this.state = state;
    this.store = state.store;
    this.keys = state.getKeys(stream);
    this.observer = observer;
    this.now = now;
    this.nowMs = now.latestMs();
  }

  public long getNextOffset() {
    return getHead().getNextOffset();
  }

  /** Returns the lowest offset that is not trimmed. */
  public long getFirstOffset() {
    return getHead().getFirstOffset();
  }

  public TrimState getTrimState() {
    return getHead().getTrim();
  }

  public void setTrimState(TrimState.Builder trim) {
    getHead().setTrim(trim);
    changed = true;
  }

  /** Deletes {@code stored}, the record at the first offset, and returns the bytes that it had. */
  public int deleteFirstRecord(StreamRecord stored) {
    long offset = getFirstOffset();
    int payloadBytes = SeparatePayloads.deletePayload(store, keys, offset, stored);
    Key key = keys.createKey(Table.RECORDS, offset);
    store.delete(key);
    state.evictRecord(keys);
    getHead().setFirstOffset(offset + 1);
    changed = true;
    return key.getBytes().length + stored.getSerializedSize() + payloadBytes;
  }

  /** Returns the greatest event id, or an empty string if it is unknown. */
  public String getMaxEventId() {
    return getHead().getMaxEventId();
  }

  public void setMaxEventId(String id) {
    getHead().setMaxEventId(id);
    changed = true;
  }

  public boolean hasDiscardedTimers() {
    return getHead().getDiscardedTimerCount() > 0 || getHead().getOverdueTimerCount() > 0;
  }

  public void countDiscardedTimer(PendingTimer timer, int delta) {
    if (timer.getOverdueAtImport()) {
      getHead().setOverdueTimerCount(getHead().getOverdueTimerCount() + delta);
    } else {
      getHead().setDiscardedTimerCount(getHead().getDiscardedTimerCount() + delta);
    }
    changed = true;
  }

  /** Returns the offset from which obligations can be in a withheld loop, or -1 if none is. */
  public long getWithheldLoopOffset() {
    return getHead().hasWithheldLoopOffset() ? getHead().getWithheldLoopOffset() : -1;
  }

  public void setWithheldLoopOffset(long offset) {
    if (offset < 0) {
      getHead().clearWithheldLoopOffset();
    } else {
      getHead().setWithheldLoopOffset(offset);
    }
    changed = true;
  }

  public long getOpenObligationCount() {
    return getHead().getOpenObligationCount();
  }

  public void addOpenObligationCount(int delta) {
    getHead().setOpenObligationCount(getOpenObligationCount() + delta);
    if (getOpenObligationCount() == 0) {
      getHead().clearLaneFilter();
    }
    changed = true;
  }

  public void addLaneHoldCount(int delta) {
    getHead().setLaneHoldCount(getHead().getLaneHoldCount() + delta);
    changed = true;
  }

  public boolean hasLaneHolds() {
    return getHead().getLaneHoldCount() > 0;
  }

  /**
   * Adds a lane to the head's filter, before its obligation is counted. Returns whether the lane
   * may exist already, which then takes a read to find out.
   */
  public boolean addLane(String provider, String target) {
    // The filter is stored, so this hash can never change. Java specifies String.hashCode.
    long laneBit = 1L << (((31 * provider.hashCode() + target.hashCode()) * 0x9e3779b9) >>> 26);
    long filter = getHead().getLaneFilter();
    boolean hasNoLane = getOpenObligationCount() == 0;
    if (hasNoLane ? state.isApplying(Rule.LANE_FILTERS) : filter != 0) {
      getHead().setLaneFilter(filter | laneBit);
    }
    return !hasNoLane && (filter == 0 || (filter & laneBit) != 0);
  }

  /** Returns a record with the command's time, for an input from outside the runtime. */
  public StreamRecord.Builder createRecord() {
    return createRecord(state.getConfiguration().getRecoveryCount());
  }

  public StreamRecord.Builder createRecord(int recoveryCount) {
    return StreamRecord.newBuilder().setTimeMs(nowMs).setRecoveryCount(recoveryCount);
  }

  /** Returns a record that {@code cause} leads to, so that a lost history may have had it too. */
  public StreamRecord.Builder createDescendant(StreamRecord cause) {
    return createRecord(cause.getRecoveryCount()).setWithheldDepth(cause.getWithheldDepth());
  }

  /**
   * Appends {@code record}, makes it pending for each processor that sees it, returns its offset.
   */
  public long appendRecord(StreamRecord record) {
    long offset = getNextOffset();
    getHead().setNextOffset(offset + 1);
    changed = true;
    newestRecord = separatePayload(offset, record);
    store.insert(keys.createKey(Table.RECORDS, offset), newestRecord);
    if (offset == getFirstOffset()) {
      TrimSchedule.scheduleFirstRecord(this, record.getTimeMs());
    }
    if (record.hasObligationSettled() && !state.isApplyingUnversionedEntry()) {
      state
          .getOutcomeLog()
          .appendOutcome(keys.getStream(), record.getObligationSettled(), record.getTimeMs());
    }
    if (record.getObligationNote().getFinding().getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        || record.getObligationRecorded().hasResubmittedFromOffset()) {
      recordPossibleEffect(offset, record);
    }
    if (state.hasBarrier() && isUnfulfilledOutcome(record)) {
      delayReadsUntilArchived();
    }
    for (int index = 0; index < state.getConfiguration().getProcessorsCount(); index++) {
      ProcessorDefinition processor = state.getConfiguration().getProcessors(index);
      if (EventFilter.matches(processor, record)) {
        markPending(processor, offset);
      } else if (hasRolledBackType(index, record)) {
        // The dispatcher parks the stream at each such record.
        markPending(processor, offset);
        Checkpoint checkpoint = findCheckpoint(processor.getId());
        if (checkpoint != null) { // A removed processor gets no new checkpoint.
          setCheckpoint(checkpoint.toBuilder().setHandoverEndOffset(offset + 1));
        }
      }
    }
    return offset;
  }

  /** Makes reads of this stream wait until the archive has the entry that is being applied. */
  public void delayReadsUntilArchived() {
    getHead().setUnfulfilledIndex(state.getEntryIndex());
    state.setArchive(state.getArchive().toBuilder().setUnfulfilledIndex(state.getEntryIndex()));
  }

  /** Like {@link #delayReadsUntilArchived}, but the partition's listings do not wait. */
  public void delayOutcomeReadsUntilArchived() {
    getHead().setUnfulfilledIndex(state.getEntryIndex());
    if (state.getArchive().getOutcomeIndex() != state.getEntryIndex()) {
      state.setArchive(state.getArchive().toBuilder().setOutcomeIndex(state.getEntryIndex()));
    }
  }

  /** Replaces the fields of a record that are not part of its CloudEvent. */
  public void replaceRecord(long offset, StreamRecord.Builder builder) {
    store.put(keys.createKey(Table.RECORDS, offset), separatePayload(offset, builder.build()));
    state.evictRecord(keys);
    if (offset == getNextOffset() - 1) {
      newestRecord = null;
    }
  }

  public List<Checkpoint> listCheckpoints() {
    return List.copyOf(getHead().getCheckpointsList());
  }

  public @Nullable Checkpoint findCheckpoint(String processorId) {
    int index = findCheckpointIndex(processorId);
    return index < 0 ? null : getHead().getCheckpoints(index);
  }

  /** Returns the checkpoint only if it is still the one that {@code condition} describes. */
  public @Nullable Checkpoint findCheckpoint(CheckpointCondition condition) {
    Checkpoint checkpoint = findCheckpoint(condition.getProcessorId());
    boolean matches =
        checkpoint != null
            && !state.isStopped(condition.getProcessorId())
            && checkpoint.getCursor() == condition.getCursor()
            && checkpoint.getEpoch() == condition.getEpoch()
            && (!condition.hasSkippedCount()
                || checkpoint.getSkippedOffsetsCount() == condition.getSkippedCount())
            && checkpoint.getOmissionCount() == condition.getOmissionCount()
            && state.getDeployment(condition.getProcessorId()).getPauseCount()
                == condition.getPauseCount()
            && state.getDeployment(condition.getProcessorId()).getHandoverGeneration()
                == condition.getHandoverGeneration();
    return matches ? checkpoint : null;
  }

  /**
   * Returns the offset that no commit may pass, because a deploy can move the cursor back to it.
   */
  public long getAbsenceOffset(String processorId) {
    return state.isAbsent(processorId)
        ? getOffsets(processorId).getAbsenceOffset()
        : getNextOffset();
  }

  public void setCheckpoint(Checkpoint.Builder checkpoint) {
    int index = findCheckpointIndex(checkpoint.getProcessorId());
    boolean hadFailure = index >= 0 && getHead().getCheckpoints(index).hasFailure();
    if (checkpoint.hasFailure() && !hadFailure) {
      store.insert(keys.createKey(Table.FAILURES, checkpoint.getProcessorId(), ""), EMPTY_VALUE);
    } else if (hadFailure && !checkpoint.hasFailure()) {
      store.delete(keys.createKey(Table.FAILURES, checkpoint.getProcessorId(), ""));
    }
    if (index < 0) {
      getHead().addCheckpoints(checkpoint);
    } else {
      getHead().setCheckpoints(index, checkpoint);
    }
    changed = true;
  }

  /** Brings an existing stream up to date with the registered processors. */
  public void refreshCheckpoints() {
    changed |= getNextOffset() > 0;
    for (String processorId : state.getConfiguration().getRemovedProcessorIdsList()) {
      Checkpoint checkpoint = findCheckpoint(processorId);
      if (checkpoint != null) {
        setCheckpoint(
            checkpoint.toBuilder()
                .clearFailure()
                .clearRebuildRequired()
                .setPendingEnd(checkpoint.getCursor()));
      }
    }
  }

  /** Stores the head if the command changed it. */
  public void finish() {
    if (!changed) {
      return;
    }
    StreamHead.Builder result = getHead();
    boolean behind = false;
    for (int index = 0; index < result.getCheckpointsCount() && !behind; index++) {
      behind = state.isBehind(result.getCheckpoints(index));
    }
    if (behind && !result.getBehind()) {
      store.insert(keys.createKey(Table.BEHIND_STREAMS), EMPTY_VALUE);
    } else if (!behind && result.getBehind()) {
      store.delete(keys.createKey(Table.BEHIND_STREAMS));
    }
    state.putHead(keys, result.setBehind(behind).build(), newestRecord);
    observer.onStreamChanged(keys.getStream(), behind);
  }

  /** A copy or a finding can give an effect to an obligation that a rerun's search has passed. */
  private void recordPossibleEffect(long offset, StreamRecord record) {
    Checkpoint checkpoint =
        findCheckpoint(
            record.hasObligationNote()
                ? record.getObligationNote().getProcessorId()
                : record.getObligationRecorded().getProcessorId());
    if (checkpoint != null && state.isApplying(Rule.LATER_OUTPUTS)) {
      Checkpoint.Builder result = checkpoint.toBuilder();
      result.getOutputsBuilder().setObligationEndOffset(offset + 1);
      setCheckpoint(result);
    }
  }

  /** A restore can fulfil the obligation after all, unless the archive has this record. */
  private static boolean isUnfulfilledOutcome(StreamRecord record) {
    return record.hasObligationNote()
        || (record.hasObligationSettled()
            && record.getObligationSettled().getOutcome().getKind()
                != OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  private StreamRecord separatePayload(long offset, StreamRecord record) {
    return state.isApplying(Rule.SEPARATE_PAYLOADS)
        ? SeparatePayloads.storePayload(store, keys, offset, record)
        : record;
  }

  private StreamHead.Builder getHead() {
    if (head == null) {
      head = state.getHead(keys).toBuilder();
    }
    return head;
  }

  /** A rollback may be a crash of the newer workers, whose producers still expect processing. */
  private boolean hasRolledBackType(int processorIndex, StreamRecord record) {
    return (record.hasEvent() || state.isApplying(Rule.ROLLED_BACK_TYPES))
        && EventFilter.matchesRolledBackType(
            state.getDeployments().getProcessors(processorIndex), record);
  }

  private void markPending(ProcessorDefinition processor, long offset) {
    if (state.isRemoved(processor.getId())) {
      return;
    }
    Checkpoint checkpoint = findCheckpoint(processor.getId());
    Checkpoint.Builder result =
        checkpoint != null
            ? checkpoint.toBuilder()
            : HeadUpdater.createCheckpoint(processor, getStartOffset(processor, offset));
    if (result.getCursor() >= result.getPendingEnd()) {
      result.setCursor(offset); // No record since the cursor concerns this processor.
    }
    setCheckpoint(result.setPendingEnd(offset + 1));
  }

  private long getStartOffset(ProcessorDefinition processor, long firstEventOffset) {
    return state.isApplyingUnversionedEntry() && !HeadUpdater.startsAtEarliest(processor)
        ? firstEventOffset
        : getOffsets(processor.getId()).getStartOffset();
  }

  private ProcessorOffsets getOffsets(String processorId) {
    return HeadUpdater.getOffsets(getHead(), state.getProcessorIndex(processorId));
  }

  private int findCheckpointIndex(String processorId) {
    int count = getHead().getCheckpointsCount();
    if (lastCheckpointIndex >= 0
        && getHead().getCheckpoints(lastCheckpointIndex).getProcessorId().equals(processorId)) {
      return lastCheckpointIndex;
    }
    if (count <= MAX_SEARCHED_CHECKPOINT_COUNT || ++searchCount <= MAX_SEARCH_COUNT) {
      lastCheckpointIndex = HeadUpdater.findCheckpointIndex(getHead(), processorId);
      return lastCheckpointIndex;
    }
    if (checkpointIndexes == null) {
      checkpointIndexes = new HashMap<>();
    }
    for (int index = checkpointIndexes.size(); index < count; index++) {
      checkpointIndexes.put(getHead().getCheckpoints(index).getProcessorId(), index);
    }
    return checkpointIndexes.getOrDefault(processorId, -1);
  }
}
