package dev.surety.simulation.cluster;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.StreamRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What restores have removed from the streams, and what that allows and forbids afterwards. */
final class RestoreChecker {
  /** A send can be decided this long before it starts, by a node that is paused in between. */
  private static final long MAX_SEND_DELAY_MS = Scenario.MAX_PAUSE_MS + 5_000;

  private final Set<String> forgottenEventIds = new HashSet<>();

  /** The keys that a forgotten history reported as expired, until their next send. */
  private final Set<String> expiredKeys = new HashSet<>();

  private final Set<String> changedProviders = new HashSet<>();

  private boolean mayHaveEndedWindows;

  void recordRestore(boolean isLate) {
    mayHaveEndedWindows |= isLate;
  }

  void forgetRecords(List<StreamRecord> records) {
    for (StreamRecord record : records) {
      ObligationSettled settled = record.getObligationSettled();
      if (record.hasEvent()) {
        forgottenEventIds.add(record.getEvent().getId());
      } else if (settled.getOutcome().getCause() == Cause.CAUSE_DEADLINE) {
        expiredKeys.add(settled.getIdempotencyKey());
      }
    }
  }

  void recordSettingsChange(String provider) {
    changedProviders.add(provider);
  }

  /** Providers stay paused for as long as the operator takes, which can outlast a key window. */
  void recordReview() {
    mayHaveEndedWindows = true;
  }

  boolean isForgotten(AppendRequest append) {
    return append.getEventsList().stream()
        .anyMatch(event -> forgottenEventIds.contains(event.getId()));
  }

  /** The forgotten history may have gone on with the lane, so a late send would be out of order. */
  void checkSend(ProviderCall call, TimeChecker time) {
    if (expiredKeys.remove(call.obligation().getIdempotencyKey())) {
      time.requireNotPassed(
          call.obligation().getExpiresAtMs() + MAX_SEND_DELAY_MS,
          "send of an obligation that had expired before the restore");
    }
  }

  /** Whether the doubt that a restore has added to {@code recorded} may stay unresolved. */
  boolean explainsUnknown(StreamRecord recorded, boolean isWithdrawn) {
    return mayHaveEndedWindows
        || isWithdrawn
        || changedProviders.contains(recorded.getObligationRecorded().getRequest().getProvider())
        || recorded.getForgottenTime().getAmbiguityDepth() > 0;
  }
}
