package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules.Transition;
import dev.surety.core.effect.Reservations;
import dev.surety.core.record.TraceContexts;
import dev.surety.core.replay.RestoreAttempts;
import dev.surety.core.replay.RestoreRecords;
import dev.surety.core.replay.RestoredDoubts;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.ProviderVersions;
import dev.surety.core.state.RolloutCounters;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.Objects;

/**
 * Opens, changes and settles obligations. A lane is a doubly linked list through the entries of the
 * open-obligation index, so every operation is a few point reads and never crosses a tombstone.
 */
public final class ObligationWriter {
  private ObligationWriter() {}

  public static boolean isProviderAvailable(StreamWriter stream, String name) {
    ProviderDefinition provider = stream.state.findProvider(name);
    return provider != null && !provider.getRemoved();
  }

  public static String describeUnknownProvider(StreamWriter stream, ObligationRequest request) {
    List<String> names =
        stream.state.getConfiguration().getProvidersList().stream()
            .filter(provider -> !provider.getRemoved())
            .map(ProviderDefinition::getName)
            .toList();
    return "provider: unknown provider \"%s\", expected one of %s"
        .formatted(request.getProvider(), names);
  }

  /**
   * Appends the obligation to its stream and its lane, and returns its offset. A deadline in {@code
   * recorded} replaces the TTL.
   */
  public static long recordObligation(
      StreamWriter stream,
      ObligationRecorded.Builder recorded,
      long sourceTimeMs,
      StreamRecord source) {
    int recoveryCount = source.getRecoveryCount();
    ObligationRequest request = recorded.getRequest();
    OpenObligation.Builder open =
        OpenObligation.newBuilder()
            .setProvider(request.getProvider())
            .setTarget(request.getTarget())
            .setAccount(request.getAccount())
            .setNotBeforeMs(request.getNotBeforeMs())
            .setWhenOverdueInDoubtValue(request.getWhenOverdueInDoubtValue())
            .setRecordedAtMs(stream.nowMs)
            .setSourceTimeMs(sourceTimeMs)
            .setPayloadFieldsChecked(stream.state.isApplying(Rule.CHECKED_PAYLOADS))
            .setRecoveryCount(recoveryCount);
    if (RestoredDoubts.mayRepeatWork(stream.state, recoveryCount)) {
      open.setRecordedAgain(true)
          .setSourceTimeMs(
              Math.min(open.getSourceTimeMs(), RestoreAttempts.getEarliestTimeMs(source)));
    }
    if (SentEvents.isProvider(request.getProvider())) {
      SentEventApplier.prepareObligation(stream, recorded, open, source);
    }
    long ttlMs = getTtlMs(stream, request);
    if (recorded.hasExpiresAtMs()) {
      open.setExpiresAtMs(recorded.getExpiresAtMs());
    } else if (ttlMs >= 0) {
      long expiresAtMs = Math.min(sourceTimeMs + ttlMs, InputValidator.MAX_TIME_MS);
      recorded.setExpiresAtMs(expiresAtMs);
      open.setExpiresAtMs(expiresAtMs);
    }
    CopyOrigins.recordOrigin(stream, recorded);
    boolean followsPolicy = stream.state.isApplying(Rule.WITHHELD_WORK);
    StreamRecord record =
        (followsPolicy
                ? stream.createDescendant(source)
                : RestoreRecords.createRecordedRecord(stream, source))
            .setObligationRecorded(recorded)
            .build();
    long offset = stream.appendRecord(record);
    RestorePolicy policy = stream.state.getRestorePolicy();
    if (followsPolicy && policy.lossyCount() > 0) {
      open.setRecordedAgain(policy.predatesLoss(recoveryCount));
      ProviderDefinition provider = stream.state.getCurrentProvider(request.getProvider());
      open = policy.checkObligation(open.build(), record, provider).toBuilder();
    }
    if (!request.getSupersedeKey().isEmpty()) {
      Key key = createSupersedeKey(stream, recorded.getProcessorId(), request.getSupersedeKey());
      withdrawByKey(stream, key, Cause.CAUSE_SUPERSEDED);
      WithheldIndex.withdrawByKey(
          stream,
          recorded.getProcessorId(),
          request.getSupersedeKey(),
          recorded.getSourceOffset(),
          Cause.CAUSE_SUPERSEDED);
      stream.store.put(key, OffsetValue.newBuilder().setOffset(offset).build());
    }
    if (!open.getWithheld()) {
      LaneProgress.recordWork(stream, offset, record.getObligationRecorded());
    }
    linkObligation(stream, offset, open);
    stream.addOpenObligationCount(1);
    ProviderCounts.Builder counts = stream.state.editCounts(request.getProvider());
    counts.setOpenCount(counts.getOpenCount() + 1);
    if (!followsPolicy) {
      withholdIfAmbiguous(stream, offset, source);
    } else if (open.getWithheld() && !open.getInWithheldLoop()) {
      settleObligation(stream, offset, open.build(), WithheldApplier.WITHHELD_OUTCOME);
    } else if (open.getWithheld()) {
      WithheldLoops.recordDelay(stream, offset);
    } else if (policy.lossyCount() > 0 && !recorded.hasResubmittedFromOffset()) {
      WithheldLoops.endDelays(stream, /* restartsCount= */ false);
    }
    return offset;
  }

