package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RestoreMark;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Lists the settled obligations that {@link RestorePolicy} has withheld, until each is found
 * fulfilled, dismissed, resubmitted or replaced by a rerun, and records operators' denials.
 */
public final class WithheldIndex {
  private WithheldIndex() {}

  /** A denial does not cover what a history that was lost after it has done. */
  public static void voidDenials(PartitionState state) {
    List<ProviderDefinition> providers =
        state.isApplying(Rule.CHECKED_SENT_EVENTS) && state.hasCommitted(Rule.SENT_EVENTS)
            ? SentEvents.listProviders(state.getConfiguration())
            : state.getConfiguration().getProvidersList();
    for (ProviderDefinition provider : providers) {
      ProviderCounts.Builder counts = state.editCounts(provider.getName());
      counts.setWithheldCount(counts.getWithheldCount() + counts.getDeniedCount());
      counts.clearDeniedCount();
    }
  }

  /** Unlists the obligation at {@code offset}. If it is denied, that becomes a final finding. */
  public static void dismissObligation(StreamWriter stream, long offset) {
    if (awaitsResubmit(stream, offset)) {
      OutcomeResolutions.reportDenial(stream, offset);
    } else if (isListed(stream.state, stream.keys, offset)) {
      LaneProgress.recordWork(stream, offset, getRecorded(stream, offset));
    }
    removeObligation(stream, offset);
  }

  /**
   * Keeps a bulk resubmit from sending the listed obligation at {@code offset}. It stays listed,
   * because a lost history may have sent it. Returns false if it is already withdrawn.
   */
  public static boolean cancelObligation(StreamWriter stream, long offset) {
    if (getRecorded(stream, offset).getRestoreMark().getWithdrawalCause() != Cause.CAUSE_NONE) {
      return false;
    }
    changeMark(stream, offset, mark -> mark.setWithdrawalCause(Cause.CAUSE_CANCELLED));
    return true;
  }

  /** Whether the obligation at {@code offset} is listed as denied. */
  public static boolean awaitsResubmit(StreamWriter stream, long offset) {
    return isListed(stream.state, stream.keys, offset)
        && stream.state.getRestorePolicy().isDenied(getRecorded(stream, offset));
  }

  public static boolean isListed(PartitionState state, StreamKeys keys, long offset) {
    return state.getRestorePolicy().lossyCount() > 0
        && state.store.get(keys.createKey(Table.WITHHELD, offset), OffsetValue.parser()) != null;
  }

  /** Does nothing unless the obligation at {@code offset} is listed. */
  public static void removeObligation(StreamWriter stream, long offset) {
    if (!isListed(stream.state, stream.keys, offset)) {
      return;
    }
    ObligationRecorded recorded = getRecorded(stream, offset);
    stream.store.delete(stream.keys.createKey(Table.WITHHELD, offset));
    addCount(stream, recorded, -1);
    Key key = createKey(stream, recorded.getProcessorId(), recorded.getRequest().getSupersedeKey());
    OffsetValue holder = stream.store.get(key, OffsetValue.parser());
    if (holder != null && holder.getOffset() == offset) {
      stream.store.delete(key);
    }
  }

  /** Must follow the record of {@code outcome}. */
  static void recordOutcome(
      StreamWriter stream, long offset, OpenObligation obligation, Outcome outcome) {
    if (outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED) {
      LaneProgress.recordWork(stream, offset, getRecorded(stream, offset));
      return;
    }
    Cause withdrawal =
        EffectRules.isWithdrawn(obligation)
            ? obligation.getWithdrawalCause()
            : obligation.getDeferredWithdrawalCause();
    ObligationRecorded recorded =
        changeMark(stream, offset, mark -> mark.setWithheld(true).setWithdrawalCause(withdrawal));
    stream.store.insert(stream.keys.createKey(Table.WITHHELD, offset), StreamWriter.EMPTY_VALUE);
    addCount(stream, recorded, 1);
    String supersedeKey = recorded.getRequest().getSupersedeKey();
    if (!supersedeKey.isEmpty() && withdrawal == Cause.CAUSE_NONE) {
      stream.store.put(
          createKey(stream, recorded.getProcessorId(), supersedeKey),
          OffsetValue.newBuilder().setOffset(offset).build());
    }
  }

  /** Must follow the note with {@code finding}. */
  static void recordFinding(StreamWriter stream, long offset, Outcome finding) {
    if (finding.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED) {
      LaneProgress.recordWork(stream, offset, getRecorded(stream, offset));
      removeObligation(stream, offset);
      return;
    }
    StreamRecord record = stream.state.log.getStoredRecord(stream.keys, offset);
    if (!stream.state.isApplying(Rule.WITHHELD_WORK)
        || !stream.state.getRestorePolicy().requiresDenial(record)
        || finding.getOperator().isEmpty()
        || !OutcomeResolutions.deniesEffect(finding)) {
      return;
    }
    int recoveryCount = stream.state.getConfiguration().getRecoveryCount();
    ObligationRecorded denied =
        changeMark(stream, offset, mark -> mark.setDenialRecoveryCount(recoveryCount));
    if (isListed(stream.state, stream.keys, offset)) {
      addCount(stream, record.getObligationRecorded(), -1);
      addCount(stream, denied, 1);
    }
  }

  /**
   * Records that the event at {@code sourceOffset} cancels or supersedes a withheld obligation
   * after its outcome, so that no bulk resubmit revives it.
   */
  static void withdrawByKey(
      StreamWriter stream,
      String processorId,
      String supersedeKey,
      long sourceOffset,
      Cause cause) {
    if (stream.state.getRestorePolicy().lossyCount() == 0) {
      return;
    }
    Key key = createKey(stream, processorId, supersedeKey);
    OffsetValue holder = stream.store.get(key, OffsetValue.parser());
    if (holder != null
        && getRecorded(stream, holder.getOffset()).getSourceOffset() <= sourceOffset) {
      stream.store.delete(key);
      changeMark(stream, holder.getOffset(), mark -> mark.setWithdrawalCause(cause));
    }
  }

  private static void addCount(StreamWriter stream, ObligationRecorded recorded, int delta) {
    ProviderCounts.Builder counts = stream.state.editCounts(recorded.getRequest().getProvider());
    if (stream.state.getRestorePolicy().isDenied(recorded)) {
      counts.setDeniedCount(counts.getDeniedCount() + delta);
    } else {
      counts.setWithheldCount(counts.getWithheldCount() + delta);
    }
  }

  private static ObligationRecorded changeMark(
      StreamWriter stream, long offset, UnaryOperator<RestoreMark.Builder> change) {
    StreamRecord.Builder record = stream.state.log.getStoredRecord(stream.keys, offset).toBuilder();
    ObligationRecorded.Builder recorded = record.getObligationRecordedBuilder();
    recorded.setRestoreMark(change.apply(recorded.getRestoreMark().toBuilder()));
    stream.replaceRecord(offset, record);
    return record.getObligationRecorded();
  }

  private static ObligationRecorded getRecorded(StreamWriter stream, long offset) {
    return stream.state.log.getStoredRecord(stream.keys, offset).getObligationRecorded();
  }

  private static Key createKey(StreamWriter stream, String processorId, String supersedeKey) {
    return stream.keys.createKey(Table.WITHHELD_KEYS, processorId, supersedeKey);
  }
}
