package dev.surety.simulation.cluster;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The providers' endpoints, and the changes of their settings. Each URL, and each account at a URL,
 * knows nothing of the others' keys. A token has the form ACCOUNT/SECRET.
 */
final class SimulatedEndpoints {
  private final SimulatedCluster cluster;
  private final Map<List<String>, SimulatedProvider> endpoints = new LinkedHashMap<>();
  private final Map<String, Long> refusalEndsNs = new HashMap<>();

  SimulatedEndpoints(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  SimulatedProvider getEndpoint(ProviderDefinition provider) {
    return endpoints.computeIfAbsent(
        getEndpointId(provider), id -> new SimulatedProvider(cluster, provider.getContract()));
  }

  void startOutage() {
    if (!endpoints.isEmpty()) {
      cluster.timeline.drawItem(List.copyOf(endpoints.values())).startOutage(drawDurationNs());
    }
  }

  /** Once for each provider: after a success, a second period looks like invalid work. */
  void startRefusals() {
    refusalEndsNs.putIfAbsent(
        cluster.timeline.drawItem(cluster.scenario.providers()).getName(),
        cluster.timeline.getNowNs() + drawDurationNs());
  }

  boolean isRefusing(ProviderDefinition provider) {
    return cluster.hasFaults()
        && cluster.timeline.getNowNs() < refusalEndsNs.getOrDefault(provider.getName(), 0L);
  }

  /** Selects another URL, another account, or a new secret of the same account. */
  void changeSettings(ProviderDefinition.Builder provider) {
    String name = Long.toString(provider.getVersion());
    switch (cluster.timeline.random.nextInt(3)) {
      case 0 -> provider.putSettings("url", name);
      case 1 -> provider.putSettings("token", name + "/");
      default ->
          provider.putSettings("token", getEndpointId(provider.build()).getLast() + "/" + name);
    }
  }

  /** The current endpoint accepts only its newest secret. */
  boolean isRevoked(ProviderDefinition used) {
    return cluster.getConfiguration().getProvidersList().stream()
        .anyMatch(
            current ->
                getEndpointId(current).equals(getEndpointId(used))
                    && !ProviderSettings.haveSameSettings(used, current, ""));
  }

  /** Whether an operator who knows the accounts would repin {@code obligation} now. */
  boolean shouldRepin(PartitionState state, OpenObligation obligation) {
    return state.getConfiguration().getVersion() == cluster.getConfiguration().getVersion()
        && isRevoked(state.getProvider(obligation));
  }

  private static List<String> getEndpointId(ProviderDefinition provider) {
    String token = provider.getSettingsOrDefault("token", "/");
    return List.of(
        provider.getName(),
        provider.getSettingsOrDefault("url", ""),
        token.substring(0, token.indexOf('/')));
  }

  private long drawDurationNs() {
    return cluster.timeline.drawNs(
        cluster.timeline.drawChance(0.3) ? cluster.scenario.faultDurationMs() : 2_000);
  }
}
