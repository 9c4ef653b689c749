package dev.surety.core.rerun;

import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.processor.TimerOwnership;
import dev.surety.core.replay.CodeRevision;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.replay.TimerOrigins;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.RerunEvent;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides which of a stream's events one processor may run again. It changes nothing. */
public final class RerunRules {
  /**
   * Why an event is not run again.
   *
   * @param obligationOffset of the obligation that may have had an effect, or -1
   */
  public record Refusal(String reason, long obligationOffset) {}

  /** The reason of a refusal for which records are missing. */
  public static final String TRIMMED = "trimmed";

  /** An earlier selected event is not run again, and {@link #keepsOutput}. */
  public static final String EARLIER_OUTPUT = "earlier_output";

  /** See {@link LaterOutputs}. */
  public static final String LATER_OUTPUT = "later_output";

  /** An earlier release did not record which event has caused a later emitted event or timer. */
  public static final String PREDATES_UPGRADE = "predates_upgrade";

  /** The refusals that an operator can override, because the output may be unrelated. */
  public static final List<String> OVERRIDABLE_REFUSALS =
      List.of(EARLIER_OUTPUT, LATER_OUTPUT, PREDATES_UPGRADE);

  /** The id of every request that began before feature version 2. */
  static final long NO_REQUEST_ID = 0;

  private final StreamWriter stream;
  private final String processorId;

  public RerunRules(PartitionState state, String stream, String processorId) {
    this(new StreamWriter(state, stream, StateObserver.NONE, 0), processorId);
  }

  public RerunRules(StreamWriter stream, String processorId) {
    this.stream = stream;
    this.processorId = processorId;
  }

  /** Whether the checkpoint's current rebuild runs the event at {@code offset} again. */
  static boolean isPending(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, long offset) {
    if (!checkpoint.hasRerunVersion()) {
      return false;
    }
    RerunMark mark = getMark(state, keys, checkpoint, offset);
    List<Long> requestIds = checkpoint.getRerunRequestIdsList();
    return hasRequestId(mark, checkpoint)
        || ((requestIds.isEmpty() || requestIds.contains(NO_REQUEST_ID))
            && mark.hasPendingVersion()
            && mark.getPendingVersion() == checkpoint.getRerunVersion());
  }

  /** Whether a request with an id has made the event pending. Only that overrides a skip. */
  static boolean isRequested(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, long offset) {
    return hasRequestId(getMark(state, keys, checkpoint, offset), checkpoint);
  }

  private static boolean hasRequestId(RerunMark mark, Checkpoint checkpoint) {
    return !Collections.disjoint(mark.getRequestIdsList(), checkpoint.getRerunRequestIdsList());
  }

  private static RerunMark getMark(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, long offset) {
    return Objects.requireNonNullElse(
        state.store.get(createKey(keys, checkpoint.getProcessorId(), offset), RerunMark.parser()),
        RerunMark.getDefaultInstance());
  }

  /** Returns the first offset that a rebuild delivers. */
  public long getStartOffset() {
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    return checkpoint != null
        ? Math.max(checkpoint.getStartOffset(), checkpoint.getMinStartOffset())
        : HeadUpdater.getOffsets(
                stream.state.getHead(stream.keys), stream.state.getProcessorIndex(processorId))
            .getStartOffset();
  }

  /** Returns the first offset that awaits its first delivery. */
  public long getEndOffset() {
    Checkpoint checkpoint = stream.findCheckpoint(processorId);
    long endOffset = stream.getAbsenceOffset(processorId);
    return checkpoint != null
            && (checkpoint.getCursor() < checkpoint.getPendingEnd()
                || CheckpointPhases.isScanningKeys(checkpoint))
        ? Math.min(endOffset, CheckpointPhases.getProcessedEndOffset(checkpoint))
        : endOffset;
  }

  /** Returns null if {@code version} may run {@code event} again. */
  public @Nullable Refusal findRefusal(RerunEvent event, int version) {
    return findRefusal(event.getOffset(), loadMark(event), version);
  }

