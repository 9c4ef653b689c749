package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import dev.surety.core.processor.RegistrationBounds;
import dev.surety.core.processor.TimerOwnership;
import dev.surety.core.record.EventFilter;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.rerun.ReplaceableOutcomes;
import dev.surety.core.rerun.ReplacedOutcomes;
import dev.surety.core.rerun.RerunSelection;
import dev.surety.core.state.AddedTypes;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.UndeclaredEvents;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the next events of a host. The bounds keep a long backlog from starving other streams. */
final class DeliveryReader {
  private static final int MAX_RECORD_COUNT = 1024;
  private static final int MAX_READ_BYTES = 512 << 10;

  /** An event that a deploy left unprocessed, of a type that it removed. */
  record UndeclaredEvent(long offset, boolean imported) {}

  /** An outcome that a rerun of the processor {@code ownerId} could replace. */
  record ReplaceableOutcome(long offset, String ownerId) {}

  /**
   * @param endOffset the offset after the last record that was read
   * @param outcomes the first one of each owner
   * @param blocker why the build cannot get the record at {@code endOffset}, or null
   */
  record Range(
      long endOffset,
      List<UndeclaredEvent> undeclaredEvents,
      List<ReplaceableOutcome> outcomes,
      @Nullable FailureReason blocker) {
    /** Returns a commit that moves the cursor to {@code newCursor}, which is in this range. */
    Commit.Builder createCommit(long newCursor) {
      Commit.Builder commit = Commit.newBuilder().setNewCursor(newCursor);
      for (UndeclaredEvent event : undeclaredEvents) {
        if (event.offset() < newCursor) {
          UndeclaredEvents.Builder events = commit.getUndeclaredEventsBuilder();
          events
              .setCount(events.getCount() + 1)
              .setImportedCount(events.getImportedCount() + (event.imported() ? 1 : 0))
              .setFirstOffset(undeclaredEvents.getFirst().offset())
              .setLastOffset(event.offset());
        }
      }
      for (ReplaceableOutcome outcome : outcomes) {
        if (outcome.offset() < newCursor) {
          commit.addOutcomeOwnerIds(outcome.ownerId());
        }
      }
      return commit;
    }
  }

  private DeliveryReader() {}

  /**
   * Lowers {@code host.startSearchOffset} towards the start of a rebuild, and returns whether it
   * has arrived. Unversioned entries stored only the first event that a LATEST processor got. Its
   * registration followed the last earlier event of its types, which it did not get.
   */
  static boolean searchStartOffset(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, Host host) {
    long firstOffset = state.log.getFirstOffset(keys);
    host.startSearchOffset =
        Math.max(firstOffset, Math.min(host.startSearchOffset, checkpoint.getStartOffset()));
    if (!state.isStartUpperBound(keys, checkpoint.getProcessorId())) {
      return true;
    }
    long readBytes = 0;
    for (int count = 0; host.startSearchOffset > firstOffset; count++) {
      if (count == MAX_RECORD_COUNT || readBytes >= MAX_READ_BYTES) {
        return false;
      }
      StreamRecord record = state.log.getRecord(keys, host.startSearchOffset - 1);
      if (RegistrationBounds.precedesRegistration(state, checkpoint.getProcessorId(), record)) {
        break;
      }
      readBytes += record.getSerializedSize();
      host.startSearchOffset--;
    }
    return true;
  }

