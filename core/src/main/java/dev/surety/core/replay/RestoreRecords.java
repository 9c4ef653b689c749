package dev.surety.core.replay;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules.Transition;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Cause;
import dev.surety.protocol.EmitOrigin;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Passes the doubt of a recovery on through the records of an obligation, which a forgotten history
 * may have written earlier, to the work that processors derive from them.
 */
public final class RestoreRecords {
  /**
   * Beyond it, a processor that answers each failure with an obligation waits for doubt_timeout.
   */
  private static final int MAX_SETTLED_AMBIGUITY_DEPTH = 16;

  private RestoreRecords() {}

  /** Starts the record of an obligation that {@code source} causes. */
  public static StreamRecord.Builder createRecordedRecord(
      StreamWriter stream, StreamRecord source) {
    StreamRecord.Builder record = stream.createRecord(source.getRecoveryCount());
    return mayBeRepeated(stream, source)
        ? record.setForgottenTime(
            source.getForgottenTime().toBuilder()
                .setEarliestMs(RestoreAttempts.getEarliestTimeMs(source)))
        : record;
  }

  /** Starts the record of an event that {@code processorId} emits for {@code source}. */
  public static StreamRecord.Builder createEmittedRecord(
      StreamWriter stream, String processorId, long sourceOffset, StreamRecord source) {
    StreamRecord.Builder record = stream.createRecord(source.getRecoveryCount());
    if (source.hasForgottenTime()) {
      record.setForgottenTime(source.getForgottenTime());
    }
    return mayBeRepeated(stream, source)
        ? record.setEmitOrigin(
            EmitOrigin.newBuilder().setProcessorId(processorId).setSourceOffset(sourceOffset))
        : record;
  }

  /** Starts the record of an outcome. One that no forgotten history can have reached is new. */
  public static StreamRecord.Builder createSettledRecord(
      StreamWriter stream, StreamRecord recorded, OpenObligation obligation, Outcome outcome) {
    if (!mayBeRepeated(stream, recorded)) {
      return stream.createRecord(recorded.getRecoveryCount());
    }
    ForgottenTime.Builder time = boundOutcome(recorded, obligation, outcome);
    if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
        && RestoreAttempts.hasOpenAttempt(obligation)) {
      // The forgotten history probably had another outcome, under the same event id.
      time.setAmbiguityDepth(time.getAmbiguityDepth() + 1);
    }
    // No reply shows which outcome was forgotten: even an effect can have ended as outcome_unknown.
    time.setMayShareKey(true);
    time.setSettledRecoveryCount(stream.state.getConfiguration().getRecoveryCount());
    return RestoreAttempts.mayHaveReached(
            time.getEarliestMs(), stream.state.getHeader().getRecoveredAtMs())
        ? stream.createRecord(recorded.getRecoveryCount()).setForgottenTime(time)
        : stream.createRecord();
  }

  /**
   * No reply proves anything about an obligation with an ambiguous key, so none is requested.
   * Returns null unless the obligation at {@code offset} has such a key.
   */
  public static @Nullable Transition decideWithholding(
      StreamWriter stream, long offset, StreamRecord source) {
    int depth = source.getForgottenTime().getAmbiguityDepth();
    if (depth == 0 || !mayBeRepeated(stream, source)) {
      return null;
    }
    OpenObligation obligation =
        stream.state.getOpenObligation(stream.keys, offset).toBuilder()
            .setKeyWindowClosed(true)
            .build();
    if (depth > MAX_SETTLED_AMBIGUITY_DEPTH) {
      return new Transition(obligation, null);
    }
    String message =
        "A restore may have forgotten the same request under another key, or another request under this key";
    return new Transition(
        obligation, EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, message));
  }

  /** Until its absence is proved, an effect under a shared key can be that of another request. */
  public static Outcome limitFulfilment(
      StreamWriter stream, long offset, OpenObligation obligation, Outcome outcome) {
    return outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
            && RestoredDoubts.mayShareKey(stream.state, stream.keys, offset, obligation)
        ? EffectRules.createFailure(
            Cause.CAUSE_OUTCOME_UNKNOWN,
            "The provider has an effect under this key, but a restore may have forgotten another request with it")
        : outcome;
  }

  public static boolean mayBeRepeated(StreamWriter stream, StreamRecord record) {
    return stream.state.isApplying(Rule.RECOVERY_BOUNDS)
        && RestoredDoubts.mayRepeatWork(stream.state, record.getRecoveryCount());
  }

  /** Only a withdrawal can settle an obligation before its not-before time. */
  private static ForgottenTime.Builder boundOutcome(
      StreamRecord recorded, OpenObligation obligation, Outcome outcome) {
    long notBeforeMs =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_EXPIRED ? 0 : obligation.getNotBeforeMs();
    ForgottenTime.Builder time = recorded.getForgottenTime().toBuilder();
    if (!obligation.getRecordedAgain()) {
      return time.setEarliestMs(
          Math.max(Math.min(recorded.getTimeMs(), obligation.getRecordedAtMs()), notBeforeMs));
    }
    return recorded.hasForgottenTime() && notBeforeMs > recorded.getTimeMs()
        ? RestoreAttempts.boundTimer(recorded, notBeforeMs - recorded.getTimeMs()).toBuilder()
        : time.setEarliestMs(obligation.getSourceTimeMs());
  }
}
