package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import dev.surety.simulation.Promises;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks each obligation's requests, effects and outcome against each other. */
final class ObligationChecker {
  private static final class Tracked {
    final ObligationRecorded recorded;
    int sendCount;
    int effectCount;
    boolean rejected;

    /** The key was barred by an abort that rule R4 allows, or before a restore. */
    boolean mayBeDeclined;

    /** Its key was recorded before a restore, so a lost history may have barred it. */
    boolean predatesRestore;

    /** The provider answers every poll from the end of the faults until it has finished. */
    boolean pendingForLong;

    /** The log has a reply that acknowledges a send, and no abort was written before that. */
    boolean isKnownJob;

    boolean abortWritten;

    /** A lookup has reported a decline under its key. */
    boolean hasDeclinedLookup;

    /** A node has received a decline in reply to one of its sends. */
    boolean hasDeclinedSend;

    /** The process that received each proof of the effect. */
    final List<NodeProcess> witnesses = new ArrayList<>();

    int committedProofCount;
    @Nullable ObligationSettled settled;

    Tracked(ObligationRecorded recorded) {
      this.recorded = recorded;
    }
  }

  private final PromiseChecker checker;
  private final Scenario scenario;

  /** False if an operator may repeat work by resubmitting an unknown outcome without a check. */
  private final boolean comparesWork;

  /** By idempotency key, the earliest date of an entry with an attempt that began a doubt. */
  private final Map<String, Long> firstAttemptTimesMs = new HashMap<>();

  private final Map<ObligationId, Tracked> obligations = new HashMap<>();
  private final Set<String> idempotencyKeys = new HashSet<>();

  /** Also has the obligations that a restore has forgotten. */
  private final Map<String, Tracked> obligationsByKey = new HashMap<>();

  private final Map<List<String>, Long> lastEffectOffsets = new HashMap<>();

  ObligationChecker(PromiseChecker checker, Scenario scenario, boolean comparesWork) {
    this.checker = checker;
    this.scenario = scenario;
    this.comparesWork = comparesWork;
  }

  /** Must precede the application of {@code batch}. */
  void recordEvidence(CommandBatch batch) {
    for (var command : batch.getCommandsList()) {
      var evidence = command.getRecordEvidence();
      if (evidence.getEvidence().getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
        getTracked(new ObligationId(command.getStream(), evidence.getOffset()))
            .committedProofCount++;
      } else if (evidence.getEvidence().getKind() == EvidenceKind.EVIDENCE_KIND_PENDING) {
        Tracked tracked = getTracked(new ObligationId(command.getStream(), evidence.getOffset()));
        tracked.isKnownJob |= !tracked.abortWritten;
      }
    }
  }

