package dev.surety.core.obligation;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.FinishCleanup;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PendingCleanup;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;

/** Maintains the index of settled obligations whose provider still needs a cleanup call. */
public final class CleanupApplier {
  private CleanupApplier() {}

  /** Runs in the command that records {@code outcome}, before the open entry is deleted. */
  static void scheduleCleanup(
      StreamWriter stream, long offset, OpenObligation settled, Outcome outcome) {
    if (settled.getWithheld() && outcome.getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED) {
      return; // A cleanup would delete what the operator looks for, or what the copy creates.
    }
    if (needsAbort(stream.state, settled, outcome)) {
      insertCleanup(stream, offset, settled, stream.nowMs);
      return;
    }
    ProviderDefinition current = stream.state.getCurrentProvider(settled.getProvider());
    boolean usedCurrent = settled.getPinnedProviderVersion() == current.getVersion();
    if (!settled.hasHistory() || (usedCurrent && !current.getContract().getCleanup())) {
      return;
    }
    // The reply that settles an obligation also unpins its provider version.
    OpenObligation stored = stream.state.getOpenObligation(stream.keys, offset);
    ProviderDefinition provider = stream.state.getProvider(stored);
    if (!provider.getContract().getCleanup() || !EffectRules.mayHaveEffect(stored)) {
      return;
    }
    long delayMs =
        hasOutstandingRequest(settled.getHistory(), outcome)
            ? getDelayMs(stream.state, provider)
            : 0;
    insertCleanup(stream, offset, stored, stream.nowMs + delayMs);
  }

  private static void insertCleanup(
      StreamWriter stream, long offset, OpenObligation obligation, long dueAtMs) {
    stream.store.insert(
        stream.keys.createKey(Table.CLEANUPS, offset),
        PendingCleanup.newBuilder()
            .setObligation(obligation)
            .setDueAtMs(dueAtMs)
            .setBarrierIndex(stream.state.hasBarrier() ? stream.state.getEntryIndex() : 0)
            .build());
    stream.observer.onCleanupScheduled(stream.keys.getStream(), offset, dueAtMs);
  }

  /** Whether the outcome leaves a prepared object that somebody else could still use. */
  private static boolean needsAbort(PartitionState state, OpenObligation settled, Outcome outcome) {
    boolean abandoned =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_EXPIRED
            || outcome.getCause() == Cause.CAUSE_INVALID;
    if (!abandoned
        || settled.getHandle().isEmpty()
        || EffectRules.mayHaveEffect(settled)
        || !state.isApplying(Rule.ABORT_OF_ABANDONED_HANDLES)) {
      return false;
    }
    Contract contract = state.getProvider(settled).getContract();
    return contract.getPrepare() && contract.getAbort() && !contract.getCleanup();
  }

  public static CommandResult applyFinishCleanup(StreamWriter stream, FinishCleanup command) {
    Key key = stream.keys.createKey(Table.CLEANUPS, command.getOffset());
    if (stream.store.get(key, PendingCleanup.parser()) == null) {
      return CommandResult.STALE;
    }
    stream.store.delete(key);
    return CommandResult.APPLIED;
  }

  /** Whether a request may still arrive. An only attempt that decided the outcome has arrived. */
  private static boolean hasOutstandingRequest(AttemptHistory history, Outcome outcome) {
    boolean arrived =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
            || outcome.getCause() == Cause.CAUSE_DECLINED;
    return history.getAttemptsList().stream()
        .anyMatch(
            attempt ->
                attempt.getOpen()
                    && !(arrived && attempt.getNumber() == history.getAttemptCount()));
  }

  /** Returns for how long the retained object has to bar an outstanding request. */
  private static long getDelayMs(PartitionState state, ProviderDefinition provider) {
    Contract contract = provider.getContract();
    long pauseMs = provider.getMaxSenderPauseMs();
    if (contract.hasKeyRetentionMs()) {
      pauseMs = Math.min(pauseMs, Contracts.getKeyWindowMs(contract));
    }
    return pauseMs
        + (state.isApplying(Rule.CLEANUP_MARGIN) ? Contracts.getMaxNetworkDelayMs(contract) : 0);
  }
}
