package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.TerminalText;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ProviderEntriesTest {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final String FILE =
      """
      providers:
        ledger:
          connector: http
          url: http://127.0.0.1:1/effects
          token: env:LEDGER_TOKEN
          success: {pointer: /ok, values: [true, "yes"]}
          contract: {key_retention: 24h, lookup_lag: 0s, lookup_retention: 30d, abort: true, request_lifetime: 1.5s,
                     enforces_deadline: true, caches_errors: true, not_applied_statuses: [503, 409]}
          call_timeout: 3s
          doubt_timeout: 2h
          refusal_timeout: 90m
          max_sender_pause: 1m
          poll_interval: 1ms
          rate_limit: 5/10s
          concurrency: 4
          per_account: {rate_limit: 80/m, concurrency: 2}
          per_target: {rate_limit: 1/3650d}
          staleness: {default_ttl: 5m, when_overdue_in_doubt: wait}
          accounts:
            acme.eu: {token: "file:/run/a b", rate_limit: 1/s}
            "null": {}
            "010": {concurrency: 1}
            "a: #b\\u200d'": {success: protocol}
        payments: {connector: stripe, url: "http://127.0.0.1:1", token: "env:STRIPE"}
        sandboxes: {connector: kubernetes, url: "http://127.0.0.1:1", token: "env:K", namespace: a, contract: {key_retention: 24h}}
        chat: {connector: slack, url: "http://127.0.0.1:1", token: "env:SLACK", contract: {request_lifetime: 1m, lookup_lag: 10s}}
      """;

  private final List<ProviderDefinition> providers = ProviderConfiguration.parse(FILE, REGISTRY);

  @Test
  void exportParsesBackAsTheSameProvidersAlsoFromATerminal() {
    String exported = ProviderEntries.exportProviders(providers, REGISTRY);
    String printed =
        exported.lines().map(TerminalText::neutralizeText).collect(Collectors.joining("\n"));

    assertThat(ProviderConfiguration.parse(exported, REGISTRY)).isEqualTo(providers);
    assertThat(ProviderConfiguration.parse(printed, REGISTRY)).isEqualTo(providers);
  }

  /** A field that the export lacks would be lost when a node's file changes another key. */
  @Test
  void exampleSetsEveryFieldThatAFileCanSet() {
    var runtimeFields =
        Set.of(
            "version",
            "paused",
            "paused_accounts",
            "removed",
            "resume_count",
            "accounts_version",
            "account_table",
            "pinned_doubt_timeout_ms");

    assertThat(ProviderDefinition.getDescriptor().getFields())
        .filteredOn(field -> !runtimeFields.contains(field.getName()))
        .isSubsetOf(providers.getFirst().getAllFields().keySet());
  }

  @Test
  void exportsAppliedStatesUntilASuccessReplacesThem() {
    var account = AccountDefinition.newBuilder().putSettings("applied_states", "sent");
    var provider =
        providers.getFirst().toBuilder()
            .putSettings("applied_states", "replaced")
            .putAccounts("old", account.build());

    String yaml = ProviderEntries.exportProviders(List.of(provider.build()), REGISTRY);

    assertThat(yaml).contains("old: {applied_states: sent}").doesNotContain("replaced");
    assertThatThrownBy(() -> ProviderConfiguration.parse(yaml, REGISTRY))
        .hasMessageContaining("accounts.old.applied_states: was replaced");
    assertThat(ProviderEntries.listEntries(provider.removeSettings("success").build(), REGISTRY))
        .containsEntry("applied_states", "replaced");
  }

  @Test
  void omitsDefaultsAndWhatTheConnectorDeclares() {
    assertThat(ProviderEntries.listEntries(providers.get(2), REGISTRY))
        .isEqualTo(
            Map.of(
                "connector",
                "kubernetes",
                "url",
                "http://127.0.0.1:1",
                "token",
                "env:K",
                "namespace",
                "a",
                "contract.key_retention",
                "1d"));
  }
}
