package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.replay.RestoreAttempts;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.NoteKind;
import dev.surety.protocol.ObligationNote;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a settled obligation: its outcome and its later notes. A provider's proof
 * overrides an operator's finding.
 */
public final class OutcomeResolutions {
  private OutcomeResolutions() {}

  /** Whether a settled obligation's outcome is disproved, or nothing is known about its effect. */
  public static boolean acceptsFinding(PartitionState state, StreamKeys keys, long offset) {
    var stream = new StreamWriter(state, keys.getStream(), StateObserver.NONE, 0);
    return requiresManualResolution(stream.state, stream.keys, offset)
        || WithheldIndex.isListed(state, keys, offset)
        || requiresDenial(state, keys, offset)
        || (!state.isApplyingUnversionedEntry()
            && listFindings(stream, state.log.getRecord(keys, offset).getObligationRecorded())
                .stream()
                .allMatch(finding -> finding.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN));
  }

  /** Whether a settled obligation without a known effect lacks a denial since a lossy recovery. */
  public static boolean requiresDenial(PartitionState state, StreamKeys keys, long offset) {
    if (state.getRestorePolicy().lossyCount() == 0 || !state.isApplying(Rule.WITHHELD_WORK)) {
      return false;
    }
    StreamRecord record = state.log.getStoredRecord(keys, offset);
    return state.getRestorePolicy().requiresDenial(record)
        && !isKnownToBeFulfilled(
            new StreamWriter(state, keys.getStream(), StateObserver.NONE, 0),
            record.getObligationRecorded());
  }

