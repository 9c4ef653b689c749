package dev.surety.connectors;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import java.util.OptionalLong;

/**
 * Checks one call's lease. A process can stop between any check and its write, so a send also has a
 * write deadline, at which the kernel ends the process. See journal/sender-pause.md.
 */
final class SendLease {
  /** How late the event loop may be with the call_timeout of a request that is written. */
  private static final long TIMEOUT_GRACE_NS = MILLISECONDS.toNanos(5_000);

  private final ProviderCall call;
  private final Clock clock;
  private final KillDeadlines deadlines;
  private final long writeDeadlineNs;
  private long killDeadlineNs = KillDeadlines.NONE;

  SendLease(ProviderCall call, Clock clock, KillDeadlines deadlines) {
    this.call = call;
    this.clock = clock;
    this.deadlines = deadlines;
    OptionalLong pauseMs = Contracts.getMaxWriteDelayMs(call.provider());
    writeDeadlineNs =
        call.kind() == CallKind.CALL_KIND_SEND && pauseMs.isPresent()
            ? call.leaseEndNs() + MILLISECONDS.toNanos(pauseMs.getAsLong())
            : KillDeadlines.NONE;
  }

  /** Returns whether the request may be written. If so, {@link #release} has to follow. */
  boolean tryStartWrite() {
    // The first check spares a process that stopped earlier. Only the second one is protected.
    if (isValid()) {
      setKillDeadline(writeDeadlineNs);
      if (isValid()) {
        return true;
      }
      release();
    }
    return false;
  }

  /** Returns after how long a running process aborts an unfinished write, to stay alive. */
  long getWriteTimeoutNs() {
    return writeDeadlineNs == KillDeadlines.NONE
        ? Long.MAX_VALUE
        : (writeDeadlineNs - clock.getMonotonicNs()) / 2;
  }

  /**
   * Records that the kernel has the whole request. It would go on transmitting for a stopped
   * process, so the deadline stays, but is no earlier than the call's timeout at {@code timeoutNs}.
   */
  void finishWrite(long timeoutNs) {
    setKillDeadline(Math.max(killDeadlineNs, timeoutNs + TIMEOUT_GRACE_NS));
  }

  /** Records that the request has been answered, or that its socket is closed. */
  void release() {
    setKillDeadline(KillDeadlines.NONE);
  }

  private boolean isValid() {
    if (writeDeadlineNs == KillDeadlines.NONE) {
      return clock.getMonotonicNs() < call.leaseEndNs();
    }
    long leaseNs = MILLISECONDS.toNanos(Contracts.getSendLeaseMs(call.provider().getContract()));
    // With a very short max_sender_pause, a write must not start just before its deadline.
    return clock.getMonotonicNs() < Math.min(call.leaseEndNs(), writeDeadlineNs - leaseNs / 2)
        && !deadlines.timer.wasSuspendedSince(call.leaseEndNs() - leaseNs);
  }

  private void setKillDeadline(long deadlineNs) {
    if (deadlineNs != killDeadlineNs) {
      long oldDeadlineNs = killDeadlineNs;
      killDeadlineNs = deadlineNs;
      deadlines.replaceDeadline(oldDeadlineNs, deadlineNs);
    }
  }
}
