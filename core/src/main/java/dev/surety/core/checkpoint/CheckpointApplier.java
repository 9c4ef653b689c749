package dev.surety.core.checkpoint;

import dev.surety.core.obligation.ObligationWriter;
import dev.surety.core.processor.EventOutputs;
import dev.surety.core.processor.StateChanges;
import dev.surety.core.processor.StateChunks;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.processor.TimerApplier;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.record.TraceContexts;
import dev.surety.core.replay.Builds;
import dev.surety.core.replay.CodeRevision;
import dev.surety.core.replay.RestoreOrder;
import dev.surety.core.replay.RestoreRecords;
import dev.surety.core.replay.StateWriters;
import dev.surety.core.rerun.IndirectOutputs;
import dev.surety.core.rerun.OutputChecks;
import dev.surety.core.rerun.ReplaceableOutcomes;
import dev.surety.core.rerun.ReplacedOutcomes;
import dev.surety.core.rerun.RerunApplier;
import dev.surety.core.state.AddedTypes;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.RolloutCounters;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StateUpdate;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.stream.EmitChains;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TimerOrigin;
import dev.surety.protocol.TraceContext;
import dev.surety.protocol.UndeclaredEvents;
import java.util.ArrayList;
import java.util.List;

/** Applies a processor's commit, which is conditional on the old checkpoint. */
public final class CheckpointApplier {
  private CheckpointApplier() {}

  public static CommandResult applyCommit(StreamWriter stream, Commit commit) {
    Checkpoint checkpoint = stream.findCheckpoint(commit.getCondition());
    if (checkpoint == null
        || checkpoint.hasUnmergedChanges()
        || (commit.hasProcessorVersion()
            && Rollouts.isBarred(
                stream.state.getConfiguration(),
                checkpoint.getProcessorId(),
                commit.getProcessorVersion()))
        || commit.getNewCursor() <= checkpoint.getCursor()
        || commit.getNewCursor() > checkpoint.getPendingEnd()
        || commit.getNewCursor() > stream.getAbsenceOffset(checkpoint.getProcessorId())
        || (stream.state.isApplying(Rule.LATER_OUTPUTS)
            && ReplaceableOutcomes.conflictsWithRerun(stream, commit))) {
      return CommandResult.STALE;
    }
    stream.state.log.requireRetained(stream.keys, checkpoint.getCursor());
    boolean isKeyScan = CheckpointPhases.isScanningKeys(checkpoint);
    long previousOffset = checkpoint.getCursor() - 1;
    for (EventOutput output : commit.getOutputsList()) {
      long offset = output.getSourceOffset();
      if (offset <= previousOffset || offset >= commit.getNewCursor()) {
        return rejectAsInvalid("source_offset: " + offset + " is repeated or was not delivered");
      }
      previousOffset = offset;
      for (ObligationRequest request : output.getObligationsList()) {
        if ((offset >= checkpoint.getRebuildUntilOffset() || checkpoint.hasRerunVersion())
            && !isKeyScan
            && !ObligationWriter.isProviderAvailable(stream, request.getProvider())) {
          return rejectAsInvalid(ObligationWriter.describeUnknownProvider(stream, request));
        }
      }
    }
    for (SpilledValue spliced : commit.getSplicedValuesList()) {
      if (commit.hasStateTotals()
          || SpilledValues.findListedValue(checkpoint, spliced.getKey()) == null) {
        return rejectAsInvalid("spliced_values: \"" + spliced.getKey() + "\" cannot be spliced");
      }
    }
    boolean hasBuildIds = stream.state.isApplying(Rule.BUILD_IDS);
    CodeRevision revision = hasBuildIds ? null : Builds.getRevision(stream.state, commit);
    StateUpdate changes =
        commit.hasStateTotals()
            ? new StateChunks(stream, commit, revision)
            : new StateChanges(
                stream,
                checkpoint,
                EncodedStateEntries.listChanges(commit),
                commit.getSplicedValuesList(),
                revision);
    if (changes.getStateBytes() > Limits.MAX_STATE_BYTES) {
      return rejectAsInvalid(
          "state: the limit is %d bytes, actual %d"
              .formatted(Limits.MAX_STATE_BYTES, changes.getStateBytes()));
    }
    List<EventOutput> firstRunOutputs = new ArrayList<>(commit.getOutputsCount());
    for (EventOutput output : commit.getOutputsList()) {
      if (!isKeyScan && isFirstRun(stream, checkpoint, output.getSourceOffset())) {
        firstRunOutputs.add(output);
      }
    }
    var emitChains = new EmitChains(stream);
    String emitError = emitChains.addOutputs(firstRunOutputs);
    if (emitError != null) {
      return rejectAsInvalid(emitError);
    }
    emitChains.storeCounts();
    RolloutCounters.countEvents(
        stream, checkpoint.getProcessorId(), commit.getProcessorVersion(), commit.getEventCount());
    Checkpoint.Builder result =
        checkpoint.toBuilder().setCursor(commit.getNewCursor()).setEpoch(commit.getNewEpoch());
    changes.storeInto(result);
    if (commit.getNewCursor() > checkpoint.getFailure().getEventOffset()) {
      result.clearFailure();
    }
    if (revision == null) {
      StateRebuilds.recordCommit(stream.state, checkpoint, result, commit, changes);
    } else if (stream.state.isApplying(Rule.STATE_WRITERS)) {
      StateWriters.recordCommit(stream.state, checkpoint, result, revision, changes);
    }
    if (stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      OutputChecks.recordFirstRuns(stream, result, firstRunOutputs);
      ReplaceableOutcomes.recordCommit(stream, result, commit);
    }
    AddedTypes.removePassedRanges(result);
    stream.setCheckpoint(result);
    if (checkpoint.hasRerunVersion() && !stream.state.needsRebuild(checkpoint)) {
      RerunApplier.applyCommit(stream, checkpoint, commit);
    }
    if (result.getRebuildingBuildId() != 0) {
      StateRebuilds.finishRebuild(stream, checkpoint.getProcessorId());
    }
    for (EventOutput output : firstRunOutputs) {
      applyOutput(stream, commit, output);
    }
    if (commit.hasUndeclaredEvents()) {
      recordUndeclaredEvents(stream, checkpoint.getProcessorId(), commit.getUndeclaredEvents());
    }
    return CommandResult.APPLIED;
  }

