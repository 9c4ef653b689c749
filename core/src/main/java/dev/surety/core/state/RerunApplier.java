package dev.surety.core.state;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.RequestRerun;
import dev.surety.protocol.RerunEvent;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Marks events to be run again, and records their obligations when a rebuild reaches them. */
final class RerunApplier {
  private RerunApplier() {}

  /** The result has the offsets of the events that were marked. */
  static CommandResult applyRequest(StreamWriter stream, RequestRerun request) {
    String processorId = request.getProcessorId();
    int version = request.getProcessorVersion();
    if (stream.state.isRemoved(processorId)) {
      return CommandResult.STALE;
    }
    var rules = new RerunRules(stream, processorId);
    List<Long> markedOffsets = new ArrayList<>();
    for (RerunEvent event : request.getEventsList()) {
      RerunMark mark = rules.loadMark(event);
      if (rules.findRefusal(event.getOffset(), mark, version) == null) {
        stream.store.put(
            RerunRules.createKey(stream.keys, processorId, event.getOffset()),
            mark.toBuilder().setPendingVersion(version).build());
        markedOffsets.add(event.getOffset());
      }
    }
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    if (checkpoint != null && checkpoint.getSkippedOffsetsCount() > 0) {
      List<Long> skippedOffsets = new ArrayList<>(checkpoint.getSkippedOffsetsList());
      skippedOffsets.removeAll(Set.copyOf(markedOffsets));
      stream.setCheckpoint(
          checkpoint.toBuilder().clearSkippedOffsets().addAllSkippedOffsets(skippedOffsets));
    }
    if (request.getStartsRebuild()) {
      startRebuild(stream, rules, request);
    }
    return new CommandResult.Applied(markedOffsets);
  }

  /** Completes the marked events that {@code commit} moves the cursor of {@code previous} over. */
  static void applyCommit(StreamWriter stream, Checkpoint previous, Commit commit) {
    Map<Long, EventOutput> outputs = new HashMap<>();
    commit.getOutputsList().forEach(output -> outputs.put(output.getSourceOffset(), output));
    long endOffset = Math.min(commit.getNewCursor(), previous.getRebuildUntilOffset());
    boolean finished = endOffset == previous.getRebuildUntilOffset();
    for (long offset = previous.getCursor();
        offset < endOffset && commit.hasProcessorVersion();
        offset++) {
      if (!RerunRules.isPending(stream.state, stream.keys, previous, offset)) {
        continue;
      }
      if (commit.getProcessorVersion() != previous.getRerunVersion()) {
        recordRefusal(
            stream,
            commit,
            offset,
            "Version %d replaced version %d, so the rerun ends before this event"
                .formatted(commit.getProcessorVersion(), previous.getRerunVersion()));
        finished = true;
        break;
      }
      completeEvent(
          stream,
          commit,
          outputs.getOrDefault(offset, EventOutput.newBuilder().setSourceOffset(offset).build()));
    }
    if (finished) {
      stream.setCheckpoint(
          Objects.requireNonNull(stream.findCheckpoint(previous.getProcessorId())).toBuilder()
              .clearRerunVersion());
    }
  }

  private static void startRebuild(StreamWriter stream, RerunRules rules, RequestRerun request) {
    String processorId = request.getProcessorId();
    Checkpoint stored = stream.findCheckpoint(processorId);
    Checkpoint.Builder checkpoint =
        stored != null
            ? stored.toBuilder()
            : HeadUpdater.createCheckpoint(
                stream.state.getProcessor(processorId), rules.getStartOffset());
    if (checkpoint.getCursor() >= checkpoint.getPendingEnd()) {
      // Includes the events of types that the replaced code did not declare.
      long endOffset = Math.max(checkpoint.getCursor(), rules.getEndOffset());
      checkpoint.setCursor(endOffset).setPendingEnd(endOffset);
    }
    stream.setCheckpoint(
        checkpoint.setRebuildRequired(true).setRerunVersion(request.getProcessorVersion()));
    appendAction(
        stream,
        OperatorAction.newBuilder()
            .setAction("rerun")
            .setOperator(request.getOperator())
            .setComment(request.getComment())
            .setProcessorId(processorId));
  }

