package dev.surety.node.http.provider;

import dev.surety.node.http.ClusterStatistics;
import dev.surety.protocol.ProviderStatistics;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The counts of one provider, as JSON and as metrics alike. */
public enum ProviderFigure {
  OPEN(false, "Obligations without an outcome", s -> s.getCounts().getOpenCount()),
  IN_DOUBT(false, "Obligations in doubt", ProviderStatistics::getInDoubtCount),
  REFUSED(false, "Obligations that their provider refuses", ProviderStatistics::getRefusedCount),
  OUTDATED_SETTINGS(
      false,
      "Obligations whose calls fail under outdated settings",
      ProviderStatistics::getOutdatedSettingsCount),
  UNANSWERED(
      false,
      "Obligations whose last call got no answer or a server error",
      ProviderStatistics::getUnansweredCount),
  AWAITING_CREDENTIALS(
      false,
      "Obligations that wait for a token from their provider's resolver",
      ProviderStatistics::getAwaitingCredentialsCount),
  FAILING_CLEANUP(
      false,
      "Settled obligations whose last cleanup call failed",
      ProviderStatistics::getFailingCleanupCount),
  IN_FLIGHT(false, "Calls in flight", ProviderStatistics::getInFlightCount),
  WAITING_LANE(false, "Lanes that wait for a permit", ProviderStatistics::getWaitingLaneCount),
  OUTCOME_UNKNOWN(
      false,
      "Unknown outcomes that no operator has resolved",
      s -> s.getCounts().getOutcomeUnknownCount()),
  WITHHELD(
      false,
      "Obligations that a recovery has withheld, without a finding since",
      s -> s.getCounts().getWithheldCount()),
  DENIED(
      false,
      "Withheld obligations that are denied, and not resubmitted",
      s -> s.getCounts().getDeniedCount()),
  FULFILLED(true, "Fulfilled obligations", s -> s.getCounts().getFulfilledCount()),
  EXPIRED(true, "Expired obligations", s -> s.getCounts().getExpiredCount()),
  MISSED_DEADLINE(
      true, "Obligations that expired by their TTL", s -> s.getCounts().getMissedDeadlineCount()),
  FAILED(true, "Failed obligations", s -> s.getCounts().getFailedCount()),
  ATTEMPT(true, "Committed attempts", s -> s.getCounts().getAttemptCount());

  public final boolean monotonic;
  public final String description;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a getter without state.
  private final ToLongFunction<ProviderStatistics> getter;

  ProviderFigure(boolean monotonic, String description, ToLongFunction<ProviderStatistics> getter) {
    this.monotonic = monotonic;
    this.description = description;
    this.getter = getter;
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long sumFigure(ClusterStatistics statistics, String provider) {
    return statistics.sumProvider(provider, getter);
  }
}
