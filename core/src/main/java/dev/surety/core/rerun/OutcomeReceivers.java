package dev.surety.core.rerun;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointOrBuilder;
import dev.surety.protocol.ObligationNote;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.ProcessedEnd;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Finds the other processors that get the outcome of an obligation, or a note about it. */
final class OutcomeReceivers {
  private static final StreamRecord ANY_OUTCOME =
      StreamRecord.newBuilder()
          .setObligationSettled(ObligationSettled.getDefaultInstance())
          .build();
  private static final StreamRecord ANY_NOTE =
      StreamRecord.newBuilder().setObligationNote(ObligationNote.getDefaultInstance()).build();

  private OutcomeReceivers() {}

  static boolean mayReceiveOutcomes(PartitionState state, Checkpoint checkpoint) {
    return wasDeclared(state, checkpoint, ANY_OUTCOME) || wasDeclared(state, checkpoint, ANY_NOTE);
  }

  static boolean hasState(CheckpointOrBuilder receiver) {
    return receiver.hasWriterVersion() || receiver.getStateBytes() > 0;
  }

  /**
   * Whether another processor has received the outcome of the settled obligation {@code recorded},
   * and has an output since or a state. A rerun does not rebuild that state, so it can cause an
   * output at any later time.
   *
   * @param hasOutputFrom tests a receiver, and the offset of the record that it has received
   */
  static boolean mayActOnOutcome(
      StreamWriter stream,
      ObligationRecorded recorded,
      BiPredicate<Checkpoint, Long> hasOutputFrom) {
    for (Checkpoint receiver : listReceivers(stream, recorded)) {
      boolean hasState = hasState(receiver) && !stream.state.isRemoved(receiver.getProcessorId());
      for (long offset : listOutcomeOffsets(recorded)) {
        if (hasReceived(stream, receiver, offset)
            && (hasState || hasOutputFrom.test(receiver, offset))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Records in {@code settled}, which a rerun replaces, who has received it. Makes the deliveries
   * of the others stale, because they may contain it.
   */
  static void recordReplacement(
      StreamWriter stream, ObligationRecorded recorded, ObligationSettled.Builder settled) {
    settled.setListsProcessedEnds(true);
    for (Checkpoint receiver : listReceivers(stream, recorded)) {
      long endOffset = CheckpointPhases.getProcessedEndOffset(receiver);
      if (endOffset > recorded.getSettledOffset()) {
        settled.addProcessedEnds(
            ProcessedEnd.newBuilder()
                .setProcessorId(receiver.getProcessorId())
                .setOffset(endOffset));
      }
      if (endOffset <= listOutcomeOffsets(recorded).getLast()) {
        stream.setCheckpoint(
            receiver.toBuilder().setOmissionCount(receiver.getOmissionCount() + 1));
      }
    }
  }

  private static List<Checkpoint> listReceivers(StreamWriter stream, ObligationRecorded recorded) {
    return stream.listCheckpoints().stream()
        .filter(checkpoint -> !checkpoint.getProcessorId().equals(recorded.getProcessorId()))
        .filter(checkpoint -> mayReceiveOutcomes(stream.state, checkpoint))
        .toList();
  }

  private static List<Long> listOutcomeOffsets(ObligationRecorded recorded) {
    List<Long> offsets = new ArrayList<>(List.of(recorded.getSettledOffset()));
    offsets.addAll(recorded.getNoteOffsetsList());
    return offsets;
  }

  private static boolean hasReceived(StreamWriter stream, Checkpoint receiver, long offset) {
    if (offset < receiver.getStartOffset()
        || offset >= CheckpointPhases.getProcessedEndOffset(receiver)) {
      return false;
    }
    StreamRecord record = stream.state.log.getStoredRecord(stream.keys, offset);
    return wasDeclared(stream.state, receiver, record)
        && !ReplacedOutcomes.isOmitted(stream.state, stream.keys, receiver, offset, record);
  }

  private static boolean wasDeclared(
      PartitionState state, Checkpoint checkpoint, StreamRecord record) {
    String id = checkpoint.getProcessorId();
    return EventFilter.wasDeclared(state.getProcessor(id), state.getDeployment(id), record);
  }
}