  @Nullable Refusal findRefusal(long eventOffset, RerunMark mark, int version) {
    if (mark.getCompletedVersionsList().contains(version)) {
      return new Refusal("already_rerun", -1);
    }
    // A forgotten history may have rerun the event, or resubmitted one of its obligations.
    StreamRecord event = stream.state.log.getRecord(stream.keys, eventOffset);
    if (RestoredDoubts.mayRepeatWork(stream.state, event.getRecoveryCount())
        || (predatesLoss(event) && mark.getObligationOffsetsCount() == 0)) {
      return new Refusal("predates_restore", -1);
    }
    if (ReplacedOutcomes.hasTrimmedObligation(stream.state, stream.keys, event)) {
      return new Refusal(TRIMMED, -1);
    }
    if (ReplacedOutcomes.isReplaced(stream.state, stream.keys, event)) {
      return new Refusal("replaced", -1);
    }
    if (event.hasTimerFired()
        && TimerOwnership.excludesTimer(
            stream.state.getProcessor(processorId), event.getTimerFired().getName())) {
      return new Refusal("undeclared_timer", -1);
    }
    if (!stream.state.hasCommitted(Rule.BUILD_IDS)
        && TimerOrigins.isNewerTimer(stream.state, event, new CodeRevision(version, 0))) {
      return new Refusal("newer_timer", -1);
    }
    for (long offset : mark.getObligationOffsetsList()) {
      Refusal refusal = findPossibleEffect(offset);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  /** Like {@link #findRefusal(RerunEvent, int)}, for a mark that a leader's search has allowed. */
  @Nullable Refusal findCheckedRefusal(long eventOffset, RerunMark mark, int version) {
    Refusal refusal = findRefusal(eventOffset, mark, version);
    if (refusal != null || !stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      return refusal;
    }
    if (!mark.hasOutputCheck()) {
      return new Refusal(PREDATES_UPGRADE, -1);
    }
    return OutputChecks.isOutdated(stream, processorId, eventOffset, mark)
        ? new Refusal(LATER_OUTPUT, -1)
        : null;
  }

  /**
   * Whether {@code event} has an output that a rebuild by {@code version} may not reproduce. Work
   * that the new code leaves to a later event is then done twice. An obligation without an effect
   * counts too, because a processor can carry its outcome forward.
   */
  public boolean keepsOutput(RerunEvent event, int version) {
    RerunMark mark = loadMark(event);
    return !mark.getCompletedVersionsList().contains(version)
        && (mark.getObligationOffsetsList().stream()
                .anyMatch(offset -> offset >= mark.getReplacedUntilOffset())
            || IndirectOutputs.findOutput(stream, processorId, event.getOffset()) != null);
  }

  public boolean isReplaced(ObligationRecorded recorded, long offset) {
    RerunMark mark = findMark(recorded.getSourceOffset());
    return mark != null && offset < mark.getReplacedUntilOffset();
  }

  /**
   * Returns the offset of an obligation or copy of the rerun that has replaced the one at {@code
   * offset}, if it has an effect or may have got one since the last lossy recovery. Otherwise -1.
   */
  public long findReplacementWithEffect(ObligationRecorded replaced, long offset) {
    RerunMark mark = findMark(replaced.getSourceOffset());
    if (mark == null || offset >= mark.getReplacedUntilOffset()) {
      return -1;
    }
    return mark.getObligationOffsetsList().stream()
        .filter(firstOffset -> firstOffset >= mark.getReplacedUntilOffset())
        .flatMap(firstOffset -> listChainOffsets(firstOffset).stream())
        .filter(this::mayHaveEffectInThisHistory)
        .findFirst()
        .orElse(-1L);
  }

  /** Returns {@code firstOffset}, and then the offset of each resubmitted copy. */
  public List<Long> listChainOffsets(long firstOffset) {
    List<Long> offsets = new ArrayList<>(List.of(firstOffset));
    while (getRecorded(offsets.getLast()).hasResubmittedAsOffset()) {
      offsets.add(getRecorded(offsets.getLast()).getResubmittedAsOffset());
    }
    return offsets;
  }

  private ObligationRecorded getRecorded(long offset) {
    return stream.state.log.getRecord(stream.keys, offset).getObligationRecorded();
  }

  private boolean mayHaveEffectInThisHistory(long offset) {
    StreamRecord record = stream.state.log.getRecord(stream.keys, offset);
    ObligationRecorded recorded = record.getObligationRecorded();
    if (predatesLoss(record)) {
      return recorded.hasSettledOffset()
          && OutcomeResolutions.isKnownToBeFulfilled(stream, recorded);
    }
    return !recorded.hasSettledOffset() || !OutcomeResolutions.isAbsenceProven(stream, recorded);
  }

  /** Returns the obligations of every run of {@code event}, without their resubmitted copies. */
  public List<Long> listObligationOffsets(RerunEvent event) {
    return loadMark(event).getObligationOffsetsList();
  }

  RerunMark loadMark(RerunEvent event) {
    RerunMark mark = findMark(event.getOffset());
    if (mark == null) {
      return RerunMark.newBuilder()
          .addAllObligationOffsets(event.getObligationOffsetsList())
          .build();
    }
    if (!stream.state.isApplying(Rule.LATER_OUTPUTS)) {
      return mark;
    }
    // Release 0.4.0 could overlook some of the first run's obligations.
    var offsets = new TreeSet<>(mark.getObligationOffsetsList());
    offsets.addAll(event.getObligationOffsetsList());
    return mark.toBuilder().clearObligationOffsets().addAllObligationOffsets(offsets).build();
  }

  @Nullable RerunMark findMark(long eventOffset) {
    return stream.store.get(createKey(stream.keys, processorId, eventOffset), RerunMark.parser());
  }

  static Key createKey(StreamKeys keys, String processorId, long eventOffset) {
    return keys.createKey(Table.RERUNS, processorId, Long.toString(eventOffset));
  }

  /** Checks the obligation at {@code firstOffset} and the chain of its resubmitted copies. */
  private @Nullable Refusal findPossibleEffect(long firstOffset) {
    for (long offset = firstOffset; ; ) {
      ObligationRecorded recorded = getRecorded(offset);
      Refusal refusal = findPossibleEffect(offset, recorded);
      if (refusal != null) {
        return refusal;
      }
      if (!recorded.hasResubmittedAsOffset()) {
        return isWithdrawnByProcessor(recorded) ? new Refusal("superseded", offset) : null;
      }
      offset = recorded.getResubmittedAsOffset();
    }
  }

  /** Checks only the obligation {@code recorded}, which is at {@code offset}. */
  @Nullable Refusal findPossibleEffect(long offset, ObligationRecorded recorded) {
    if (!recorded.hasSettledOffset()) {
      return new Refusal("open", offset);
    }
    if (OutcomeResolutions.requiresDenial(stream.state, stream.keys, offset)) {
      return new Refusal("predates_restore", offset);
    }
    if (!OutcomeResolutions.isAbsenceProven(stream, recorded) && !isDenied(recorded)) {
      return new Refusal(
          OutcomeResolutions.isKnownToBeFulfilled(stream, recorded) ? "fulfilled" : "unproven",
          offset);
    }
    if (OutcomeResolutions.getSettled(stream, recorded).getFollowedUp()) {
      return new Refusal("followed_up", offset);
    }
    return null;
  }

  /** Only a denial of its obligations can show that no lost history has run such an event again. */
  boolean predatesLoss(StreamRecord event) {
    return stream.state.isApplying(Rule.WITHHELD_WORK)
        && stream.state.getRestorePolicy().predatesLoss(event.getRecoveryCount());
  }

  private boolean isDenied(ObligationRecorded recorded) {
    return stream.state.getRestorePolicy().isDenied(recorded)
        && !OutcomeResolutions.isKnownToBeFulfilled(stream, recorded);
  }

  /** A rerun must not revive an intent that a later event has replaced or cancelled. */
  private boolean isWithdrawnByProcessor(ObligationRecorded recorded) {
    if (recorded.getRequest().getSupersedeKey().isEmpty()) {
      return false;
    }
    Cause cause = OutcomeResolutions.getSettled(stream, recorded).getOutcome().getCause();
    return cause == Cause.CAUSE_SUPERSEDED
        || (cause == Cause.CAUSE_CANCELLED && !isCancelledByOperator(recorded));
  }

  private boolean isCancelledByOperator(ObligationRecorded recorded) {
    if (!stream.state.isApplying(Rule.RERUN_TRACKING)) {
      return recorded.getDecisionOffsetsCount() > 0;
    }
    return recorded.getDecisionOffsetsList().stream()
        .map(
            offset ->
                stream.state.log.getRecord(stream.keys, offset).getOperatorAction().getAction())
        .anyMatch("cancel"::equals);
  }
}