  private static boolean isFirstRun(StreamWriter stream, Checkpoint checkpoint, long offset) {
    return offset >= checkpoint.getRebuildUntilOffset()
        && (checkpoint.getBacklogTypesCount() == 0
            || AddedTypes.getTreatment(
                    checkpoint, offset, stream.state.log.getStoredRecord(stream.keys, offset))
                == AddedTypes.Treatment.RUN);
  }

  private static void recordUndeclaredEvents(
      StreamWriter stream, String processorId, UndeclaredEvents events) {
    stream.state.addUndeclaredEvents(events.getCount());
    OperatorAction.Builder action =
        OperatorAction.newBuilder()
            .setAction("skip_undeclared")
            .setOperator("deploy")
            .setProcessorId(processorId)
            .setEventOffset(events.getFirstOffset())
            .setComment(
                "Unprocessed events of types that only earlier deploys declared: %d, at offsets %d to %d"
                    .formatted(events.getCount(), events.getFirstOffset(), events.getLastOffset()));
    if (events.getImportedCount() > 0 && stream.state.isApplying(Rule.IMPORTED_EVENT_COUNTS)) {
      action.setComment(
          "%s. %d of them were imported, and must not be appended again"
              .formatted(action.getComment(), events.getImportedCount()));
    }
    stream.appendRecord(stream.createRecord().setOperatorAction(action).build());
  }

