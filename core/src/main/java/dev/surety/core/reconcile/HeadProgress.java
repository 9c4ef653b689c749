package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRetention;
import dev.surety.core.effect.Step;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.LookupProgress;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one leader has observed of a lane's head on its own monotonic clock. */
final class HeadProgress {
  private static final long FIRST_RETRY_MS = 25;
  private static final long MAX_RETRY_MS = 5_000;
  private static final long MAX_LOOKUP_INTERVAL_MS = 15_000;

  /** The limit of the backoff for calls that wait for a correction. */
  private static final long MAX_CORRECTION_RETRY_MS = 30_000;

  private static final long MAX_POLL_INTERVAL_MS = 900_000;

  /** The interval of polls is this fraction of the time for which the request has been pending. */
  private static final int POLL_AGE_DIVISOR = 60;

  private static final int REFUSAL_AGE_DIVISOR = 16;

  /** After the key window, calls are at most this fraction of the abort's retention apart. */
  private static final int ABORT_RETENTION_DIVISOR = 32;

  final long offset;

  /** By when the sender of each open attempt has stopped, or will have. */
  final Map<LapseClock.CallState, Long> senderStopsNs = new HashMap<>();

  /** The cursor from the last MORE_PAGES reply to a prepare call, or empty. */
  String prepareCursor = "";

  /** The cursor from a MORE_PAGES reply to an abort, which only the next call can use. */
  String abortCursor = "";

  SendTimes lastSend = SendTimes.NONE;

  final RetentionClock retention = new RetentionClock();
  final PollWatch polls = new PollWatch();
  final AbsenceWatch absences = new AbsenceWatch();

  /** When the first page of {@link #lookup} was requested, or null if an earlier leader did so. */
  RetentionClock.@Nullable Reading lookupStart;

  /** The secrets of the first page of {@link #lookup}, which every further page uses too. */
  long lookupFingerprint;

  /** A lookup can prove absence, but an open attempt had not lapsed at the last decision. */
  boolean awaitsLapse;

  boolean lastCallWasAbort;

  /** The last call was written to a connection. */
  boolean lastCallWasSent;

  /**
   * When the last call with the pinned settings started, if it was a lookup that was sent and has
   * no further page.
   */
  long finishedLookupStartNs = Long.MIN_VALUE;

  /** The end of a Retry-After that applies to this obligation alone. */
  long retryAfterEndNs = Long.MIN_VALUE;

  /** No call starts before this, because an operator waits to resolve the doubt. */
  long resolutionHoldEndNs = Long.MIN_VALUE;

  /** An operator's denial came too early. Each resend would postpone the time for it. */
  boolean awaitsDenial;

  /**
   * Until when {@link #awaitsDenial} delays the resend, also after a lookup has ended the doubt.
   */
  long denialHoldEndNs = Long.MIN_VALUE;

  /** Resolutions that were proposed and are not applied yet. */
  int resolutionCount;

  /** The provider version whose settings a lookup has tried since the last failed call, or 0. */
  long triedSettingsVersion;

  /** The provider version whose settings {@link #lookup} tries, or 0 for the pinned ones. */
  long lookupSettingsVersion;

  /** The next call starts without backoff. */
  boolean retryRequested;

  boolean abortTried;
  boolean timeCommitScheduled;
  boolean pausedSinceLastReply;
  @Nullable RefusalWatch refusal;
  @Nullable LookupProgress lookup;
  boolean lookedUp;
  boolean lastReplyWasPage;
  long lastLookupStartNs = Long.MIN_VALUE;
  int idleReconcileCount;

  private int retryCount;
  private boolean accepted;
  private long lastReplyNs;
  private double jitter = 1;
  private int keyWindowAttemptNumber = -1;
  private long keyWindowSeenNs;
  private int seenAttemptCount;
  private long attemptSeenNs;
  private long watchedDoubtStartMs = Long.MIN_VALUE;
  private long doubtWatchStartNs;
  private boolean keyWindowClosed;
  private long keyWindowClosedNs;
  private boolean absentSinceKeyWindow;
  private long settingsVersion;
  private long credentialFingerprint;

  HeadProgress(long offset) {
    this.offset = offset;
  }