  public static void cancelByKey(StreamWriter stream, String processorId, String supersedeKey) {
    Key key = createSupersedeKey(stream, processorId, supersedeKey);
    withdrawByKey(stream, key, Cause.CAUSE_CANCELLED);
    WithheldIndex.withdrawByKey(
        stream, processorId, supersedeKey, Long.MAX_VALUE, Cause.CAUSE_CANCELLED);
  }

  /** Stores a changed obligation, or records its outcome if it is withdrawn without doubt (R1). */
  public static void updateObligation(StreamWriter stream, long offset, OpenObligation obligation) {
    obligation = EffectRules.applyDeferredWithdrawal(obligation);
    // If the disks are images, a history that they lack may have sent the obligation.
    if (EffectRules.isWithdrawn(obligation)
        && !EffectRules.mayHaveEffect(obligation)
        && !stream.state.getConfiguration().getAwaitsDiskConfirmation()) {
      settleObligation(stream, offset, obligation, EffectRules.getWithdrawalOutcome(obligation));
    } else {
      storeObligation(stream, offset, recordWithdrawalIndex(stream, offset, obligation));
    }
  }

  private static OpenObligation recordWithdrawalIndex(
      StreamWriter stream, long offset, OpenObligation obligation) {
    return EffectRules.isWithdrawn(obligation)
            && stream.state.hasBarrier()
            && stream.state.isApplying(Rule.ARCHIVED_ABORTS)
            && !EffectRules.isWithdrawn(stream.state.getOpenObligation(stream.keys, offset))
        ? obligation.toBuilder().setBarrierIndex(stream.state.getEntryIndex()).build()
        : obligation;
  }

