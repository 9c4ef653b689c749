package dev.surety.core.rerun;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.obligation.ObligationWriter;
import dev.surety.core.processor.EventOutputs;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.replay.Builds;
import dev.surety.core.replay.StateWriters;
import dev.surety.core.replay.TimerOrigins;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimmedException;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.RequestRerun;
import dev.surety.protocol.RerunEvent;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.RerunPhase;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TraceContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Marks events to be run again, and records their obligations when a rebuild reaches them.
 *
 * <p>New events of the stream wait for that rebuild. The commit checks the proof of no effect
 * again, and records the action skip_rerun if a resubmit or a restore has voided it. The replaced
 * obligations can no longer be resubmitted. Supersede keys take up to two more rebuilds, in one of
 * which {@code isRebuilding} is false.
 */
public final class RerunApplier {
  private RerunApplier() {}

  /** The result has the offsets of the events that were marked. */
  public static CommandResult applyRequest(StreamWriter stream, RequestRerun request) {
    String processorId = request.getProcessorId();
    int version = request.getProcessorVersion();
    if (stream.state.isRemoved(processorId)
        || (stream.state.isApplying(Rule.DECLARED_STATE_CHANGES)
            && !Declarations.allowsRebuild(stream.state.getProcessor(processorId)))) {
      return CommandResult.STALE;
    }
    if (TrimmedHistory.preventsRebuild(stream.state, stream.keys, processorId)) {
      return new TrimmedException(0, stream.getFirstOffset()).toRejection();
    }
    request
        .getEventsList()
        .forEach(event -> stream.state.log.requireRetained(stream.keys, event.getOffset()));
    var rules = new RerunRules(stream, processorId);
    boolean hasId = request.getRequestId() != RerunRules.NO_REQUEST_ID;
    List<Long> markedOffsets = new ArrayList<>();
    for (RerunEvent event : request.getEventsList()) {
      RerunMark mark = rules.loadMark(event);
      if (request.hasOutputCheck()) {
        mark = mark.toBuilder().setOutputCheck(request.getOutputCheck()).build();
      } else if (mark.hasOutputCheck()) {
        mark = mark.toBuilder().clearOutputCheck().build();
      }
      if (rules.findCheckedRefusal(event.getOffset(), mark, version) == null) {
        stream.store.put(
            RerunRules.createKey(stream.keys, processorId, event.getOffset()),
            hasId
                ? mark.toBuilder().addRequestIds(request.getRequestId()).build()
                : mark.toBuilder().setPendingVersion(version).build());
        markedOffsets.add(event.getOffset());
      }
    }
    if (!hasId) {
      removeSkippedOffsets(stream, processorId, markedOffsets);
    }
    if (request.getStartsRebuild()) {
      startRebuild(stream, rules, request);
    }
    return new CommandResult.Applied(markedOffsets);
  }

