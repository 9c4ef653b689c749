package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerFired;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no old work is sent before a denial, and that no work takes effect twice in all
 * histories together. Old records are those of the last backup and their descendants, which this
 * class derives from their causes, and not from recovery counts. A request's tag names its work.
 */
final class RestoreChecker {
  private final Set<String> lostEventIds = new HashSet<>();
  private final Map<String, BitSet> oldOffsets = new HashMap<>();

  /** By stream, the number of records in the last backup. */
  private final Map<String, Integer> backupRecordCounts = new HashMap<>();

  /** The old obligations that have settled unfulfilled since the last restore. */
  private final Set<ObligationId> withheldIds = new HashSet<>();

  /** The copies and reruns of old work since the last restore. Only their outcomes are old. */
  private final Set<ObligationId> copyIds = new HashSet<>();

  /** Since the last restore. */
  private final Set<ObligationId> deniedIds = new HashSet<>();

  /** Each has a stream, a processor and a name. Since the last restore. */
  private final Set<List<String>> confirmedTimers = new HashSet<>();

  /** The providers' logs, which no restore changes. */
  private final Map<String, String> appliedWorkByKey = new HashMap<>();

  private final Set<String> appliedWork = new HashSet<>();

  /** In any history. */
  private final Set<String> firedTimerIds = new HashSet<>();

  /** The sends that have left a node, and that their provider has not finished. */
  private int runningSendCount;

  void recordRestore(String stream, int keptCount, List<StreamRecord> lostRecords) {
    lostRecords.stream()
        .filter(StreamRecord::hasEvent)
        .forEach(record -> lostEventIds.add(record.getEvent().getId()));
    getOldOffsets(stream).clear();
    getOldOffsets(stream).set(0, keptCount);
    backupRecordCounts.put(stream, keptCount);
    withheldIds.clear();
    copyIds.clear();
    deniedIds.clear();
    confirmedTimers.clear();
  }

  boolean isLost(AppendRequest append) {
    return append.getEventsList().stream().anyMatch(event -> lostEventIds.contains(event.getId()));
  }

  boolean isOld(String stream, long offset) {
    return getOldOffsets(stream).get((int) offset);
  }

  void markOld(String stream, int offset) {
    getOldOffsets(stream).set(offset);
  }

  boolean isDenied(ObligationId id) {
    return deniedIds.contains(id);
  }

  boolean hasApplied(String work) {
    return appliedWork.contains(work);
  }

  boolean hasEffectUnderKey(String key) {
    return appliedWorkByKey.containsKey(key);
  }

  boolean hasFired(String timerId) {
    return firedTimerIds.contains(timerId);
  }

  void addRunningSends(int delta) {
    runningSendCount += delta;
  }

  boolean hasRunningSend() {
    return runningSendCount > 0;
  }

  /** Must precede the addition of {@code record} to its stream's {@code records}. */
  void checkRecord(String stream, List<StreamRecord> records, StreamRecord record) {
    long causeOffset = -1;
    switch (record.getBodyCase()) {
      case EVENT -> causeOffset = record.hasEmitRootOffset() ? record.getEmitRootOffset() : -1;
      case OBLIGATION_RECORDED ->
          causeOffset = checkOrigin(stream, records, record.getObligationRecorded());
      case OBLIGATION_SETTLED -> {
        ObligationSettled settled = record.getObligationSettled();
        causeOffset = settled.getObligationOffset();
        var id = new ObligationId(stream, causeOffset);
        recordFinding(id, settled.getOutcome());
        if (isOld(stream, causeOffset)) {
          checkWithheldOutcome(id, settled);
        }
      }
      case OBLIGATION_NOTE -> {
        causeOffset = record.getObligationNote().getObligationOffset();
        recordFinding(
            new ObligationId(stream, causeOffset), record.getObligationNote().getFinding());
      }
      case TIMER_FIRED -> {
        TimerFired timer = record.getTimerFired();
        firedTimerIds.add(timer.getEventId());
        if (!confirmedTimers.contains(List.of(stream, timer.getProcessorId(), timer.getName()))) {
          causeOffset = timer.getOrigin().getSourceOffset();
        }
      }
      case OPERATOR_ACTION -> {
        OperatorAction action = record.getOperatorAction();
        confirmedTimers.add(List.of(stream, action.getProcessorId(), action.getTimerName()));
      }
      case PROCESSOR_PARKED, BODY_NOT_SET -> {}
    }
    getOldOffsets(stream)
        .set(records.size(), causeOffset >= 0 && descendsFromOld(stream, causeOffset));
  }

