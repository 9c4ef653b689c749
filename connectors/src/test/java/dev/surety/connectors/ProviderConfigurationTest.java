package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProviderDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderConfigurationTest {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final String MINIMAL =
      """
      providers:
        p:
          connector: http
          url: http://127.0.0.1:9001/effects
          contract: {key_retention: 24h}
          success: protocol
      """;

  @TempDir Path directory;

  @Test
  void fillsInDefaultsButNoPromise() {
    ProviderDefinition provider = parse(MINIMAL);

    assertThat(provider.getContract())
        .isEqualTo(dev.surety.protocol.Contract.newBuilder().setKeyRetentionMs(86_400_000).build());
    assertThat(provider.hasLimit()).isFalse();
    assertThat(provider.getStaleness().hasDefaultTtlMs()).isFalse();
    assertThat(
            List.of(
                provider.getCallTimeoutMs(),
                provider.getDoubtTimeoutMs(),
                provider.getMaxSenderPauseMs(),
                provider.getPollIntervalMs()))
        .containsExactly(10_000L, 86_400_000L, 600_000L, 250L);
  }

  @Test
  void readsLimitsAccountsAndStaleness() {
    ProviderDefinition provider =
        parse(
            MINIMAL
                + """
                rate_limit: 200/s
                concurrency: 50
                call_timeout: 1.5s
                per_account: {rate_limit: 80/m, concurrency: 4}
                per_target: {rate_limit: 5/10s}
                staleness: {default_ttl: 2d, when_overdue_in_doubt: wait}
                accounts:
                  007: {token: "env:TOKEN", concurrency: 9}
                  no: {}
                """
                    .indent(4));

    assertThat(provider.getLimit().getRate().getRequestCount()).isEqualTo(200);
    assertThat(provider.getLimit().getConcurrency()).isEqualTo(50);
    assertThat(provider.getCallTimeoutMs()).isEqualTo(1_500);
    assertThat(provider.getAccountLimit().getRate().getPeriodMs()).isEqualTo(60_000);
    assertThat(provider.getTargetLimit().getRate().getPeriodMs()).isEqualTo(10_000);
    assertThat(provider.getStaleness().getDefaultTtlMs()).isEqualTo(172_800_000);
    assertThat(provider.getStaleness().getWhenOverdueInDoubt())
        .isEqualTo(OverduePolicy.OVERDUE_POLICY_WAIT);
    assertThat(provider.getAccountsOrThrow("007").getSettingsMap())
        .isEqualTo(Map.of("token", "env:TOKEN"));
    assertThat(provider.getAccountsOrThrow("007").getLimit())
        .isEqualTo(
            provider.getAccountLimit().toBuilder().setConcurrency(9).setInheritsRate(true).build());
    assertThat(provider.getAccountsOrThrow("no").hasLimit()).isFalse();
  }

  @Test
  void acceptsTheDocumentedExample() throws IOException {
    String page = Files.readString(Path.of("../docs/reference/configuration.md"));
    int startIndex = page.indexOf("providers:");
    String yaml = page.substring(startIndex, page.indexOf("```", startIndex));

    assertThat(ProviderConfiguration.parse(yaml, REGISTRY))
        .extracting(ProviderDefinition::getConnector)
        .containsExactly("http", "slack");
  }

  @Test
  void readsFilesAsEditorsSaveThem() throws IOException {
    String windows = "\uFEFF# é\r\n\r\n" + MINIMAL.replace("\n", "\r\n");
    Path file = directory.resolve("providers.yaml");

    assertThat(parse(windows)).isEqualTo(parse(MINIMAL));
    assertThat(ProviderConfiguration.read(Files.writeString(file, windows), REGISTRY).providers())
        .containsExactly(parse(MINIMAL));
    assertThat(
            ProviderConfiguration.read(Files.writeString(file, MINIMAL, UTF_16), REGISTRY)
                .providers())
        .containsExactly(parse(MINIMAL));
    Files.writeString(file, "# é\n" + MINIMAL, ISO_8859_1);
    assertThatThrownBy(() -> ProviderConfiguration.read(file, REGISTRY))
        .hasMessageContainingAll(file.toString(), "UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      rate_limt: 1/s                   | line 7: providers.p.rate_limt: unknown key
      url: http://127.0.0.1            | line 7: providers.p.url: duplicate key, first on line 4
      rate_limit: 200                  | line 7: providers.p.rate_limit: expected a positive whole number per period
      rate_limit: 0/s                  | line 7: providers.p.rate_limit: expected a positive
      rate_limit:                      | line 7: providers.p.rate_limit: has no value
      call_timeout: 2                  | line 7: providers.p.call_timeout: expected a duration with a unit
      call_timeout: 0s                 | line 7: providers.p.call_timeout: expected a positive duration
      call_timeout: 99999999999999d    | line 7: providers.p.call_timeout: expected whole milliseconds
      concurrency: [1]                 | line 7: providers.p.concurrency: expected a single value
      per_target: 1/s                  | line 7: providers.p.per_target: expected a mapping
      accounts: {a: {call_timeout: 1s}}| line 7: providers.p.accounts.a.call_timeout: unknown key
      token: hunter2                   | line 7: providers.p.token: expected a reference to the secret
      token: hunter2: x                | line 7: invalid YAML
      accounts: {a: {token:hunter2}}   | line 7: providers.p.accounts.a: expected a space after
      accounts: {token:hunter2}        | line 7: providers.p.accounts: expected a space after
      accounts: {a: {token=hunter2}}   | line 7: providers.p.accounts.a.[redacted]: unknown key
      accounts: {a: {token hunter2}}   | line 7: providers.p.accounts.a.[redacted]: unknown key
      accounts: {a: {hunter2}}         | line 7: providers.p.accounts.a.[redacted]: unknown key
      token:hunter2: x                 | line 7: providers.p.[redacted]: unknown key
      call_timeout: 2s token:hunter2   | line 7: providers.p.call_timeout: expected a duration
      token: !hunter2!x                | line 7: invalid YAML
      token: !!hunter2                 | line 7: invalid YAML
      token: "file:hunter2\\0"          | line 7: providers.p.token: expected a reference
      accounts: {token:hunter2: x}     | line 7: providers.p.accounts.token [redacted]: expected a mapping
      accounts: {a: {token:hunter2: x, token:hunter2: x}} | line 7: providers.p.accounts.a.token [redacted]: duplicate key
      accounts: {hunter2}              | line 7: providers.p.accounts.[redacted]: has no value
      per_target:                      | line 7: providers.p.per_target: has no value
      accounts:                        | line 7: providers.p.accounts: has no value
      token: *hunter2                  | line 7: invalid YAML
      accounts: {a: {url: "http://u:hunter2@127.0.0.1"}} | line 7: providers.p.accounts.a.url: expected a URL without credentials
      """)
  void namesThePathAndLineButNoSecret(String line, String message) {
    assertThatThrownBy(() -> parse(MINIMAL + "    " + line))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith(message)
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      http       | lookup_lag: 0s, abort: true                    | expected key_retention or request_lifetime
      http       | key_retention: 0s                              | key_retention must be positive
      http       | key_retention: 1h, enforces_deadline: true     | enforces_deadline requires request_lifetime
      http       | key_retention: 1h, caches_errors: true         | caches_errors requires
      http       | key_retention: 10s, request_lifetime: 6s       | at most half of key_retention
      http       | key_retention: 1h, not_applied_statuses: [200] | expected 409 or 500 to 599
      http       | key_retention: 1h, abort: maybe                | expected true or false
      slack      | lookup_lag: 1s                                 | request_lifetime and lookup_lag are required
      github     | request_lifetime: 1m, lookup_lag: 1s, key_retention: 1h | key_retention is not a promise
      stripe     | key_retention: 48h                             | at most 24h
      stripe_refund | abort: true                                 | abort is not a promise
      """)
  void refusesAnIllegalContract(String connector, String contract, String message) {
    String yaml =
        "providers: {p: {connector: %s, url: 'http://127.0.0.1', token: 'env:T', contract: {%s}}}";

    assertThatThrownBy(() -> parse(yaml.formatted(connector, contract)))
        .hasMessageContainingAll("providers.p.contract", message);
  }

  @Test
  void refusesAnHttpProviderWithoutSuccessAndNamesTheThreeForms() {
    assertThatThrownBy(() -> parse(MINIMAL.replace("success: protocol", "")))
        .hasMessageContainingAll(
            "providers.p.success: is required", "success: protocol", "statuses:", "pointer:");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      success: true                                   | has none of the three forms
      success: {}                                     | has none of the three forms
      success: {pointer: /ok}                         | has none of the three forms
      success: {statuses: [200], pointer: /ok}        | has none of the three forms
      success: [200]                                  | expected a single value
      success: {statuses: []}                         | statuses: expected a non-empty list
      success: {statuses: 200}                        | statuses: expected a non-empty list
      success: {statuses: [200, 500]}                 | from 200 to 299
      success: {statuses: ['200']}                    | from 200 to 299
      success: {statuses: [200], statuses: [201]}     | duplicate key
      success: {pointer: ok, values: [true]}          | expected a JSON pointer
      success: {pointer: /ok, values: [{a: 1}]}       | expected a single value
      success: {pointer: /ok, values: [True]}         | expected true, false, null
      success: {pointer: /ok, values: [yes]}          | or a quoted string
      success: {pointer: /ok, values: [~]}            | expected true, false, null
      success: {pointer: /ok, values: [010]}          | a decimal number
      applied_states: sent                            | success: {pointer: /state
      """)
  void refusesAMalformedSuccess(String line, String message) {
    assertThatThrownBy(() -> parse(MINIMAL.replace("success: protocol", line)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("line 6: providers.p.", message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key_retention: 1h, lookup_lag: 0s", "request_lifetime: 1m, abort: true"})
  void requiresTheRetentionOfALookupOrOfAnAbortWithoutKeys(String promises) {
    String yaml = MINIMAL.replace("key_retention: 24h", promises);

    assertThatThrownBy(() -> parse(yaml))
        .hasMessageContaining("providers.p.contract.lookup_retention: is required");
    assertThat(
            parse(yaml.replace("}", ", lookup_retention: 1h}"))
                .getContract()
                .getLookupRetentionMs())
        .isEqualTo(3_600_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      slack      | messages_never_deleted | "yes"
      slack      | max_clock_skew         | 5
      github     | max_clock_skew         | soon
      github     | api_version            | latest
      stripe     | payload_pointer        | payload
      stripe_refund | payload_pointer     | /a~b
      kubernetes | namespace              | My_Namespace
      kubernetes | runtime_class          | g Visor
      kubernetes | pod_security           | privileged
      kubernetes | run_as_user            | 0
      kubernetes | cpu_limit              | 2 cores
      kubernetes | memory_limit           | 512MB
      """)
  void refusesASettingOfTheWrongType(String connector, String key, String value) {
    String provider = "providers: {p: {connector: " + connector + ", %s}}";
    String setting = key + ": " + value;

    assertThatThrownBy(() -> parse(provider.formatted(setting)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("line 1: providers.p." + key + ": expected");
    String required = "url: 'http://127.0.0.1', token: 'env:T', ";
    required += connector.equals("kubernetes") ? "namespace: a, " : "";
    String withAccount = provider.formatted(required + "accounts: {a: {" + setting + "}}");
    assertThatThrownBy(() -> parse(withAccount))
        .hasMessageStartingWith("line 1: providers.p.accounts.a." + key + ": expected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "stripe", "stripe_refund", "slack", "github", "kubernetes"})
  void hasNoDefaultUrl(String connector) {
    assertThatThrownBy(() -> parse("providers: {p: {connector: " + connector + "}}"))
        .hasMessage("line 1: providers.p.url: is required");
  }

  @Test
  void refusesAnEmptyFileAndASecondDocument() {
    assertThatThrownBy(() -> parse("")).hasMessageContaining("providers: is required");
    assertThatThrownBy(() -> parse(MINIMAL + "---\n" + MINIMAL))
        .hasMessageContaining("another document");
  }

  @Test
  void refusesMoreAccountsThanTheHeapCanApply() {
    var yaml =
        new StringBuilder(
            """
            providers:
              p:
                connector: http
                url: http://localhost/
                success: protocol
                contract: {key_retention: 24h}
                accounts:
            """);
    for (int index = 0; index < 1000; index++) {
      yaml.append("      a%d: {token: \"env:T\"}\n".formatted(index));
    }
    ConnectorRegistry connectors = ConnectorRegistry.load(List.of());

    assertThat(ProviderConfiguration.parse(yaml.toString(), connectors, 4 << 20)).hasSize(1);
    assertThatThrownBy(() -> ProviderConfiguration.parse(yaml.toString(), connectors, 2 << 20))
        .hasMessageContaining("the limit is about 512 while a node has a heap of 2 MiB");
  }

  private static ProviderDefinition parse(String yaml) {
    return ProviderConfiguration.parse(yaml, REGISTRY).getFirst();
  }
}
