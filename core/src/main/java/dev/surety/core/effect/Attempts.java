package dev.surety.core.effect;

import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordProgress;
import dev.surety.protocol.Sender;
import java.util.ArrayList;
import java.util.List;

/** Adds attempts to an obligation, and keeps their list short without dropping an open one. */
public final class Attempts {
  private static final int MAX_LISTED_COUNT = 8;

  /** Enough for a token that is renewed every 3 minutes during a key window of 12 hours. */
  private static final int MAX_DIGEST_COUNT = 256;

  private Attempts() {}

  /** A full list keeps its oldest half, since a provider replays the first request that it got. */
  public static OpenObligation addSecretDigests(OpenObligation obligation, List<Long> digests) {
    if (obligation.getSecretDigestsList().containsAll(digests)) {
      return obligation;
    }
    List<Long> all = new ArrayList<>(obligation.getSecretDigestsList());
    digests.stream().filter(digest -> !all.contains(digest)).forEach(all::add);
    while (all.size() > MAX_DIGEST_COUNT) {
      all.remove(MAX_DIGEST_COUNT / 2);
    }
    return obligation.toBuilder()
        .setSecretDigestsIncomplete(lacksSecretDigests(obligation))
        .clearSecretDigests()
        .addAllSecretDigests(all)
        .build();
  }

  /**
   * Whether an open attempt may have sent a resolved token that the process of {@code sender} has
   * never had, and whose digest is not stored, as below feature version 4.
   */
  public static boolean hasUnknownToken(
      OpenObligation obligation, ProviderDefinition provider, Sender sender) {
    return Resolvers.usesResolver(provider, obligation.getAccount())
        && lacksSecretDigests(obligation)
        && obligation.getHistory().getAttemptsList().stream()
            .anyMatch(
                attempt ->
                    attempt.getOpen()
                        && attempt.hasSender()
                        && attempt.getSender().getBootId() != sender.getBootId());
  }

  private static boolean lacksSecretDigests(OpenObligation obligation) {
    return obligation.getSecretDigestsIncomplete()
        || (obligation.getSecretDigestsCount() == 0 && EffectRules.mayHaveEffect(obligation));
  }

  /** Returns {@code obligation} with a new open attempt as its last. */
  public static OpenObligation startAttempt(
      OpenObligation obligation, ProviderDefinition provider, Sender sender, TimeRange now) {
    return addAttempt(obligation, provider, Attempt.newBuilder().setSender(sender), now).build();
  }

  /**
   * Returns {@code obligation} with an open attempt that stands for any that a forced recovery at
   * {@code recoveredAtMs} has forgotten. Their senders stopped before the recovery.
   */
  public static OpenObligation assumeUnrecordedAttempt(
      OpenObligation obligation, ProviderDefinition provider, long recoveredAtMs) {
    OpenObligation.Builder result =
        addAttempt(
            obligation,
            provider,
            Attempt.newBuilder().setCallClosed(true),
            TimeRange.of(recoveredAtMs));
    if (!obligation.hasKeyWindowOpenedAtMs()) {
      result.setKeyWindowOpenedAtMs(obligation.getSourceTimeMs());
    }
    return result.build();
  }

  /** Returns the open attempts that the provider's own clock shows to have lapsed. */
  public static List<Integer> listLapsedByProviderClock(
      OpenObligation obligation, Contract contract, long providerTimeMs) {
    return obligation.getHistory().getAttemptsList().stream()
        .filter(attempt -> attempt.getOpen() && attempt.hasNotAfterMs())
        .filter(attempt -> providerTimeMs > attempt.getNotAfterMs() + contract.getLookupLagMs())
        .map(Attempt::getNumber)
        .toList();
  }

  /** Whether every open attempt is one of {@code lapsedAttemptNumbers}. */
  public static boolean haveLapsed(OpenObligation obligation, List<Integer> lapsedAttemptNumbers) {
    return obligation.getHistory().getAttemptsList().stream()
        .allMatch(
            attempt -> !attempt.getOpen() || lapsedAttemptNumbers.contains(attempt.getNumber()));
  }