  private static void applyOutput(StreamWriter stream, Commit commit, EventOutput output) {
    boolean followsPolicy = stream.state.isApplying(Rule.WITHHELD_WORK);
    StreamRecord source =
        followsPolicy
            ? stream.state.log.getRecord(stream.keys, output.getSourceOffset())
            : RestoreOrder.readSource(stream, commit, output);
    if (ReplacedOutcomes.isReplaced(stream.state, stream.keys, source)) {
      return;
    }
    String processorId = commit.getCondition().getProcessorId();
    var ids = new DerivedIds(stream, processorId, output.getSourceOffset(), source);
    if (source.getImported()) {
      if (stream.state.isApplying(Rule.IMPORTED_TIMERS)) {
        applyTimerChanges(stream, commit, output, source, ids, TraceContext.getDefaultInstance());
      }
      return;
    }
    if (followsPolicy && source.hasProcessorParked()) {
      // It descends from the failed event. Its own count stays stored, because its id includes it.
      long eventOffset = source.getProcessorParked().getEventOffset();
      StreamRecord event =
          stream.state.log.isTrimmed(stream.keys, eventOffset)
              ? StreamRecord.getDefaultInstance() // It may predate every recovery.
              : stream.state.log.findStoredRecord(stream.keys, eventOffset);
      if (event != null && event.getRecoveryCount() < source.getRecoveryCount()) {
        source = source.toBuilder().setRecoveryCount(event.getRecoveryCount()).build();
      }
    }
    long sourceTimeMs = RecordEvents.getTimeMs(source);
    TraceContext trace = EventOutputs.getOutputTrace(stream, commit, output, source);

    ReplacedOutcomes.recordFollowUp(stream, processorId, source, output);
    IndirectOutputs.recordFirstRun(stream, processorId, output);
    for (String key : output.getCancelledSupersedeKeysList()) {
      ObligationWriter.cancelByKey(stream, processorId, key);
    }
    for (int index = 0; index < output.getObligationsCount(); index++) {
      ObligationRecorded.Builder recorded =
          EventOutputs.createObligation(stream, commit, output, index, trace, ids);
      ObligationWriter.recordObligation(stream, recorded, sourceTimeMs, source);
    }
    for (int index = 0; index < output.getEmittedEventsCount(); index++) {
      Event.Builder event =
          output.getEmittedEvents(index).toBuilder()
              .setId(ids.deriveEventId(index))
              .setSource("surety.processor");
      TraceContexts.addAttributes(
          event,
          stream.state.isApplying(Rule.INHERITED_TRACESTATE)
              ? trace
              : trace.toBuilder().clearTracestate().build());
      StreamRecord.Builder emitted =
          followsPolicy
              ? stream.createDescendant(source)
              : RestoreRecords.createEmittedRecord(
                  stream, processorId, output.getSourceOffset(), source);
      EmitChains.setRoot(stream, emitted, output.getSourceOffset(), source);
      emitted.setEmitCounted(stream.state.isApplying(Rule.LATER_OUTPUTS));
      stream.appendRecord(emitted.setOriginTimeMs(sourceTimeMs).setEvent(event).build());
    }
    applyTimerChanges(stream, commit, output, source, ids, trace);
  }

  private static void applyTimerChanges(
      StreamWriter stream,
      Commit commit,
      EventOutput output,
      StreamRecord source,
      DerivedIds ids,
      TraceContext trace) {
    String processorId = commit.getCondition().getProcessorId();
    for (int index = 0; index < output.getTimerChangesCount(); index++) {
      TimerChange change = output.getTimerChanges(index);
      TimerOrigin.Builder origin = EventOutputs.createTimerOrigin(commit, output);
      if (stream.state.isApplying(Rule.BUILD_IDS)) {
        origin.setBuildId(commit.getBuildId());
      } else {
        origin
            .setBuildNumber(Builds.getRevision(stream.state, commit).buildNumber())
            .setSourceState(change.getSourceState());
      }
      TimerApplier.applyChange(
          stream, processorId, change, ids.deriveTimerId(index), origin.build(), trace, source);
    }
  }

  private static CommandResult rejectAsInvalid(String message) {
    return new CommandResult.Rejected(ErrorCode.ERROR_CODE_INVALID, message);
  }
}
