package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.StreamRecord;

/** Checks the cluster's dates and deadlines against the true time. */
final class TimeChecker {
  /** No exchange can detect an offset below its round trip. */
  static final long TOLERANCE_MS = ClockExchange.REPLY_TIMEOUT_MS + 10;

  private final Timeline timeline;
  private long majorityErrorMs;

  /** Outlasts the correction of the clocks. */
  private long maxMajorityErrorMs;

  private boolean corrected;

  TimeChecker(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Returns the largest step that a majority of the clocks can have made. */
  long getMaxStepMs() {
    return 2 * maxMajorityErrorMs;
  }

  /** Returns the largest distance from {@code dateMs} that a majority can have measured so far. */
  long getMaxAgeMs(long dateMs) {
    return Math.abs(timeline.getWallMs() - dateMs) + maxMajorityErrorMs + TOLERANCE_MS;
  }

  void allowMajorityError(long errorMs) {
    majorityErrorMs = Math.max(majorityErrorMs, errorMs);
    maxMajorityErrorMs = Math.max(maxMajorityErrorMs, errorMs);
  }

  /** From now on, no earlier error may remain in any date. */
  void requireCorrection() {
    corrected = true;
  }

  /** An early date would shorten each TTL and delay that counts from it. */
  void checkProposal(CommandBatch batch) {
    long errorMs = batch.getTimeMs() - timeline.getWallMs();
    require(errorMs >= -TOLERANCE_MS - majorityErrorMs, "early date", errorMs);
    require(
        !corrected || Math.max(Math.abs(errorMs), batch.getTimeUncertaintyMs()) <= TOLERANCE_MS,
        "the corrected clocks have no effect",
        errorMs);
  }

  void checkExpiry(ObligationRecorded obligation) {
    requireReached(obligation.getExpiresAtMs(), "early expiry");
  }

  void checkTimer(StreamRecord record) {
    long dueAtMs = record.getTimerFired().getDueAtMs();
    requireReached(dueAtMs, "early timer");
    require(record.getTimeMs() >= dueAtMs, "timer is dated before its due time", record);
  }

  void checkSend(ProviderCall call) {
    requireReached(call.obligation().getRequest().getNotBeforeMs(), "early send");
  }

  void requireNotPassed(long timeMs, String message) {
    long elapsedMs = timeline.getWallMs() - timeMs;
    require(elapsedMs <= TOLERANCE_MS + 2 * majorityErrorMs, message, elapsedMs);
  }

  private void requireReached(long timeMs, String message) {
    long remainingMs = timeMs - timeline.getWallMs();
    require(remainingMs <= TOLERANCE_MS + majorityErrorMs, message, remainingMs);
  }
}