  private static void completeEvent(StreamWriter stream, Commit commit, EventOutput output) {
    String processorId = commit.getCondition().getProcessorId();
    long offset = output.getSourceOffset();
    var rules = new RerunRules(stream, processorId);
    RerunMark mark = Objects.requireNonNull(rules.findMark(offset));
    RerunMark.Builder result = mark.toBuilder().clearPendingVersion();
    // A resubmit, late evidence or a restore may have followed the request.
    RerunRules.Refusal refusal = rules.findRefusal(offset, mark, commit.getProcessorVersion());
    if (refusal != null) {
      recordRefusal(stream, commit, offset, refusal.reason());
    } else {
      result.addCompletedVersions(commit.getProcessorVersion());
      if (output.getObligationsCount() > 0) {
        result.setReplacedUntilOffset(stream.getNextOffset());
      }
      result.addAllObligationOffsets(recordObligations(stream, commit, output));
    }
    stream.store.put(RerunRules.createKey(stream.keys, processorId, offset), result.build());
  }

  /** Returns their offsets. The emitted events and timers of {@code output} are discarded. */
  private static List<Long> recordObligations(
      StreamWriter stream, Commit commit, EventOutput output) {
    String processorId = commit.getCondition().getProcessorId();
    long sourceOffset = output.getSourceOffset();
    StreamRecord source = stream.state.getRecord(stream.keys, sourceOffset);
    String keyScope = processorId + "\0rerun\0" + commit.getProcessorVersion();
    var ids = new DerivedIds(stream, keyScope, sourceOffset, source);
    for (String key : output.getCancelledSupersedeKeysList()) {
      if (!isHeldByLaterEvent(stream, processorId, key, sourceOffset)) {
        ObligationWriter.cancelByKey(stream, processorId, key);
      }
    }
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < output.getObligationsCount(); index++) {
      ObligationRecorded.Builder recorded =
          CheckpointApplier.createObligation(commit, output, index, source, ids).setRerun(true);
      boolean superseded =
          isHeldByLaterEvent(
              stream, processorId, recorded.getRequest().getSupersedeKey(), sourceOffset);
      if (superseded) {
        recorded.getRequestBuilder().clearSupersedeKey();
      }
      long offset =
          ObligationWriter.recordObligation(
              stream, recorded, RecordEvents.getTimeMs(source), source);
      if (superseded) {
        // The record names its key, although the later event's obligation continues to hold it.
        StreamRecord.Builder record = stream.state.getRecord(stream.keys, offset).toBuilder();
        record.getObligationRecordedBuilder().setRequest(output.getObligations(index));
        stream.replaceRecord(offset, record);
        ObligationWriter.updateObligation(
            stream,
            offset,
            EffectRules.withdraw(
                stream.state.getOpenObligation(stream.keys, offset), Cause.CAUSE_SUPERSEDED, ""));
      }
      offsets.add(offset);
    }
    return offsets;
  }

  private static boolean isHeldByLaterEvent(
      StreamWriter stream, String processorId, String supersedeKey, long sourceOffset) {
    OffsetValue holder =
        supersedeKey.isEmpty()
            ? null
            : stream.store.get(
                stream.keys.createKey(Table.SUPERSEDE_KEYS, processorId, supersedeKey),
                OffsetValue.parser());
    return holder != null
        && stream
                .state
                .getRecord(stream.keys, holder.getOffset())
                .getObligationRecorded()
                .getSourceOffset()
            > sourceOffset;
  }

  private static void recordRefusal(
      StreamWriter stream, Commit commit, long offset, String reason) {
    appendAction(
        stream,
        OperatorAction.newBuilder()
            .setAction("skip_rerun")
            .setOperator("rerun")
            .setComment(reason)
            .setProcessorId(commit.getCondition().getProcessorId())
            .setEventOffset(offset));
  }

  private static void appendAction(StreamWriter stream, OperatorAction.Builder action) {
    stream.appendRecord(stream.createRecord().setOperatorAction(action).build());
  }
}
