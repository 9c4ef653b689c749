package dev.surety.core.effect;

import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Contract;
import dev.surety.protocol.LostSuffix;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Reservation;

/**
 * The archive's barrier, as pure functions. An attempt needs a reservation that the archive has. So
 * wherever the archive ends, a restore finds either the attempt or a valid reservation, which it
 * turns into an open attempt. A reservation is no attempt: cancellation, expiry and a change of
 * leader ignore it.
 */
public final class Reservations {
  /** A recovery skips an epoch, so that it leaves no reservation valid. */
  public static final int VALID_EPOCH_COUNT = 2;

  private static final long VALIDITY_MS = 30_000;

  /** A smaller step back of the clock is within the margin of every retention. */
  private static final long MAX_IGNORED_STEP_MS = 1_000;

  /** What an attempt would use if it started now. */
  public record Use(long epoch, TimeRange now, long providerVersion, long fingerprint) {}

  private Reservations() {}

  /** Returns {@code obligation} with a reservation for {@code use}, in the entry {@code index}. */
  public static OpenObligation reserve(OpenObligation obligation, Use use, long index) {
    return obligation.toBuilder()
        .setReservation(
            Reservation.newBuilder()
                .setEpoch(use.epoch())
                .setStartMs(use.now().earliestMs() - MAX_IGNORED_STEP_MS)
                .setEndMs(use.now().latestMs() + VALIDITY_MS)
                .setProviderVersion(use.providerVersion())
                .setCredentialFingerprint(use.fingerprint()))
        .setBarrierIndex(index)
        .build();
  }

  public static boolean isReserved(OpenObligation obligation, Use use) {
    Reservation reservation = obligation.getReservation();
    return isValidInEpoch(obligation, use.epoch())
        && use.now().earliestMs() >= reservation.getStartMs()
        && use.now().latestMs() <= reservation.getEndMs()
        && reservation.getProviderVersion() == use.providerVersion()
        && reservation.getCredentialFingerprint() == use.fingerprint();
  }

  /** Whether an attempt or a prepare call may start. */
  public static boolean permitsRequest(OpenObligation obligation, Use use, long archivedIndex) {
    return isReserved(obligation, use) && archivedIndex >= obligation.getBarrierIndex();
  }

  /** Without its handle, a restore could neither repeat nor find the attempts. */
  public static OpenObligation awaitHandle(
      OpenObligation before, OpenObligation after, long index) {
    return before.getHandle().equals(after.getHandle())
        ? after
        : after.toBuilder().setBarrierIndex(index).build();
  }

  /**
   * Passes on what {@code next} has to wait for, once its predecessor has an outcome in the entry
   * {@code index}. A restore that lacks an outcome other than fulfilled sends the predecessor
   * again, which must not take effect after its successor.
   *
   * @param isRepeatable no key or lookup stops that send after a fulfilled outcome either
   */
  public static void inheritBarrier(
      OpenObligation settled,
      Outcome outcome,
      boolean isRepeatable,
      long index,
      OpenObligation.Builder next) {
    long inherited =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED ? settled.getBarrierIndex() : index;
    next.setBarrierIndex(
        Math.max(
            next.getBarrierIndex(),
            isRepeatable || settled.getFulfilledByState() ? index : inherited));
  }

  public static boolean isValidInEpoch(OpenObligation obligation, long epoch) {
    long age = epoch - obligation.getReservation().getEpoch();
    return obligation.hasReservation() && age >= 0 && age < VALID_EPOCH_COUNT;
  }

  /**
   * Replaces a reservation that was valid at {@code suffix} by one open attempt, which stands for
   * all that the suffix may have had.
   *
   * @param provider the version that the obligation is pinned to, or else the reserved one
   */
  public static OpenObligation assumeLostAttempt(
      OpenObligation stored, ProviderDefinition provider, LostSuffix suffix) {
    Reservation reservation = stored.getReservation();
    OpenObligation obligation = stored.toBuilder().clearReservation().build();
    Contract contract = provider.getContract();
    if (obligation.getAccepted() || (contract.getPrepare() && obligation.getHandle().isEmpty())) {
      return obligation;
    }
    OpenObligation.Builder result =
        Attempts.addAttempt(
            obligation,
            provider,
            Attempt.newBuilder().setLostEpoch(suffix.getEpoch()),
            TimeRange.of(suffix.getRecoveredAtMs()));
    Attempt.Builder attempt =
        result.getHistoryBuilder().getAttemptsBuilder(result.getHistory().getAttemptsCount() - 1);
    attempt.setStartedAtMs(reservation.getEndMs());
    if (contract.hasRequestLifetimeMs()) {
      attempt.setNotAfterMs(reservation.getEndMs() + contract.getRequestLifetimeMs());
    }
    if (!obligation.hasKeyWindowOpenedAtMs()) {
      result.setKeyWindowOpenedAtMs(reservation.getStartMs());
    }
    if (!EffectRules.mayHaveEffect(obligation)) {
      result.setNoEffectBeforeMs(reservation.getStartMs()).setPayloadFieldsChecked(true);
    }
    if (EffectRules.getPinnedFingerprint(obligation) == 0) {
      result.setCredentialFingerprint(reservation.getCredentialFingerprint());
    }
    return result.build();
  }
}