  /** Completes the marked events that {@code commit} moves the cursor of {@code previous} over. */
  public static void applyCommit(StreamWriter stream, Checkpoint previous, Commit commit) {
    if (CheckpointPhases.isScanningKeys(previous)) {
      continueKeyScan(stream, previous, commit);
      return;
    }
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
        recordReplacedVersion(stream, previous, commit.getProcessorVersion(), offset);
        finished = true;
        break;
      }
      EventOutput output =
          outputs.getOrDefault(offset, EventOutput.newBuilder().setSourceOffset(offset).build());
      if (previous.getRerunPhase() == RerunPhase.RERUN_PHASE_INITIAL
          && stream.state.isApplying(Rule.RERUN_TRACKING)
          && SupersedeKeyScan.hasSupersedeKey(output)) {
        stream.setCheckpoint(
            startKeyScan(editCheckpoint(stream, previous))
                .setRebuildUntilOffset(
                    Math.max(commit.getNewCursor(), previous.getRebuildUntilOffset())));
        return;
      }
      completeEvent(stream, previous, commit, output);
    }
    if (finished) {
      stream.setCheckpoint(clearRerun(editCheckpoint(stream, previous)));
    }
  }

  /** Withdraws the event at {@code offset} from every request that has marked it. */
  public static void unmarkEvent(StreamWriter stream, String processorId, long offset) {
    RerunMark mark = new RerunRules(stream, processorId).findMark(offset);
    if (mark != null) {
      stream.store.put(
          RerunRules.createKey(stream.keys, processorId, offset),
          mark.toBuilder().clearPendingVersion().clearRequestIds().build());
    }
  }

  /** A scan omits outcomes that may not be replaced after all, so its state is always discarded. */
  private static void continueKeyScan(StreamWriter stream, Checkpoint previous, Commit commit) {
    if (commit.getProcessorVersion() != previous.getRerunVersion()) {
      recordReplacedVersion(stream, previous, commit.getProcessorVersion(), -1);
      stream.setCheckpoint(clearRerun(endKeyScan(editCheckpoint(stream, previous))));
      return;
    }
    commit.getOutputsList().forEach(new SupersedeKeyScan(stream, previous)::addOutput);
    if (commit.getNewCursor() >= previous.getKeyScanEndOffset()) {
      stream.setCheckpoint(
          endKeyScan(editCheckpoint(stream, previous)).setRerunPhase(RerunPhase.RERUN_PHASE_FINAL));
    }
  }

  private static Checkpoint.Builder startKeyScan(Checkpoint.Builder checkpoint) {
    return checkpoint
        .setRebuildRequired(true)
        .setRerunPhase(RerunPhase.RERUN_PHASE_KEY_SCAN)
        .setKeyScanNumber(checkpoint.getKeyScanNumber() + 1);
  }

  /**
   * Moves the cursor back to the backlog, which the scan has read but which awaits its first
   * delivery.
   */
  private static Checkpoint.Builder endKeyScan(Checkpoint.Builder checkpoint) {
    return checkpoint
        .setRebuildRequired(true)
        .clearKeyScanEndOffset()
        .setCursor(Math.min(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset()));
  }

  private static Checkpoint.Builder editCheckpoint(StreamWriter stream, Checkpoint previous) {
    return Objects.requireNonNull(stream.findCheckpoint(previous.getProcessorId())).toBuilder();
  }

  public static Checkpoint.Builder clearRerun(Checkpoint.Builder checkpoint) {
    return checkpoint.clearRerunVersion().clearRerunRequestIds().clearRerunPhase();
  }

  private static void removeSkippedOffsets(
      StreamWriter stream, String processorId, List<Long> offsets) {
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    if (checkpoint != null && checkpoint.getSkippedOffsetsCount() > 0) {
      List<Long> skippedOffsets = new ArrayList<>(checkpoint.getSkippedOffsetsList());
      skippedOffsets.removeAll(Set.copyOf(offsets));
      stream.setCheckpoint(
          checkpoint.toBuilder().clearSkippedOffsets().addAllSkippedOffsets(skippedOffsets));
    }
  }

  /** Lets {@code request} join the rerun of its version, or replace that of another version. */
  private static void addRequestId(
      Checkpoint.Builder checkpoint, RequestRerun request, boolean isContinued) {
    boolean wasScanning = CheckpointPhases.isScanningKeys(checkpoint);
    if (checkpoint.hasRerunVersion()
        && checkpoint.getRerunVersion() != request.getProcessorVersion()) {
      clearRerun(checkpoint);
    } else if (checkpoint.hasRerunVersion() && checkpoint.getRerunRequestIdsCount() == 0) {
      checkpoint.addRerunRequestIds(RerunRules.NO_REQUEST_ID);
    }
    if (!isContinued) {
      checkpoint.addRerunRequestIds(request.getRequestId());
    }
    checkpoint.clearRerunPhase();
    if (wasScanning) {
      startKeyScan(checkpoint); // A delivery of the scan must not commit as a first run.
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
    int version = request.getProcessorVersion();
    boolean hasIds = stream.state.isApplying(Rule.RERUN_TRACKING);
    if (stream.state.isApplying(Rule.BUILD_IDS)) {
      checkpoint.setRebuildingVersion(version);
    } else if (hasIds) {
      StateWriters.recordRerunRequest(stream.state, checkpoint);
    }
    boolean isContinued =
        stream.state.isApplying(Rule.LATER_OUTPUTS)
            && checkpoint.getRerunVersion() == version
            && checkpoint.getRerunRequestIdsList().contains(request.getRequestId());
    if (hasIds) {
      addRequestId(checkpoint, request, isContinued);
    }
    stream.setCheckpoint(checkpoint.setRebuildRequired(true).setRerunVersion(version));
    if (hasIds
        && stored != null
        && stored.hasRerunVersion()
        && stored.getRerunVersion() != version) {
      recordReplacedVersion(stream, stored, version, -1);
    }
    if (!isContinued) {
      appendAction(
          stream,
          OperatorAction.newBuilder()
              .setAction("rerun")
              .setOperator(request.getOperator())
              .setComment(request.getComment())
              .setProcessorId(processorId)
              .addAllOverrides(request.getOverridesList()));
    }
  }

  private static void completeEvent(
      StreamWriter stream, Checkpoint previous, Commit commit, EventOutput output) {
    String processorId = commit.getCondition().getProcessorId();
    long offset = output.getSourceOffset();
    var rules = new RerunRules(stream, processorId);
    RerunMark mark = Objects.requireNonNull(rules.findMark(offset));
    RerunMark.Builder result =
        mark.toBuilder().clearPendingVersion().clearRequestIds().clearOutputCheck();
    if (mark.getRequestIdsCount() > 0) {
      removeSkippedOffsets(stream, processorId, List.of(offset));
    }
    // A resubmit, late evidence or a restore may have followed the request.
    RerunRules.Refusal refusal =
        rules.findCheckedRefusal(offset, mark, commit.getProcessorVersion());
    if (refusal != null) {
      recordRefusal(stream, processorId, offset, refusal.reason());
    } else if (isTimerOfNewerBuild(stream, commit, offset)) {
      recordRefusal(stream, processorId, offset, "newer_timer");
    } else if (IndirectOutputs.mayRepeatEffect(stream, processorId, output)) {
      recordRefusal(stream, processorId, offset, "indirect_effect");
    } else {
      result.addCompletedVersions(commit.getProcessorVersion());
      if (output.getObligationsCount() > 0) {
        result.setReplacedUntilOffset(stream.getNextOffset());
        if (stream.state.isApplying(Rule.LATER_OUTPUTS)) {
          OutputChecks.recordRerun(stream, processorId, offset);
        }
        if (stream.state.isApplying(Rule.RERUN_TRACKING)) {
          mark.getObligationOffsetsList()
              .forEach(replaced -> ReplacedOutcomes.replaceOutcomes(stream, replaced));
        }
      } else if (stream.state.isApplying(Rule.LATER_OUTPUTS)) {
        // Another event may take over the work, which a retry of these would then repeat.
        for (long replaced : mark.getObligationOffsetsList()) {
          ReplacedOutcomes.replaceOutcomes(stream, replaced);
          result.setReplacedUntilOffset(
              Math.max(
                  result.getReplacedUntilOffset(), rules.listChainOffsets(replaced).getLast() + 1));
        }
      }
      result.addAllObligationOffsets(
          recordObligations(
              stream, new SupersedeKeyScan(stream, previous), commit, output, result));
    }
    stream.store.put(RerunRules.createKey(stream.keys, processorId, offset), result.build());
  }

  /** Only the commit shows which build runs the event. */
  private static boolean isTimerOfNewerBuild(StreamWriter stream, Commit commit, long offset) {
    return !stream.state.isApplying(Rule.BUILD_IDS)
        && TimerOrigins.isNewerTimer(
            stream.state,
            stream.state.log.getRecord(stream.keys, offset),
            Builds.getRevision(stream.state, commit));
  }

  /** Returns their offsets. The emitted events and timers of {@code output} are discarded. */
  private static List<Long> recordObligations(
      StreamWriter stream,
      SupersedeKeyScan scan,
      Commit commit,
      EventOutput output,
      RerunMark.Builder mark) {
    String processorId = commit.getCondition().getProcessorId();
    long sourceOffset = output.getSourceOffset();
    StreamRecord source = stream.state.log.getRecord(stream.keys, sourceOffset);
    String keyScope = processorId + "\0rerun\0" + commit.getProcessorVersion();
    var ids = new DerivedIds(stream, keyScope, sourceOffset, source);
    ReplacedOutcomes.recordFollowUp(
        stream,
        processorId,
        source,
        output.toBuilder().clearEmittedEvents().clearTimerChanges().build());
    for (String key : output.getCancelledSupersedeKeysList()) {
      if (!isHeldByLaterEvent(stream, processorId, key, sourceOffset)) {
        ObligationWriter.cancelByKey(stream, processorId, key);
      }
    }
    // The operator has denied the work of such an event, so its new obligations are not withheld.
    StreamRecord origin =
        new RerunRules(stream, processorId).predatesLoss(source)
            ? stream.createRecord().build()
            : source;
    TraceContext trace = EventOutputs.getOutputTrace(stream, commit, output, source);
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < output.getObligationsCount(); index++) {
      ObligationRecorded.Builder recorded =
          EventOutputs.createObligation(stream, commit, output, index, trace, ids).setRerun(true);
      String key = recorded.getRequest().getSupersedeKey();
      boolean superseded = isHeldByLaterEvent(stream, processorId, key, sourceOffset);
      if (superseded) {
        recorded.getRequestBuilder().clearSupersedeKey();
      }
      long offset =
          ObligationWriter.recordObligation(
              stream, recorded, RecordEvents.getTimeMs(source), origin);
      if (superseded) {
        // The record names its key, although the later event's obligation continues to hold it.
        StreamRecord.Builder record = stream.state.log.getRecord(stream.keys, offset).toBuilder();
        record.getObligationRecordedBuilder().setRequest(output.getObligations(index));
        stream.replaceRecord(offset, record);
      }
      Cause cause =
          superseded ? Cause.CAUSE_SUPERSEDED : scan.findLaterWithdrawal(key, sourceOffset);
      if (cause != null) {
        ObligationWriter.updateObligation(
            stream,
            offset,
            EffectRules.withdraw(stream.state.getOpenObligation(stream.keys, offset), cause, ""));
      }
      offsets.add(offset);
    }
    if (stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      DiscardedOutputs.recordOutput(stream, commit, output, origin, ids, trace, mark);
    }
    return offsets;
  }

  /** Whether an open obligation of an event after {@code sourceOffset} has the key. */
  public static boolean isHeldByLaterEvent(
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
                .log
                .getRecord(stream.keys, holder.getOffset())
                .getObligationRecorded()
                .getSourceOffset()
            > sourceOffset;
  }

  /**
   * @param offset of the first event that is not run again, or -1 if that is unknown
   */
  private static void recordReplacedVersion(
      StreamWriter stream, Checkpoint checkpoint, int version, long offset) {
    recordRefusal(
        stream,
        checkpoint.getProcessorId(),
        offset,
        "Version %d replaced version %d, so the rerun ends%s"
            .formatted(
                version, checkpoint.getRerunVersion(), offset < 0 ? "" : " before this event"));
  }

  private static void recordRefusal(
      StreamWriter stream, String processorId, long offset, String reason) {
    OperatorAction.Builder action =
        OperatorAction.newBuilder()
            .setAction("skip_rerun")
            .setOperator("rerun")
            .setComment(reason)
            .setProcessorId(processorId);
    appendAction(stream, offset < 0 ? action : action.setEventOffset(offset));
  }

  private static void appendAction(StreamWriter stream, OperatorAction.Builder action) {
    stream.appendRecord(stream.createRecord().setOperatorAction(action).build());
  }
}
