package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.Step;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one leader has observed of a lane's head on its own monotonic clock. */
final class HeadProgress {
  private static final long FIRST_RETRY_MS = 25;
  private static final long MAX_RETRY_MS = 5_000;
  private static final long MAX_LOOKUP_INTERVAL_MS = 15_000;

  /**
   * A lookup that is under way. Absence counts as of its first page.
   *
   * @param obligation the state before the first page was requested
   * @param lapsedAttemptNumbers the attempts that had lapsed by then on the monotonic clock
   */
  record Lookup(
      OpenObligation obligation,
      List<Integer> lapsedAttemptNumbers,
      String pageCursor,
      OptionalLong providerTimeMs) {}

  final long offset;

  /** When each attempt was first seen. The number is negated for when it was first seen closed. */
  final Map<Integer, Long> attemptSeenNs = new HashMap<>();

  /** The cursor from the last MORE_PAGES reply to a prepare call, or empty. */
  String prepareCursor = "";

  SendTimes lastSend = SendTimes.NONE;

  /** The end of a Retry-After that applies to this obligation alone. */
  long retryAfterEndNs = Long.MIN_VALUE;

  @Nullable Lookup lookup;
  boolean lookedUp;
  boolean lastReplyWasPage;
  long lastLookupStartNs = Long.MIN_VALUE;
  int idleLookCount;

  private int retryCount;
  private boolean accepted;
  private long lastReplyNs;
  private double jitter = 1;
  private int keyWindowAttemptNumber = -1;
  private long keyWindowSeenNs;
  private long watchedDoubtStartMs = Long.MIN_VALUE;
  private long doubtSeenNs;

  HeadProgress(long offset) {
    this.offset = offset;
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

  /** Returns for how long this leader has seen the obligation's current doubt. */
  long getDoubtWatchNs(OpenObligation obligation, long nowNs) {
    if (watchedDoubtStartMs != obligation.getDoubtStartedAtMs()) {
      watchedDoubtStartMs = obligation.getDoubtStartedAtMs();
      doubtSeenNs = nowNs;
    }
    return nowNs - doubtSeenNs;
  }

  /** Counts a reply after which the obligation is still open, for the next call's backoff. */
  void recordReply(EvidenceKind kind, boolean madeProgress, long nowNs, double randomFraction) {
    if (kind == EvidenceKind.EVIDENCE_KIND_PENDING && !accepted) {
      accepted = true;
      retryCount = 0;
    }
    retryCount = madeProgress ? 0 : retryCount + 1;
    lastReplyNs = nowNs;
    jitter = 1 + randomFraction / 4;
  }

  /** Returns when backoff allows {@code step}. */
  long getNextCallNs(Step step, OpenObligation obligation, ProviderDefinition provider) {
    if (retryCount == 0 || (lookup != null && lastReplyWasPage)) {
      return Long.MIN_VALUE;
    }
    double delayMs;
    if (step == Step.LOOKUP && obligation.getAccepted()) {
      long intervalMs = Math.max(provider.getPollIntervalMs(), FIRST_RETRY_MS);
      double limitMs = Math.max(intervalMs, MAX_LOOKUP_INTERVAL_MS);
      delayMs = Math.min(intervalMs * Math.pow(1.5, retryCount - 1), limitMs);
    } else {
      double limitMs = step == Step.LOOKUP ? MAX_LOOKUP_INTERVAL_MS : MAX_RETRY_MS;
      delayMs = Math.min(FIRST_RETRY_MS * Math.pow(3, retryCount - 1), limitMs);
      if (step == Step.LOOKUP) {
        // An earlier lookup could not show the effect yet.
        delayMs =
            Math.max(delayMs, Math.min((double) provider.getContract().getLookupLagMs(), limitMs));
      }
    }
    return lastReplyNs + (long) (delayMs * jitter * 1e6);
  }
}