  /** Removes the open entry, which is what makes a second outcome impossible. */
  public static void settleObligation(
      StreamWriter stream, long offset, OpenObligation obligation, Outcome outcome) {
    CleanupApplier.scheduleCleanup(stream, offset, obligation, outcome);
    ObligationIndexes.replaceEntries(stream, offset, null);
    stream.store.delete(stream.keys.createKey(Table.OPEN_OBLIGATIONS, offset));
    unlinkObligation(stream, obligation, outcome);
    // A restore that lacks this outcome repeats the call, which can give another result.
    if (stream.state.hasBarrier()
        && outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        && wasRepeatable(stream, obligation)) {
      stream.delayReadsUntilArchived();
    } else if (stream.state.hasBarrier()
        && stream.state.isApplying(Rule.ARCHIVED_FULFILMENTS)
        && !SentEvents.isProvider(obligation.getProvider())) {
      // After a restore, the provider may be unable to prove the effect again.
      stream.delayOutcomeReadsUntilArchived();
    }
    stream.addOpenObligationCount(-1);
    StreamRecord record = stream.state.log.getStoredRecord(stream.keys, offset);
    ObligationRecorded recorded = record.getObligationRecorded();
    ObligationSettled.Builder settled =
        ObligationSettled.newBuilder()
            .setObligationOffset(offset)
            .setOutcome(outcome)
            .setIdempotencyKey(recorded.getIdempotencyKey())
            .setKeyReuseCount(recorded.getKeyReuseCount())
            .setProcessorId(recorded.getProcessorId())
            .setProvider(obligation.getProvider())
            .setTarget(obligation.getTarget())
            .setTag(recorded.getRequest().getTag())
            .setOperation(recorded.getRequest().getOperation())
            .setHistory(obligation.getHistory());
    StreamRecord.Builder settledRecord =
        stream.state.isApplying(Rule.WITHHELD_WORK)
            ? stream
                .createDescendant(record)
                .setRecoveryCount(CopyOrigins.getOutcomeRecoveryCount(record))
            : RestoreRecords.createSettledRecord(stream, record, obligation, outcome);
    if (stream.state.isApplying(Rule.SOURCE_EVENTS)) {
      settled
          .setSourceOffset(recorded.getSourceOffset())
          .setSourceEventId(recorded.getSourceEventId());
    }
    if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
        && obligation.getAccepted()
        && stream.state.isApplying(Rule.PENDING_OUTCOMES)) {
      settled.setPendingUntilMs(
          obligation.getAcceptanceInDoubt() ? obligation.getDoubtStartedAtMs() : stream.nowMs);
    }
    inheritTrace(stream, settledRecord, recorded);
    if (obligation.getWithheld()) {
      settledRecord.setWithheldDepth(record.getWithheldDepth() + 1);
    }
    long settledOffset =
        stream.appendRecord(
            settledRecord
                .setTimeMs(getOutcomeTimeMs(stream, obligation))
                .setObligationSettled(settled)
                .build());
    ObligationRecorded.Builder finished = recorded.toBuilder().setSettledOffset(settledOffset);
    SentPositions.recordOutcome(stream, offset, finished, outcome);
    stream.replaceRecord(offset, record.toBuilder().setObligationRecorded(finished));
    releaseSupersedeKey(stream, offset, recorded);
    if (obligation.getWithheld()) {
      WithheldIndex.recordOutcome(stream, offset, obligation, outcome);
    }
    countOutcome(stream, offset, obligation.getProvider(), outcome);
    RolloutCounters.countOutcome(stream, recorded, obligation.getRecordedAtMs(), outcome);
    if (outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
        && !stream.state.isApplyingUnversionedEntry()) {
      EffectLatency.recordLatency(stream, obligation);
    }
    stream.observer.onObligationSettled(stream.keys.getStream(), offset, obligation);
  }

  static StreamRecord.Builder inheritTrace(
      StreamWriter stream, StreamRecord.Builder record, ObligationRecorded recorded) {
    return !recorded.getTraceparent().isEmpty() && stream.state.isApplying(Rule.TRACE_CONTEXTS)
        ? record.setTrace(TraceContexts.getContext(recorded))
        : record;
  }

  /** The time can step back between a withdrawal at the deadline and the proof of its outcome. */
  private static long getOutcomeTimeMs(StreamWriter stream, OpenObligation obligation) {
    boolean overdue = obligation.getWithdrawalCause() == Cause.CAUSE_DEADLINE;
    return overdue && !stream.state.isApplyingUnversionedEntry()
        ? Math.max(stream.nowMs, obligation.getExpiresAtMs())
        : stream.nowMs;
  }

  /** Returns -1 for no expiry. */
  private static long getTtlMs(StreamWriter stream, ObligationRequest request) {
    if (request.hasTtlMs()) {
      return request.getTtlMs();
    }
    var staleness =
        Objects.requireNonNull(stream.state.findProvider(request.getProvider())).getStaleness();
    return staleness.hasDefaultTtlMs() && !request.getNeverExpires()
        ? staleness.getDefaultTtlMs()
        : -1;
  }

  private static void withdrawByKey(StreamWriter stream, Key key, Cause cause) {
    OffsetValue entry = stream.store.get(key, OffsetValue.parser());
    if (entry == null) {
      return;
    }
    OpenObligation obligation = stream.state.getOpenObligation(stream.keys, entry.getOffset());
    Contract contract = stream.state.getProvider(obligation).getContract();
    if (EffectRules.canCancel(obligation, contract)
        || stream.state.isApplying(Rule.DEFERRED_WITHDRAWAL)) {
      updateObligation(
          stream, entry.getOffset(), EffectRules.withdrawOrDefer(obligation, contract, cause));
    }
  }

  private static void releaseSupersedeKey(
      StreamWriter stream, long offset, ObligationRecorded recorded) {
    String supersedeKey = recorded.getRequest().getSupersedeKey();
    if (!supersedeKey.isEmpty()) {
      Key key = createSupersedeKey(stream, recorded.getProcessorId(), supersedeKey);
      OffsetValue entry = stream.store.get(key, OffsetValue.parser());
      if (entry != null && entry.getOffset() == offset) {
        stream.store.delete(key);
      }
    }
  }

  private static void linkObligation(
      StreamWriter stream, long offset, OpenObligation.Builder open) {
    Key laneKey = stream.keys.createKey(Table.LANES, open.getProvider(), open.getTarget());
    LaneEnds ends =
        stream.addLane(open.getProvider(), open.getTarget())
            ? stream.store.get(laneKey, LaneEnds.parser())
            : null;
    if (ends == null) {
      stream.store.insert(
          laneKey, LaneEnds.newBuilder().setHeadOffset(offset).setTailOffset(offset).build());
    } else {
      OpenObligation tail = stream.state.getOpenObligation(stream.keys, ends.getTailOffset());
      storeObligation(stream, ends.getTailOffset(), tail.toBuilder().setNextOffset(offset).build());
      stream.store.put(laneKey, ends.toBuilder().setTailOffset(offset).build());
      open.setPreviousOffset(ends.getTailOffset());
    }
    OpenObligation obligation = open.build();
    ObligationIndexes.insertEntries(stream, offset, obligation);
    stream.store.insert(stream.keys.createKey(Table.OPEN_OBLIGATIONS, offset), obligation);
    stream.observer.onObligationChanged(stream.keys.getStream(), offset, obligation);
  }

  private static void unlinkObligation(
      StreamWriter stream, OpenObligation removed, Outcome outcome) {
    Key laneKey = stream.keys.createKey(Table.LANES, removed.getProvider(), removed.getTarget());
    if (!removed.hasPreviousOffset() && !removed.hasNextOffset()) {
      stream.store.delete(laneKey);
      return;
    }
    LaneEnds.Builder ends =
        Objects.requireNonNull(stream.store.get(laneKey, LaneEnds.parser())).toBuilder();
    if (removed.hasPreviousOffset()) {
      OpenObligation.Builder previous =
          stream.state.getOpenObligation(stream.keys, removed.getPreviousOffset()).toBuilder();
      if (removed.hasNextOffset()) {
        previous.setNextOffset(removed.getNextOffset());
      } else {
        previous.clearNextOffset();
        ends.setTailOffset(removed.getPreviousOffset());
      }
      storeObligation(stream, removed.getPreviousOffset(), previous.build());
    }
    if (removed.hasNextOffset()) {
      OpenObligation.Builder next =
          stream.state.getOpenObligation(stream.keys, removed.getNextOffset()).toBuilder();
      if (stream.state.hasBarrier()) {
        Reservations.inheritBarrier(
            removed, outcome, wasRepeatable(stream, removed), stream.state.getEntryIndex(), next);
      }
      if (removed.hasPreviousOffset()) {
        next.setPreviousOffset(removed.getPreviousOffset());
      } else {
        next.clearPreviousOffset();
        ends.setHeadOffset(removed.getNextOffset());
        if (removed.getDoubtWatchedMs() > 0 && !stream.state.isApplying(Rule.WITHHELD_WORK)) {
          RestoreAttempts.continueDoubtWatch(
              removed,
              next,
              stream.state.getProvider(next.build()),
              stream.now,
              stream.state.isApplying(Rule.RECOVERY_BOUNDS));
        }
      }
      storeObligation(stream, removed.getNextOffset(), next.build());
    }
    stream.store.put(laneKey, ends.build());
  }

  /** The reply that settles an obligation also unpins its provider version. */
  private static boolean wasRepeatable(StreamWriter stream, OpenObligation settled) {
    long version = settled.getPinnedProviderVersion();
    ProviderDefinition provider = stream.state.getCurrentProvider(settled.getProvider());
    if (settled.hasReservation() && version != 0 && version != provider.getVersion()) {
      provider =
          ProviderVersions.loadVersion(
              stream.state, settled.getProvider(), version, settled.getAccount());
    }
    return provider.getContract().getRepeatable();
  }

  static void storeObligation(StreamWriter stream, long offset, OpenObligation obligation) {
    ObligationIndexes.replaceEntries(stream, offset, obligation);
    stream.store.put(stream.keys.createKey(Table.OPEN_OBLIGATIONS, offset), obligation);
    stream.observer.onObligationChanged(stream.keys.getStream(), offset, obligation);
  }

  private static void countOutcome(
      StreamWriter stream, long offset, String provider, Outcome outcome) {
    ProviderCounts.Builder counts = stream.state.editCounts(provider);
    counts.setOpenCount(counts.getOpenCount() - 1);
    switch (outcome.getKind()) {
      case OUTCOME_KIND_FULFILLED -> counts.setFulfilledCount(counts.getFulfilledCount() + 1);
      case OUTCOME_KIND_EXPIRED -> counts.setExpiredCount(counts.getExpiredCount() + 1);
      case OUTCOME_KIND_FAILED -> counts.setFailedCount(counts.getFailedCount() + 1);
      case OUTCOME_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("outcome: unexpected kind " + outcome.getKind());
    }
    if (outcome.getCause() == Cause.CAUSE_DEADLINE && !stream.state.isApplyingUnversionedEntry()) {
      counts.setMissedDeadlineCount(counts.getMissedDeadlineCount() + 1);
    }
    if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
      OutcomeResolutions.requireManualResolution(stream, offset, provider);
    }
  }

  private static Key createSupersedeKey(StreamWriter stream, String processorId, String key) {
    return stream.keys.createKey(Table.SUPERSEDE_KEYS, processorId, key);
  }

  private static void withholdIfAmbiguous(StreamWriter stream, long offset, StreamRecord source) {
    Transition transition = RestoreRecords.decideWithholding(stream, offset, source);
    if (transition == null) {
      return;
    }
    if (transition.outcome() == null) {
      updateObligation(stream, offset, transition.obligation());
    } else {
      settleObligation(stream, offset, transition.obligation(), transition.outcome());
    }
  }
}
