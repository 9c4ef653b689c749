package dev.surety.simulation.cluster;

import dev.surety.protocol.CallLimit;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rate;
import dev.surety.protocol.StalenessPolicy;
import dev.surety.simulation.LegalContracts;
import java.util.ArrayList;
import java.util.List;

/**
 * What one seed varies. The faults stay within the assumptions of docs/guarantees.md, and go right
 * up to them.
 *
 * @param resolvable the faults end before any key window does, so no doubt may stay unresolved
 * @param dropMarkProbability the share of wake-ups that are lost
 * @param ambiguityProbability the share of provider calls that end without an answer
 */
record Scenario(
    int replicaCount,
    boolean resolvable,
    double dropMarkProbability,
    double ambiguityProbability,
    long faultDurationMs,
    long maxClockOffsetMs,
    List<ProviderDefinition> providers) {

  static final int PARTITION_COUNT = 2;
  static final long MAX_PAUSE_MS = 6_000;
  static final long REQUEST_LIFETIME_MS = 2_000;

  /** Returns this scenario with a repeatable first provider. */
  Scenario withRepeatableProvider() {
    List<ProviderDefinition> changed = new ArrayList<>(providers);
    changed.set(
        0,
        providers.getFirst().toBuilder()
            .setContract(LegalContracts.createRepeatable(REQUEST_LIFETIME_MS))
            .build());
    return new Scenario(
        replicaCount,
        resolvable,
        dropMarkProbability,
        ambiguityProbability,
        faultDurationMs,
        maxClockOffsetMs,
        changed);
  }

  static Scenario draw(Timeline timeline, int replicaCount) {
    boolean resolvable = timeline.drawChance(0.4);
    List<Contract> contracts =
        LegalContracts.listContracts(resolvable ? 400_000 : 40_000, 300, REQUEST_LIFETIME_MS);
    // Clock error is unlimited unless a key window depends on it.
    boolean keyless = timeline.drawChance(0.3);
    if (keyless) {
      contracts = contracts.stream().filter(contract -> !contract.hasKeyRetentionMs()).toList();
    }
    List<ProviderDefinition> providers = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      ProviderDefinition.Builder provider =
          ProviderDefinition.newBuilder()
              .setName("provider-" + index)
              .setVersion(1)
              .setContract(timeline.drawItem(contracts))
              .setCallTimeoutMs(500)
              .setPollIntervalMs(100)
              .setRefusalTimeoutMs(70_000)
              .setDoubtTimeoutMs(resolvable ? 400_000 : 60_000)
              .setMaxSenderPauseMs(MAX_PAUSE_MS);
      if (timeline.drawChance(0.5)) {
        provider.setLimit(
            CallLimit.newBuilder()
                .setRate(Rate.newBuilder().setRequestCount(10).setPeriodMs(1000)));
      }
      if (!resolvable && timeline.drawChance(0.2)) {
        provider.setStaleness(
            StalenessPolicy.newBuilder()
                .setDefaultTtlMs(3_000)
                .setWhenOverdueInDoubt(OverduePolicy.OVERDUE_POLICY_WAIT));
      }
      providers.add(provider.build());
    }
    double dropMarkProbability = timeline.drawItem(List.of(0.0, 0.0, 0.2, 1.0));
    double ambiguityProbability = timeline.drawItem(List.of(0.02, 0.2, 0.5));
    if (!resolvable && ambiguityProbability == 0.5) {
      ProviderDefinition.Builder provider = providers.removeLast().toBuilder();
      provider.getContractBuilder().setLookupRetentionMs(20_000);
      providers.add(provider.build());
    }
    return new Scenario(
        replicaCount,
        resolvable,
        dropMarkProbability,
        ambiguityProbability,
        resolvable ? 12_000 : timeline.drawItem(List.of(10_000L, 10_000L, 60_000L)),
        keyless && !resolvable ? 45_000 : 3_000,
        providers);
  }
}
