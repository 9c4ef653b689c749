package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.port.ProviderCall.SendAges;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.OpenObligation;
import java.util.Optional;

/** When this leader proposed an attempt and when its call ended, on the monotonic clock. */
record SendTimes(int attemptNumber, long startNs, long endNs) {
  static final SendTimes NONE = new SendTimes(0, 0, 0);

  /** Returns nothing unless this attempt is the only open one of {@code obligation}. */
  Optional<SendAges> computeAges(OpenObligation obligation, long nowNs, long nowMs) {
    var openAttempts =
        obligation.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).toList();
    if (openAttempts.size() != 1 || openAttempts.getFirst().getNumber() != attemptNumber) {
      return Optional.empty();
    }
    // A monotonic clock can stop while its virtual machine is suspended.
    long wallAgeMs = nowMs - openAttempts.getFirst().getStartedAtMs();
    return Optional.of(
        new SendAges(
            NANOSECONDS.toMillis(nowNs - endNs),
            Math.max(wallAgeMs, NANOSECONDS.toMillis(nowNs - startNs) + 1)));
  }
}