  /** The backup can have the pending abort of an unused handle, whose obligation has settled. */
  void checkRequest(ProviderCall call, boolean isOpen) {
    ObligationId id = call.id();
    if (!isOld(id.stream(), id.offset())) {
      return;
    }
    boolean isCleanup =
        call.kind() == CallKind.CALL_KIND_ABORT && !isOpen && !withheldIds.contains(id);
    require(call.kind() == CallKind.CALL_KIND_LOOKUP || isCleanup, "old work is sent", id);
    require(isInBackup(id), "lookup of work that was recorded after the backup", id);
  }

  void checkEffect(ObligationRecorded recorded) {
    String work = recorded.getRequest().getTag();
    require(appliedWork.add(work), "work is repeated", work);
    appliedWorkByKey.put(recorded.getIdempotencyKey(), work);
  }

  void checkOutcome(ObligationSettled settled) {
    require(
        settled.getOutcome().getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED
            || settled.getTag().equals(appliedWorkByKey.get(settled.getIdempotencyKey())),
        "fulfilled by the effect of other work",
        settled);
  }

  /** Unless an operator decides, a lookup's proof fulfils it, and it is otherwise unknown. */
  private void checkWithheldOutcome(ObligationId id, ObligationSettled settled) {
    Outcome outcome = settled.getOutcome();
    if (outcome.getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED) {
      withheldIds.add(id);
    }
    boolean hasProof =
        settled.getHistory().getEvidenceList().stream()
            .anyMatch(evidence -> evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED);
    require(
        !outcome.getOperator().isEmpty()
            || (hasProof
                ? outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
                : outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN),
        "unjustified outcome of withheld work",
        settled);
  }

  private boolean descendsFromOld(String stream, long offset) {
    return isOld(stream, offset) || copyIds.contains(new ObligationId(stream, offset));
  }

  private boolean isInBackup(ObligationId id) {
    return id.offset() < backupRecordCounts.getOrDefault(id.stream(), 0);
  }

  /** Returns the offset of the record whose age {@code recorded} inherits, or -1. */
  private long checkOrigin(String stream, List<StreamRecord> records, ObligationRecorded recorded) {
    if (recorded.hasResubmittedFromOffset()) {
      var original = new ObligationId(stream, recorded.getResubmittedFromOffset());
      require(
          !isOld(stream, original.offset()) || isDenied(original),
          "old work is resubmitted without a denial",
          original);
      if (descendsFromOld(stream, original.offset())) {
        copyIds.add(new ObligationId(stream, records.size()));
      }
      return -1;
    }
    if (!recorded.getRerun()) {
      return recorded.getSourceOffset();
    }
    if (isOld(stream, recorded.getSourceOffset())) {
      copyIds.add(new ObligationId(stream, records.size()));
      require(
          deniedIds.stream()
              .filter(id -> id.stream().equals(stream))
              .map(id -> records.get((int) id.offset()).getObligationRecorded())
              .anyMatch(denied -> denied.getSourceOffset() == recorded.getSourceOffset()),
          "old work is rerun without a denial",
          recorded);
    }
    return -1;
  }

  private void recordFinding(ObligationId id, Outcome finding) {
    if (!finding.getOperator().isEmpty() && finding.getKind() == OutcomeKind.OUTCOME_KIND_EXPIRED) {
      deniedIds.add(id);
    }
  }

  private BitSet getOldOffsets(String stream) {
    return oldOffsets.computeIfAbsent(stream, unused -> new BitSet());
  }
}