  /** Whether no other attempt was open when {@code attempt} started. */
  public static boolean startsDoubt(OpenObligation obligation, Attempt attempt) {
    return attempt.getStartedAtMs() == obligation.getDoubtStartedAtMs()
        && obligation.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).count() == 1;
  }

  /** Starts doubt_timeout and the doubt watch again. */
  public static OpenObligation.Builder startDoubt(OpenObligation.Builder obligation, long nowMs) {
    return obligation.setDoubtStartedAtMs(nowMs).clearDoubtWatchedMs();
  }

  /** Each time is a lower bound that stays true, so the larger one wins. */
  public static OpenObligation recordProgress(
      OpenObligation obligation, RecordProgress progress, long watchStartMs) {
    OpenObligation.Builder result = obligation.toBuilder();
    for (Attempt.Builder attempt : result.getHistoryBuilder().getAttemptsBuilderList()) {
      for (Attempt timed : progress.getAttemptsList()) {
        if (timed.getNumber() == attempt.getNumber()
            && timed.getCallClosed() == attempt.getCallClosed()
            && (!attempt.hasStoppedForMs()
                || timed.getStoppedForMs() > attempt.getStoppedForMs())) {
          attempt.setStoppedForMs(timed.getStoppedForMs());
        }
      }
    }
    if (progress.getDoubtStartedAtMs() == watchStartMs) {
      result.setDoubtWatchedMs(
          Math.max(obligation.getDoubtWatchedMs(), progress.getDoubtWatchedMs()));
    }
    if (progress.hasNoEffectBeforeMs()
        && progress.getDoubtStartedAtMs() == obligation.getDoubtStartedAtMs()) {
      result.setNoEffectBeforeMs(progress.getNoEffectBeforeMs());
    }
    if (progress.hasLookup()) {
      result.setLookup(progress.getLookup());
    }
    return result.build();
  }

  static OpenObligation.Builder addAttempt(
      OpenObligation obligation,
      ProviderDefinition provider,
      Attempt.Builder attempt,
      TimeRange now) {
    long nowMs = now.latestMs();
    AttemptHistory history = obligation.getHistory();
    int number = history.getAttemptCount() + 1;
    attempt.setNumber(number).setStartedAtMs(nowMs).setOpen(true);
    if (provider.getContract().hasRequestLifetimeMs()) {
      attempt.setNotAfterMs(nowMs + provider.getContract().getRequestLifetimeMs());
    }
    AttemptHistory.Builder newHistory = history.toBuilder().setAttemptCount(number);
    if (history.getAttemptsCount() >= MAX_LISTED_COUNT) {
      newHistory.clearAttempts().addAllAttempts(trimAttempts(history.getAttemptsList()));
    }
    OpenObligation.Builder result =
        obligation.toBuilder()
            .setHistory(newHistory.addAttempts(attempt))
            .setPinnedProviderVersion(provider.getVersion());
    if (!EffectRules.mayHaveEffect(obligation)) {
      startDoubt(result, nowMs);
    }
    if (!obligation.hasKeyWindowOpenedAtMs()) {
      result.setKeyWindowOpenedAtMs(now.earliestMs()).setKeyWindowAttemptNumber(number);
    }
    return result;
  }

  private static List<Attempt> trimAttempts(List<Attempt> attempts) {
    List<Attempt> kept = new ArrayList<>(attempts);
    int index = 0;
    while (index < kept.size() && kept.size() >= MAX_LISTED_COUNT) {
      Attempt attempt = kept.get(index);
      if (!attempt.getOpen() || kept.stream().anyMatch(other -> outlives(other, attempt))) {
        kept.remove(index);
      } else {
        index++;
      }
    }
    return kept;
  }

  /**
   * Whether {@code later} stays open for as long as {@code earlier} would. One sender's calls for
   * an obligation never overlap, and an attempt that ended without an answer closes only by
   * lapsing.
   */
  private static boolean outlives(Attempt later, Attempt earlier) {
    return later.getNumber() > earlier.getNumber()
        && later.getOpen()
        && later.getCallClosed()
        && earlier.getCallClosed()
        && later.getSender().equals(earlier.getSender())
        && later.getStartedAtMs() >= earlier.getStartedAtMs();
  }
}