  /** While clocks disagree, an attempt that opens the key window again can predate the first. */
  void recordAttempt(PartitionState state, StreamKeys keys, long offset, long earliestMs) {
    OpenObligation open = state.findOpenObligation(keys, offset);
    boolean beginsDoubt =
        open != null
            && open.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).count() <= 1;
    firstAttemptTimesMs.merge(
        state.log.getRecord(keys, offset).getObligationRecorded().getIdempotencyKey(),
        earliestMs,
        (previousMs, timeMs) -> beginsDoubt ? Math.min(previousMs, timeMs) : previousMs);
  }

  /** Forgets the records. Only what the providers know under each key remains. */
  void clearHistory() {
    obligations.clear();
    idempotencyKeys.clear();
  }

  /** Tracks the obligations of {@code records}, which a restore has kept. */
  void restoreRecords(String stream, List<StreamRecord> records) {
    for (int offset = 0; offset < records.size(); offset++) {
      StreamRecord record = records.get(offset);
      if (record.hasObligationRecorded()) {
        checkRecord(new ObligationId(stream, offset), record);
      } else if (record.hasObligationSettled()) {
        ObligationSettled settled = record.getObligationSettled();
        getTracked(new ObligationId(stream, settled.getObligationOffset())).settled = settled;
      }
    }
  }

  /** Must follow a restore from the checker.archive. */
  void recordReservations() {
    for (ObligationId id : obligations.keySet()) {
      var keys = new StreamKeys(id.stream());
      OpenObligation open = checker.getState(id.stream()).findOpenObligation(keys, id.offset());
      if (open != null && open.hasReservation()) {
        // For rule R4, a lost attempt is as old as its reservation.
        firstAttemptTimesMs.merge(
            getTracked(id).recorded.getIdempotencyKey(),
            open.getReservation().getStartMs(),
            Math::min);
      }
    }
  }

  /** Requires that no request of a lost history can take effect, since offsets are used again. */
  void clearEffectOrder() {
    lastEffectOffsets.clear();
  }

  private void trackObligation(ObligationId id, ObligationRecorded recorded) {
    var tracked = new Tracked(recorded);
    obligations.put(id, tracked);
    Tracked beforeRestore = obligationsByKey.put(recorded.getIdempotencyKey(), tracked);
    if (beforeRestore != null) {
      tracked.effectCount = beforeRestore.effectCount;
      tracked.rejected = beforeRestore.rejected;
      tracked.mayBeDeclined = beforeRestore.mayBeDeclined;
      tracked.predatesRestore = true;
    }
  }

  private Tracked getTrackedByKey(ProviderCall call) {
    return Objects.requireNonNull(obligationsByKey.get(call.obligation().getIdempotencyKey()));
  }

  /** Each send needs an attempt of its own that is already committed. */
  void checkRequest(ProviderCall call) {
    Tracked tracked = getTracked(call.id());
    checker.restores.checkRequest(call, tracked.settled == null);
    checker.erasures.checkActivity(call.id().stream());
    tracked.abortWritten |= call.kind() == CallKind.CALL_KIND_ABORT;
    if (call.kind() == CallKind.CALL_KIND_SEND) {
      checker.time.checkSend(call);
      OpenObligation open =
          checker
              .getState(call.id().stream())
              .findOpenObligation(new StreamKeys(call.id().stream()), call.id().offset());
      var history =
          open != null ? open.getHistory() : Objects.requireNonNull(tracked.settled).getHistory();
      require(
          ++tracked.sendCount <= history.getAttemptCount(), "send without an attempt", call.id());
    }
    require(
        call.obligation().getRequest().equals(tracked.recorded.getRequest())
            && call.obligation().getIdempotencyKey().equals(tracked.recorded.getIdempotencyKey()),
        "the request differs from the obligation",
        call.id());
  }

  void recordLongPending(ProviderCall call) {
    getTrackedByKey(call).pendingForLong = true;
  }

  /** The abort ends the job, and its reply may prove nothing to the cluster. */
  void recordUntraceableAbort(ProviderCall call) {
    getTrackedByKey(call).pendingForLong = false;
  }

  void recordWitness(ProviderCall call, NodeProcess process) {
    getTracked(call.id()).witnesses.add(process);
  }

  /** Lists the effects of which a live process holds a proof that is not committed. */
  List<ObligationId> listUnrecordedEffects() {
    List<ObligationId> ids = new ArrayList<>();
    obligations.forEach(
        (id, tracked) -> {
          if (tracked.witnesses.stream().filter(NodeProcess::isAlive).count()
                  > tracked.committedProofCount
              && !checker.isErased(id.stream())) {
            ids.add(id);
          }
        });
    return ids;
  }

  /** Whether the cluster knew before its first abort that the provider had taken the work. */
  boolean abortsKnownJob(ProviderCall call) {
    return getTrackedByKey(call).isKnownJob;
  }

  void recordRejection(ProviderCall call) {
    getTrackedByKey(call).rejected = true;
  }

  void recordDecline(ProviderCall call) {
    getTrackedByKey(call).hasDeclinedLookup |= call.kind() == CallKind.CALL_KIND_LOOKUP;
    getTrackedByKey(call).hasDeclinedSend |= call.kind() == CallKind.CALL_KIND_SEND;
  }

  /** A restore may have forgotten who barred the key. */
  void recordBarredKey(ProviderCall call) {
    Tracked tracked = getTrackedByKey(call);
    tracked.mayBeDeclined |= tracked.predatesRestore;
  }

  /** The abort of a withdrawn obligation has the withdrawal's outcome, and excuses no other. */
  void recordUnrequestedAbort(ProviderCall call) {
    OpenObligation open =
        checker
            .getState(call.id().stream())
            .findOpenObligation(new StreamKeys(call.id().stream()), call.id().offset());
    if (open != null && !EffectRules.isWithdrawn(open)) {
      getTrackedByKey(call).mayBeDeclined = true;
    }
  }

  /** Returns the true time since the first attempt, plus the error that clocks have really had. */
  long getMaxAttemptAgeMs(ProviderCall call) {
    Long firstAttemptMs = firstAttemptTimesMs.get(call.obligation().getIdempotencyKey());
    return firstAttemptMs == null ? 0 : checker.time.getMaxAgeMs(firstAttemptMs);
  }

  void checkEffect(ProviderCall call) {
    ObligationId id = call.id();
    Tracked tracked = getTrackedByKey(call);
    boolean isRepeat = tracked.effectCount > 0 && call.provider().getContract().getRepeatable();
    if (isRepeat) {
      checker.archive.counts.merge("repeated_effect", 1L, Long::sum);
    } else {
      require(++tracked.effectCount == 1, "duplicate effect", id);
      checker.reruns.checkEffect(call.obligation());
      checker.reruns.checkCharge(id.stream(), call.obligation());
      if (comparesWork) {
        checker.restores.checkEffect(call.obligation());
      }
    }
    // A restore can lose a copy, whose key then belongs to its denied original again.
    if (tracked.settled != null
        && tracked.recorded.getKeyReuseCount() >= call.obligation().getKeyReuseCount()) {
      Outcome outcome = tracked.settled.getOutcome();
      require(Promises.isTrueOutcome(outcome, 1), "effect after " + outcome.getCause(), id);
    }
    var request = call.obligation().getRequest();
    Long previousOffset =
        lastEffectOffsets.put(
            List.of(id.stream(), request.getProvider(), request.getTarget()), id.offset());
    require(
        previousOffset == null
            || previousOffset < id.offset()
            || (isRepeat && previousOffset == id.offset()),
        "reordered effect",
        id);
  }

  void checkRecord(ObligationId id, StreamRecord record) {
    if (record.hasObligationRecorded()) {
      ObligationRecorded recorded = record.getObligationRecorded();
      require(
          idempotencyKeys.add(recorded.getIdempotencyKey()) || keepsOldKey(id.stream(), recorded),
          "idempotency key is reused",
          id);
      trackObligation(id, recorded);
    } else if (record.hasObligationNote()) {
      var note = record.getObligationNote();
      Tracked tracked = getTracked(new ObligationId(id.stream(), note.getObligationOffset()));
      // The operator who reports an effect after a restore has found its work under any key.
      int effectCount =
          !note.getFinding().getOperator().isEmpty()
                  && checker.restores.hasApplied(tracked.recorded.getRequest().getTag())
              ? 1
              : tracked.effectCount;
      require(Promises.isTrueOutcome(note.getFinding(), effectCount), "untrue note", id);
    } else if (record.hasObligationSettled()) {
      ObligationSettled settled = record.getObligationSettled();
      checkOutcome(
          new ObligationId(id.stream(), settled.getObligationOffset()),
          settled,
          record.getTimeMs());
    }
  }

  private void checkOutcome(ObligationId id, ObligationSettled settled, long timeMs) {
    Tracked tracked = getTracked(id);
    require(tracked.settled == null, "second outcome", id);
    tracked.settled = settled;
    if (SentEvents.isProvider(settled.getProvider())) {
      checker.sentEvents.checkOutcome(id.stream(), settled);
      return;
    }
    Outcome outcome = settled.getOutcome();
    require(Promises.isTrueOutcome(outcome, tracked.effectCount), "untrue outcome", settled);
    if (comparesWork) {
      checker.restores.checkOutcome(settled);
    }
    boolean justified =
        switch (outcome.getCause()) {
          case CAUSE_NONE, CAUSE_CANCELLED -> true;
          case CAUSE_SUPERSEDED -> !tracked.recorded.getRequest().getSupersedeKey().isEmpty();
          case CAUSE_DEADLINE ->
              tracked.recorded.hasExpiresAtMs() && timeMs >= tracked.recorded.getExpiresAtMs();
          case CAUSE_INVALID -> tracked.rejected;
          case CAUSE_DECLINED -> tracked.rejected || tracked.mayBeDeclined;
          case CAUSE_OUTCOME_UNKNOWN ->
              checker.restores.isOld(id.stream(), id.offset())
                  || (!tracked.pendingForLong
                      && (!scenario.resolvable() || !canResolveDoubt(tracked, settled)));
          case UNRECOGNIZED -> false;
        };
    require(justified, "unjustified outcome", settled);
    if (outcome.getCause() == Cause.CAUSE_DEADLINE) {
      checker.time.checkExpiry(tracked.recorded);
    }
  }

  private boolean keepsOldKey(String stream, ObligationRecorded copy) {
    var original = new ObligationId(stream, copy.getResubmittedFromOffset());
    return copy.hasResubmittedFromOffset()
        && checker.restores.isOld(stream, original.offset())
        && getTracked(original).recorded.getIdempotencyKey().equals(copy.getIdempotencyKey());
  }

  private Contract getContract(ObligationSettled settled) {
    return scenario.providers().stream()
        .filter(provider -> provider.getName().equals(settled.getProvider()))
        .findFirst()
        .orElseThrow()
        .getContract();
  }

  private boolean canResolveDoubt(Tracked tracked, ObligationSettled settled) {
    Contract contract = getContract(settled);
    // Each resend replays the error, and the decline can be that of the original's lost request.
    boolean hasAmbiguousDecline =
        contract.getCachesErrors()
            && tracked.recorded.getKeyReuseCount() > 0
            && tracked.hasDeclinedLookup
            && !tracked.isKnownJob;
    // A send can replay that decline too, and the key can be pruned before an open attempt arrives.
    hasAmbiguousDecline |=
        tracked.recorded.getKeyReuseCount() > 0
            && tracked.hasDeclinedSend
            && !tracked.isKnownJob
            && settled.getHistory().getAttemptsList().stream().anyMatch(Attempt::getOpen)
            && settled.getHistory().getAttemptCount() > 1;
    // Without keys, the decline of a retried copy can be that of an earlier attempt.
    if (!contract.hasKeyRetentionMs()
        && tracked.recorded.getKeyReuseCount() > 0
        && tracked.hasDeclinedLookup
        && tracked.isKnownJob
        && settled.getHistory().getAttemptCount() > 1) {
      return false;
    }
    return (contract.hasKeyRetentionMs() && !hasAmbiguousDecline)
        || (contract.getRepeatable()
            && !(tracked.rejected && hasOpenEarlierAttempt(settled.getHistory())))
        || contract.getAbort()
        || Contracts.canProveAbsenceByLookup(contract);
  }

  boolean hasEffect(ObligationId id) {
    return getTracked(id).effectCount > 0;
  }

  private Tracked getTracked(ObligationId id) {
    Tracked tracked = obligations.get(id);
    if (tracked == null) {
      throw new AssertionError("obligation is not recorded: " + id);
    }
    return tracked;
  }

  private static boolean hasOpenEarlierAttempt(AttemptHistory history) {
    return history.getAttemptsList().stream()
        .anyMatch(attempt -> attempt.getOpen() && attempt.getNumber() < history.getAttemptCount());
  }
}