  /** Appends proof that the stream does not show yet as a note. */
  static CommandResult applyEvidenceAfterOutcome(
      StreamWriter stream, long offset, Evidence evidence) {
    StreamRecord record = stream.state.log.findRecord(stream.keys, offset);
    if (record == null || !record.hasObligationRecorded()) {
      return CommandResult.STALE;
    }
    ObligationRecorded recorded = record.getObligationRecorded();
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED
        && record.getForgottenTime().getMayShareKey()
        && isUnknownAfterRestore(stream, recorded)) {
      return CommandResult.STALE; // The effect can be that of another request with the same key.
    }
    if (mayConcernCopy(stream, recorded)) {
      return CommandResult.STALE;
    }
    Outcome proof = deriveNewProof(stream, recorded, evidence);
    if (proof == null) {
      return CommandResult.STALE;
    }
    if (!stream.state.isApplyingUnversionedEntry()
        && !requiresManualResolution(stream.state, stream.keys, offset)
        && listFindings(stream, recorded).stream()
            .anyMatch(finding -> contradictsProof(finding, proof))) {
      requireManualResolution(stream, offset, recorded.getRequest().getProvider());
    }
    appendNote(stream, offset, proof);
    return CommandResult.APPLIED;
  }

  /** Whether the outcome is unknown or disproved, and no operator has dealt with it since. */
  public static boolean requiresManualResolution(
      PartitionState state, StreamKeys keys, long offset) {
    return state.store.get(keys.createKey(Table.UNKNOWN_OUTCOMES, offset), OffsetValue.parser())
        != null;
  }

  /** Returns the last of {@code notes} that resolved or corrected what was known. */
  public static @Nullable StreamRecord findEffectiveNote(
      Outcome recorded, List<StreamRecord> notes) {
    StreamRecord effective = null;
    Outcome known = recorded;
    boolean isProven = isProof(recorded);
    for (StreamRecord note : notes) {
      Outcome finding = note.getObligationNote().getFinding();
      isProven &= !isRetraction(note);
      // Unversioned entries accepted an operator's finding against a proof.
      if (isRetraction(note)
          || (classifyNote(known, finding) != NoteKind.NOTE_KIND_CONFIRMATION
              && (isProof(finding) || !isProven))) {
        effective = note;
        known = finding;
      }
      isProven |= isProof(finding);
    }
    return effective;
  }

  static void requireManualResolution(StreamWriter stream, long offset, String provider) {
    stream.store.insert(
        stream.keys.createKey(Table.UNKNOWN_OUTCOMES, offset), StreamWriter.EMPTY_VALUE);
    ProviderCounts.Builder counts = stream.state.editCounts(provider);
    counts.setOutcomeUnknownCount(counts.getOutcomeUnknownCount() + 1);
  }

  public static void finishManualResolution(StreamWriter stream, long offset, String provider) {
    if (requiresManualResolution(stream.state, stream.keys, offset)) {
      stream.store.delete(stream.keys.createKey(Table.UNKNOWN_OUTCOMES, offset));
      ProviderCounts.Builder counts = stream.state.editCounts(provider);
      counts.setOutcomeUnknownCount(counts.getOutcomeUnknownCount() - 1);
    }
  }

  public static boolean isKnownToBeFulfilled(StreamWriter stream, ObligationRecorded recorded) {
    Outcome proof = findProof(stream, recorded);
    return proof == null
        ? listFindings(stream, recorded).stream().anyMatch(OutcomeResolutions::isFulfilled)
        : isFulfilled(proof);
  }

  /** Whether the effect never happened and never will. An operator's finding is no proof. */
  public static boolean isAbsenceProven(StreamWriter stream, ObligationRecorded recorded) {
    Outcome proof = findProof(stream, recorded);
    return proof != null && deniesEffect(proof);
  }

  /** Whether the outcome or a note denies the effect, by a proof or by an operator's finding. */
  public static boolean hasDenial(StreamWriter stream, ObligationRecorded recorded) {
    return listFindings(stream, recorded).stream().anyMatch(OutcomeResolutions::deniesEffect);
  }

  public static boolean isUnknownAfterRestore(StreamWriter stream, ObligationRecorded recorded) {
    ObligationSettled settled = getSettled(stream, recorded);
    return settled.getOutcome().getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
        && RestoreAttempts.hasOpenAttempt(
            OpenObligation.newBuilder().setHistory(settled.getHistory()).build());
  }

  public static boolean isDisproved(
      StreamWriter stream, ObligationRecorded recorded, Outcome finding) {
    Outcome proof = findProof(stream, recorded);
    return proof != null && contradictsProof(finding, proof);
  }

  /** Whether {@code finding} says that the effect never happened and never will. */
  public static boolean deniesEffect(Outcome finding) {
    return !isFulfilled(finding) && finding.getCause() != Cause.CAUSE_OUTCOME_UNKNOWN;
  }

  /** Appends what was learned about a settled obligation. Its outcome stays as it is. */
  public static void appendNote(StreamWriter stream, long offset, Outcome finding) {
    StreamRecord.Builder record = stream.state.log.getRecord(stream.keys, offset).toBuilder();
    ObligationNote.Builder note =
        ObligationNote.newBuilder().setObligationOffset(offset).setFinding(finding);
    long noteOffset =
        stream.state.isApplying(Rule.REPORTED_FINDINGS)
            ? reportFinding(stream, record.build(), note)
            : stream.appendRecord(stream.createRecord().setObligationNote(note).build());
    record.getObligationRecordedBuilder().addNoteOffsets(noteOffset);
    stream.replaceRecord(offset, record);
    WithheldIndex.recordFinding(stream, offset, finding);
    if (stream.state.isApplying(Rule.RESUBMIT_CHAINS)
        && isKnownToBeFulfilled(stream, record.getObligationRecorded())) {
      withdrawOpenCopy(stream, offset);
    }
  }

  /** Records that a proof no longer holds. {@code finding} must be outcome_unknown. */
  static void retractOutcome(StreamWriter stream, long offset, Outcome finding) {
    StreamRecord.Builder record = stream.state.log.getRecord(stream.keys, offset).toBuilder();
    ObligationNote.Builder note =
        ObligationNote.newBuilder()
            .setObligationOffset(offset)
            .setFinding(finding)
            .setKind(NoteKind.NOTE_KIND_CORRECTION);
    addToFeed(stream, record.getObligationRecorded(), finding);
    long noteOffset = appendDescribedNote(stream, record.build(), note);
    record.getObligationRecordedBuilder().addNoteOffsets(noteOffset);
    stream.replaceRecord(offset, record);
    requireManualResolution(
        stream, offset, record.getObligationRecorded().getRequest().getProvider());
  }

  private static boolean isRetraction(StreamRecord note) {
    return note.getObligationNote().getKind() == NoteKind.NOTE_KIND_CORRECTION
        && note.getObligationNote().getFinding().getCause() == Cause.CAUSE_OUTCOME_UNKNOWN;
  }

  /** Completes and appends {@code note}, adds it to the outcome feed, and returns its offset. */
  private static long reportFinding(
      StreamWriter stream, StreamRecord obligation, ObligationNote.Builder note) {
    ObligationRecorded recorded = obligation.getObligationRecorded();
    ObligationSettled settled = getSettled(stream, recorded);
    StreamRecord previous = findEffectiveNote(settled.getOutcome(), listNotes(stream, recorded));
    Outcome known =
        previous == null ? settled.getOutcome() : previous.getObligationNote().getFinding();
    note.setKind(classifyNote(known, note.getFinding()));
    if (note.getKind() == NoteKind.NOTE_KIND_RESOLUTION
        && deniesEffect(note.getFinding())
        && WithheldIndex.isListed(stream.state, stream.keys, note.getObligationOffset())) {
      // A processor would retry or compensate for work that the operator is about to resubmit.
      note.setKind(NoteKind.NOTE_KIND_DENIAL);
    }
    if (note.getKind() != NoteKind.NOTE_KIND_CONFIRMATION) {
      addToFeed(stream, recorded, note.getFinding());
    }
    return appendDescribedNote(stream, obligation, note);
  }

  private static void addToFeed(StreamWriter stream, ObligationRecorded recorded, Outcome finding) {
    List<Cause> earlierCauses =
        listFindings(stream, recorded).stream().map(Outcome::getCause).distinct().toList();
    stream
        .state
        .getOutcomeLog()
        .appendFinding(
            stream.keys.getStream(),
            getSettled(stream, recorded).toBuilder().setOutcome(finding).build(),
            earlierCauses,
            stream.nowMs);
  }

  /** Tells the processors of a denial, once an operator has decided against a resubmit. */
  static void reportDenial(StreamWriter stream, long offset) {
    StreamRecord obligation = stream.state.log.getRecord(stream.keys, offset);
    ObligationNote last =
        listNotes(stream, obligation.getObligationRecorded()).getLast().getObligationNote();
    appendDescribedNote(
        stream, obligation, last.toBuilder().setKind(NoteKind.NOTE_KIND_RESOLUTION));
  }

  private static long appendDescribedNote(
      StreamWriter stream, StreamRecord obligation, ObligationNote.Builder note) {
    ObligationRecorded recorded = obligation.getObligationRecorded();
    ObligationSettled settled = getSettled(stream, recorded);
    note.setIdempotencyKey(settled.getIdempotencyKey())
        .setProcessorId(settled.getProcessorId())
        .setProvider(settled.getProvider())
        .setTarget(settled.getTarget())
        .setTag(settled.getTag())
        .setSourceOffset(recorded.getSourceOffset())
        .setSourceEventId(recorded.getSourceEventId())
        .setOperation(settled.getOperation())
        .setRecordedRecoveryCount(stream.state.getConfiguration().getRecoveryCount());
    if (recorded.hasResubmittedAsOffset()) {
      note.setResubmittedAsOffset(recorded.getResubmittedAsOffset());
    }
    // A lost history may have followed up the same obligation, so the note descends from it.
    return stream.appendRecord(
        ObligationWriter.inheritTrace(
                stream,
                stream.createRecord(CopyOrigins.getOutcomeRecoveryCount(obligation)),
                recorded)
            .setObligationNote(note)
            .build());
  }

  private static NoteKind classifyNote(Outcome known, Outcome finding) {
    if (finding.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
      return NoteKind.NOTE_KIND_CONFIRMATION;
    }
    if (known.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
      return NoteKind.NOTE_KIND_RESOLUTION;
    }
    return isFulfilled(known) == isFulfilled(finding)
        ? NoteKind.NOTE_KIND_CONFIRMATION
        : NoteKind.NOTE_KIND_CORRECTION;
  }

  /** The last resubmitted copy of an obligation that took effect would duplicate it. */
  private static void withdrawOpenCopy(StreamWriter stream, long originalOffset) {
    long offset = originalOffset;
    ObligationRecorded recorded =
        stream.state.log.getRecord(stream.keys, offset).getObligationRecorded();
    while (recorded.hasResubmittedAsOffset()) {
      offset = recorded.getResubmittedAsOffset();
      recorded = stream.state.log.getRecord(stream.keys, offset).getObligationRecorded();
    }
    OpenObligation copy = stream.state.findOpenObligation(stream.keys, offset);
    // Also if absence cannot be proved: a resend would resolve the doubt by a second effect.
    if (copy != null) {
      String message = "The obligation at offset %d, which this one repeats, took effect";
      ObligationWriter.updateObligation(
          stream,
          offset,
          EffectRules.withdrawWithoutResend(
              copy, Cause.CAUSE_CANCELLED, message.formatted(originalOffset)));
    }
  }

  /** Whether a late lookup of a withheld obligation can have found a request of its copy. */
  private static boolean mayConcernCopy(StreamWriter stream, ObligationRecorded recorded) {
    if (!recorded.getRestoreMark().getWithheld() || !recorded.hasResubmittedAsOffset()) {
      return false;
    }
    OpenObligation copy =
        stream.state.findOpenObligation(stream.keys, recorded.getResubmittedAsOffset());
    return copy == null || copy.getHistory().getAttemptCount() > 0;
  }

  private static @Nullable Outcome deriveNewProof(
      StreamWriter stream, ObligationRecorded recorded, Evidence evidence) {
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
      return isKnownToBeFulfilled(stream, recorded)
          ? null
          : EvidenceRules.createFulfilment(evidence, true);
    }
    if (stream.state.isApplyingUnversionedEntry()
        || recorded.getRestoreMark().getWithheld()
        || findProof(stream, recorded) != null) {
      return null;
    }
    OpenObligation last =
        OpenObligation.newBuilder().setHistory(getSettled(stream, recorded).getHistory()).build();
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED
        && RestoreAttempts.hasOpenAttempt(last)) {
      return null; // The provider may have pruned the effect.
    }
    Outcome outcome =
        EvidenceRules.applyProof(last, Contract.getDefaultInstance(), evidence).outcome();
    return outcome != null && deniesEffect(outcome) ? outcome : null;
  }

  /** Returns the latest finding that rests on the provider's evidence. */
  private static @Nullable Outcome findProof(StreamWriter stream, ObligationRecorded recorded) {
    return listFindings(stream, recorded).reversed().stream()
        .filter(OutcomeResolutions::isProof)
        .findFirst()
        .orElse(null);
  }

  private static List<Outcome> listFindings(StreamWriter stream, ObligationRecorded recorded) {
    List<Outcome> findings = new ArrayList<>(List.of(getSettled(stream, recorded).getOutcome()));
    for (StreamRecord note : listNotes(stream, recorded)) {
      if (isRetraction(note)) {
        findings.clear();
      }
      findings.add(note.getObligationNote().getFinding());
    }
    return findings;
  }

  private static List<StreamRecord> listNotes(StreamWriter stream, ObligationRecorded recorded) {
    return recorded.getNoteOffsetsList().stream()
        .map(offset -> stream.state.log.getRecord(stream.keys, offset))
        .toList();
  }

  private static boolean isProof(Outcome finding) {
    return finding.getOperator().isEmpty() && finding.getCause() != Cause.CAUSE_OUTCOME_UNKNOWN;
  }

  public static ObligationSettled getSettled(StreamWriter stream, ObligationRecorded recorded) {
    return stream
        .state
        .log
        .getRecord(stream.keys, recorded.getSettledOffset())
        .getObligationSettled();
  }

  private static boolean contradictsProof(Outcome finding, Outcome proof) {
    return isFulfilled(proof) ? deniesEffect(finding) : isFulfilled(finding);
  }

  private static boolean isFulfilled(Outcome finding) {
    return finding.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED;
  }
}