  /** Returns until when a Retry-After or an operator's resolution delays every call. */
  long getHoldEndNs() {
    return Math.max(retryAfterEndNs, resolutionCount > 0 ? Long.MAX_VALUE : resolutionHoldEndNs);
  }

  /** Returns the cursor for a prepare call or an abort that starts now. */
  String takeCursor(CallKind kind) {
    String cursor = kind == CallKind.CALL_KIND_ABORT ? abortCursor : "";
    abortCursor = "";
    return kind == CallKind.CALL_KIND_PREPARE ? prepareCursor : cursor;
  }

  /** Whether the key window is over for certain, whatever the wall clocks have done. */
  boolean isKeyWindowOver(OpenObligation obligation, Contract contract, long nowNs) {
    if (!obligation.hasKeyWindowOpenedAtMs() || !contract.hasKeyRetentionMs()) {
      return false;
    }
    if (keyWindowAttemptNumber != obligation.getKeyWindowAttemptNumber()) {
      keyWindowAttemptNumber = obligation.getKeyWindowAttemptNumber();
      keyWindowSeenNs = nowNs;
    }
    return nowNs - keyWindowSeenNs >= MILLISECONDS.toNanos(Contracts.getKeyWindowMs(contract));
  }

  /** Whether the last attempt's call and its request_lifetime have had time to end. */
  boolean haveDeadlinesPassed(OpenObligation obligation, ProviderDefinition provider, long nowNs) {
    if (seenAttemptCount != obligation.getHistory().getAttemptCount()) {
      seenAttemptCount = obligation.getHistory().getAttemptCount();
      attemptSeenNs = nowNs;
    }
    Contract contract = provider.getContract();
    long waitMs =
        Contracts.getSendLeaseMs(contract)
            + provider.getCallTimeoutMs()
            + contract.getRequestLifetimeMs();
    return nowNs - attemptSeenNs >= MILLISECONDS.toNanos(waitMs);
  }

  /** Returns when the watch of the current doubt began, counting that of earlier leaders. */
  long getDoubtWatchStartNs(OpenObligation obligation, long watchStartMs, long nowNs) {
    if (watchedDoubtStartMs != watchStartMs) {
      watchedDoubtStartMs = watchStartMs;
      doubtWatchStartNs = nowNs - MILLISECONDS.toNanos(obligation.getDoubtWatchedMs());
    }
    return doubtWatchStartNs;
  }

  /** Discards the backoff and the lookup that belong to the obligation's previous settings. */
  void applySettings(OpenObligation obligation) {
    long version = obligation.getSettingsVersion();
    if (version != settingsVersion
        || (version > 0 && obligation.getCredentialFingerprint() != credentialFingerprint)) {
      settingsVersion = version;
      credentialFingerprint = obligation.getCredentialFingerprint();
      retryCount = 0;
      retryAfterEndNs = Long.MIN_VALUE;
      lookup = null;
    }
  }

  /** Discards the backoff of the resends, because the abort that follows them is urgent. */
  void observeClosedKeyWindow(long nowNs) {
    if (!keyWindowClosed) {
      keyWindowClosedNs = nowNs;
      keyWindowClosed = true;
      retryCount = 0;
    }
  }

  /**
   * An abort that nobody asked for would end running work, which a lookup shows as pending.
   *
   * @param isUrgent a later abort may prove nothing, so an unanswered lookup has to suffice
   */
  boolean needsLookupBeforeAbort(boolean isUrgent) {
    return finishedLookupStartNs < keyWindowClosedNs || !(isUrgent || absentSinceKeyWindow);
  }

  /** Returns whether the absence that the last lookup reported covers the whole key window. */
  boolean recordAbsence(Contract contract) {
    absentSinceKeyWindow =
        keyWindowClosed
            && lastLookupStartNs
                >= keyWindowClosedNs + MILLISECONDS.toNanos(contract.getLookupLagMs());
    return absentSinceKeyWindow;
  }

  /** Whether the last reply is so old that the provider may have finished and forgotten work. */
  boolean isLastReplyStale(ProviderDefinition provider, long nowNs) {
    long retentionMs = EvidenceRetention.getRetentionMs(provider, CallKind.CALL_KIND_ABORT);
    return nowNs - lastReplyNs > MILLISECONDS.toNanos(Math.max(retentionMs / 2, 2 * MAX_RETRY_MS));
  }

