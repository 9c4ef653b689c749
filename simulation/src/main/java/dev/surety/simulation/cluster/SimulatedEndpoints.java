package dev.surety.simulation.cluster;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterConfiguration;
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
  /** The account of every simulated obligation. */
  private static final String ACCOUNT = "";

  private final SimulatedCluster cluster;
  private final Map<Long, ClusterConfiguration> configurationsByVersion = new HashMap<>();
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

  /**
   * Selects another URL, another account, or a new secret of the same account. Every second version
   * sets the value in the entry of the obligations' account, and not for the whole provider.
   */
  void changeSettings(ProviderDefinition.Builder provider) {
    String name = Long.toString(provider.getVersion());
    int kind = cluster.timeline.random.nextInt(3);
    String key = kind == 0 ? "url" : "token";
    String value =
        switch (kind) {
          case 0 -> name;
          case 1 -> name + "/";
          default -> getEndpointId(provider.build()).getLast() + "/" + name;
        };
    Map<String, AccountDefinition> accounts =
        new HashMap<>(Accounts.listAccounts(provider.build()));
    AccountDefinition.Builder account = Accounts.getAccount(provider, ACCOUNT).toBuilder();
    if (provider.getVersion() % 2 == 0) {
      account.putSettings(key, value);
    } else {
      account.removeSettings(key);
      provider.putSettings(key, value);
    }
    accounts.compute(ACCOUNT, (_, _) -> account.getSettingsCount() > 0 ? account.build() : null);
    // Unused accounts make a stored version omit the others, and a delta add and remove keys.
    accounts.put("unused-" + name, account.build());
    accounts.remove("unused-" + (provider.getVersion() - 3));
    provider.clearAccountTable().clearAccounts().putAllAccounts(accounts);
  }

  /** The current endpoint accepts only its newest secret. */
  boolean isRevoked(ProviderDefinition used) {
    return cluster.getConfiguration().getProvidersList().stream()
        .anyMatch(
            current ->
                getEndpointId(current).equals(getEndpointId(used))
                    && !ProviderSettings.haveSameSettings(used, current, ACCOUNT));
  }

  /** Whether an operator who knows the accounts would repin {@code obligation} now. */
  boolean shouldRepin(PartitionState state, OpenObligation obligation) {
    return state.getConfiguration().getVersion() == cluster.getConfiguration().getVersion()
        && isRevoked(state.getProvider(obligation));
  }

  void recordConfiguration(ClusterConfiguration published) {
    configurationsByVersion.put(published.getVersion(), published);
  }

  /** Requires that the deltas and the stored keys have given a replica the published accounts. */
  void checkAccounts(ClusterConfiguration applied) {
    ClusterConfiguration published = configurationsByVersion.get(applied.getVersion());
    for (int index = 0; published != null && index < published.getProvidersCount(); index++) {
      PromiseChecker.require(
          Accounts.listChangedNames(published.getProviders(index), applied.getProviders(index))
              .isEmpty(),
          "a replica has other accounts than its configuration version",
          applied.getVersion());
    }
  }

  private static List<String> getEndpointId(ProviderDefinition provider) {
    Map<String, String> settings = ProviderSettings.getSettings(provider, ACCOUNT);
    String token = settings.getOrDefault("token", "/");
    return List.of(
        provider.getName(),
        settings.getOrDefault("url", ""),
        token.substring(0, token.indexOf('/')));
  }

  private long drawDurationNs() {
    return cluster.timeline.drawNs(
        cluster.timeline.drawChance(0.3) ? cluster.scenario.faultDurationMs() : 2_000);
  }
}