  /**
   * Adds the next events to {@code delivery}. The range is empty only if it has a blocker, or
   * starts at an outcome that waits for the rerun of another processor. A rebuild omits the timers
   * that the build excludes, like the types that it does not declare.
   */
  static Range readEvents(
      PartitionState state,
      StreamKeys keys,
      Checkpoint checkpoint,
      Build build,
      int maxEventCount,
      Delivery.Builder delivery) {
    ProcessorDefinition processor = state.getProcessor(checkpoint.getProcessorId());
    var rerun = new RerunSelection(state, keys, checkpoint, build.getVersion());
    long offset = checkpoint.getCursor();
    long maxStartOffset = RegistrationBounds.getUpperBound(state, keys, checkpoint);
    long endOffset =
        Math.min(rerun.getEndOffset(), offset + Math.max(maxEventCount, MAX_RECORD_COUNT));
    List<UndeclaredEvent> undeclaredEvents = new ArrayList<>();
    List<ReplaceableOutcome> outcomes = new ArrayList<>();
    long readBytes = 0;
    while (offset < endOffset
        && delivery.getEventsCount() < maxEventCount
        && readBytes < MAX_READ_BYTES) {
      long pageEndOffset = Math.min(endOffset, offset + maxEventCount - delivery.getEventsCount());
      for (StreamRecord record :
          state.log.getRecords(keys, offset, pageEndOffset, MAX_READ_BYTES - readBytes)) {
        readBytes += record.getSerializedSize();
        AddedTypes.Treatment treatment = AddedTypes.getTreatment(checkpoint, offset, record);
        if (treatment == AddedTypes.Treatment.OMIT
            || (treatment == AddedTypes.Treatment.REPLAY
                && !EventFilter.matches(processor, record))) {
          offset++;
          continue;
        }
        if (EventFilter.matches(processor, record)) {
          if (rerun.dependsOnCommit(record)) {
            return new Range(offset, undeclaredEvents, outcomes, null);
          }
          if (offset >= checkpoint.getMinStartOffset() && !rerun.isOmitted(offset, record)) {
            if (offset < maxStartOffset) {
              return new Range(
                  offset,
                  undeclaredEvents,
                  outcomes,
                  FailureReason.FAILURE_REASON_REGISTRATION_UNKNOWN);
            }
            String ownerId = ReplaceableOutcomes.findOwnerId(state, processor.getId(), record);
            if (ownerId != null
                && rerun.isFirstRun(offset)
                && outcomes.stream().noneMatch(outcome -> outcome.ownerId().equals(ownerId))) {
              if (ReplaceableOutcomes.isRerunning(state, state.findCheckpoint(keys, ownerId))) {
                return new Range(offset, undeclaredEvents, outcomes, null);
              }
              outcomes.add(new ReplaceableOutcome(offset, ownerId));
            }
            if (!record.hasTimerFired()
                || TimerOwnership.acceptsTimer(
                    state, checkpoint, build, offset, record.getTimerFired())) {
              DeliveredEvent.Builder event = createEvent(state, keys, offset, record);
              delivery.addEvents(
                  treatment == AddedTypes.Treatment.REPLAY
                      ? event.setImported(true).clearKeepsTimers()
                      : event.setRerun(rerun.requiresOutput(offset)));
            } else if (rerun.isFirstRun(offset)
                || !TimerOwnership.excludesTimer(
                    build.definition(), record.getTimerFired().getName())) {
              return new Range(
                  offset,
                  undeclaredEvents,
                  outcomes,
                  FailureReason.FAILURE_REASON_UNDECLARED_TIMER);
            }
          }
        } else if (rerun.isFirstRun(offset)) {
          if (requiresRolledBackVersion(state, checkpoint, offset, record)) {
            return new Range(
                offset, undeclaredEvents, outcomes, FailureReason.FAILURE_REASON_UNDECLARED_TYPE);
          }
          if (isUndeclaredSinceDeploy(state, checkpoint, offset, record)) {
            undeclaredEvents.add(new UndeclaredEvent(offset, record.getImported()));
          }
        }
        offset++;
      }
    }
    return new Range(offset, undeclaredEvents, outcomes, null);
  }

  private static DeliveredEvent.Builder createEvent(
      PartitionState state, StreamKeys keys, long offset, StreamRecord record) {
    return DeliveredEvent.newBuilder()
        .setOffset(offset)
        .setTimeMs(RecordEvents.getTimeMs(record))
        .setImported(record.getImported() || ReplacedOutcomes.isReplaced(state, keys, record))
        .setKeepsTimers(record.getKeepsTimers())
        .setEvent(RecordEvents.toEvent(keys.getStream(), offset, record));
  }

  /** A rollback may be a crash of the newer workers, so it must not use up their event's turn. */
  private static boolean requiresRolledBackVersion(
      PartitionState state, Checkpoint checkpoint, long offset, StreamRecord record) {
    return offset >= checkpoint.getRebuildUntilOffset()
        && EventFilter.matchesRolledBackType(
            state.getDeployment(checkpoint.getProcessorId()), record)
        && !checkpoint.getSkippedOffsetsList().contains(offset);
  }

  private static boolean isUndeclaredSinceDeploy(
      PartitionState state, Checkpoint checkpoint, long offset, StreamRecord record) {
    return offset < checkpoint.getHandoverEndOffset()
        && !checkpoint.getSkippedOffsetsList().contains(offset)
        && EventFilter.matchesAnyPattern(
            state.getDeployment(checkpoint.getProcessorId()).getFormerEventTypesList(), record);
  }
}