  /** Counts a reply after which the obligation is still open, for the next call's backoff. */
  void recordReply(EvidenceKind kind, boolean madeProgress, long nowNs, double randomFraction) {
    if (kind == EvidenceKind.EVIDENCE_KIND_PENDING && !accepted) {
      accepted = true;
      retryCount = 0;
    }
    retryCount = madeProgress ? 0 : retryCount + 1;
    lastReplyNs = nowNs;
    retryRequested = false;
    pausedSinceLastReply = false;
    jitter = 1 + randomFraction / 4;
  }

  /** Whether the last call made no progress. */
  boolean isBackingOff() {
    return retryCount > 0;
  }

  /** Returns when backoff allows {@code step}. */
  long getNextCallNs(
      Step step,
      OpenObligation obligation,
      ProviderDefinition provider,
      boolean outdatedSettings,
      long nowMs) {
    if (retryCount == 0 || retryRequested || (lookup != null && lastReplyWasPage)) {
      return Long.MIN_VALUE;
    }
    double delayMs;
    if (obligation.getAccepted() && (step == Step.LOOKUP || abortTried)) {
      long intervalMs = Math.max(provider.getPollIntervalMs(), FIRST_RETRY_MS);
      double limitMs = Math.max(intervalMs, getMaxPollIntervalMs(obligation, nowMs));
      delayMs = Math.min(intervalMs * Math.pow(1.5, retryCount - 1), limitMs);
      if (EffectRules.needsAbortForProof(obligation, provider.getContract()) && !outdatedSettings) {
        delayMs = Math.min(delayMs, (double) getMaxAbortIntervalMs(provider));
      }
    } else {
      double limitMs = step == Step.LOOKUP ? MAX_LOOKUP_INTERVAL_MS : MAX_RETRY_MS;
      long refusalLimitMs = obligation.getRefusal().getElapsedMs() / REFUSAL_AGE_DIVISOR;
      limitMs =
          outdatedSettings
              ? MAX_CORRECTION_RETRY_MS
              : Math.clamp((double) refusalLimitMs, limitMs, MAX_CORRECTION_RETRY_MS);
      delayMs = Math.min(FIRST_RETRY_MS * Math.pow(3, retryCount - 1), limitMs);
      if (step == Step.LOOKUP) {
        // An earlier lookup could not show the effect yet.
        delayMs =
            Math.max(delayMs, Math.min((double) provider.getContract().getLookupLagMs(), limitMs));
        if (awaitsLapse && !outdatedSettings) {
          // An effect must not appear and be forgotten between two lookups.
          long retentionMs = EvidenceRetention.getRetentionMs(provider, CallKind.CALL_KIND_LOOKUP);
          delayMs = Math.min(delayMs, (double) retentionMs / RetentionClock.RENEWAL_COUNT);
        }
      }
      if (keyWindowClosed && !outdatedSettings) {
        delayMs = Math.min(delayMs, (double) getMaxAbortIntervalMs(provider));
      }
    }
    return lastReplyNs + (long) (delayMs * jitter * 1e6);
  }

  /** Returns the longest delay that cannot miss the last eighth of the abort's retention. */
  static long getMaxAbortIntervalMs(ProviderDefinition provider) {
    long retentionMs = EvidenceRetention.getRetentionMs(provider, CallKind.CALL_KIND_ABORT);
    return Math.max(1, retentionMs / ABORT_RETENTION_DIVISOR);
  }

  private static long getMaxPollIntervalMs(OpenObligation obligation, long nowMs) {
    List<Attempt> attempts = obligation.getHistory().getAttemptsList();
    if (obligation.getAcceptanceInDoubt() || attempts.isEmpty()) {
      return MAX_LOOKUP_INTERVAL_MS;
    }
    long pendingMs = nowMs - attempts.getLast().getStartedAtMs();
    return Math.clamp(pendingMs / POLL_AGE_DIVISOR, MAX_LOOKUP_INTERVAL_MS, MAX_POLL_INTERVAL_MS);
  }
}
