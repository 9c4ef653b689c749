package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.Behavior.Outage;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.MockStatus;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Outages, lower limits, and bursts of ambiguous and late calls at the providers. */
final class ProviderFaults implements FaultInjector {
  private static final List<Outage> OUTAGES =
      List.of(Outage.STATUS_503, Outage.CONNECTION_CLOSED, Outage.NO_REPLY);
  private static final List<Fault> OUTAGE_FAULTS =
      List.of(Fault.PROVIDER_OUTAGE, Fault.PROVIDER_REFUSALS, Fault.PROVIDER_THROTTLING);

  private final MockProviders mocks;
  private final List<MockStatus> providers;
  private final Timeline timeline;

  ProviderFaults(MockProviders mocks, List<String> names, Timeline timeline) throws IOException {
    this.mocks = mocks;
    this.providers = mocks.getStatuses().stream().filter(it -> names.contains(it.name())).toList();
    this.timeline = timeline;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    List<MockStatus> victims =
        random.nextBoolean() ? providers : List.of(providers.get(random.nextInt(providers.size())));
    Outage outage = OUTAGES.get(random.nextInt(OUTAGES.size()));
    List<String> victimNames = victims.stream().map(MockStatus::name).toList();
    timeline.record(
        fault + (fault == Fault.PROVIDER_OUTAGE ? " " + outage : "") + ": " + victimNames);
    if (OUTAGE_FAULTS.contains(fault)) {
      outages.startOutage(fault.track, System.currentTimeMillis(), victimNames::contains);
    }
    for (MockStatus victim : victims) {
      mocks.updateBehavior(victim.name(), behavior -> applyFault(behavior, fault, outage));
    }
    sleepBetween(2_000, 8_000, random);
    for (MockStatus victim : victims) {
      mocks.updateBehavior(victim.name(), _ -> victim.behavior());
    }
    outages.endOutage(fault.track, System.currentTimeMillis());
    sleepBetween(3_000, 9_000, random);
  }

  private static Behavior applyFault(Behavior behavior, Fault fault, Outage outage) {
    return switch (fault) {
      case PROVIDER_OUTAGE -> behavior.withOutage(outage);
      case PROVIDER_REFUSALS -> behavior.withOutage(Outage.STATUS_400);
      case PROVIDER_THROTTLING -> behavior.withRequestsPerSecond(behavior.requestsPerSecond() / 10);
      case AMBIGUOUS_CALLS -> behavior.withAmbiguity(0.3, Ending.AMBIGUOUS);
      case LATE_EFFECTS -> behavior.withAmbiguity(0.3, List.of(Ending.APPLIED_LATE));
      case LARGE_REPLIES -> behavior.withReplyPadding(1_000_000);
      default -> throw new IllegalArgumentException("fault: not a provider fault: " + fault);
    };
  }
}
