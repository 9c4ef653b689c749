package dev.surety.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ContractMessages;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.testkit.connector.ConformanceSubject;
import dev.surety.testkit.connector.ConnectorConformance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The rest connector passes the conformance suite with each kind of contract. */
class RestConformanceTest {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final MockContract LOOKUP = new MockContract(null, 50L, false, 5_000L, false, 0);

  @TempDir Path directory;

  static Stream<Arguments> listContracts() {
    return Stream.of(
        Arguments.of(MockContract.REVIEWS, "update", "key_retention"),
        Arguments.of(MockContract.PAYMENTS, "create", "abort_before_send"),
        Arguments.of(new MockContract(600_000L, 50L, false, 5_000L, false, 20), "create", "lookup"),
        Arguments.of(LOOKUP, "update", "lookup"),
        Arguments.of(
            new MockContract(null, 50L, false, 5_000L, true, 0), "create", "enforces_deadline"),
        Arguments.of(RestMocks.REPEATABLE, "create", "repeatable"));
  }

  @ParameterizedTest
  @MethodSource("listContracts")
  void conforms(MockContract contract, String operation, String expectedCheck) throws IOException {
    assertThat(verifyConnector(contract, operation, yaml -> yaml))
        .contains("send", "foreign_responses", "misconfiguration", expectedCheck);
  }

  @Test
  void failsWithAKeyRetentionThatTheProviderLacks() {
    assertThatThrownBy(
            () ->
                verifyConnector(
                    LOOKUP,
                    "create",
                    yaml -> yaml.replace("contract:\n", "contract:\n  key_retention: 1h\n")))
        .hasMessageContaining("key_retention: effect count");
  }

  private List<String> verifyConnector(
      MockContract contract, String operation, UnaryOperator<String> editYaml) throws IOException {
    List<ProviderMock> mocks = new ArrayList<>();
    try (MockProviderServer server =
        MockProviderServer.start(
            new MockProviderServer.Options("127.0.0.1", 0, directory.resolve("log"), 1, 1),
            contexts -> {
              mocks.add(new RestMock(contexts.create("api", Behavior.INSTANT), contract, false));
              return mocks;
            })) {
      String yaml = editYaml.apply(mocks.getFirst().getYaml(server.getUrl() + "/api"));
      ProviderDefinition provider =
          ProviderConfiguration.parse("providers:\n  api:\n" + yaml.indent(4), REGISTRY).getFirst();
      return ConnectorConformance.verifyConnector(
          new Subject(
              provider,
              operation,
              mocks.getFirst().getContext(),
              new MockProviders(server.getUrl())));
    }
  }

  private record Subject(
      ProviderDefinition provider, String operation, MockContext context, MockProviders controls)
      implements ConformanceSubject {
    @Override
    public Connector getConnector() {
      return REGISTRY.getConnector("rest");
    }

    @Override
    public URI getUrl() {
      return URI.create(provider.getSettingsOrThrow("url"));
    }

    @Override
    public Sample createSample(String idempotencyKey) {
      return new Sample("a/b ü", "{\"text\":\"x\"}");
    }

    @Override
    public int countEffects(String idempotencyKey) {
      assertThat(Waits.waitUntil(Duration.ofMinutes(1), () -> context.getPendingCommitCount() == 0))
          .isTrue();
      List<ProviderLogEntry> entries = new ArrayList<>();
      try {
        controls.readLog(0, entries::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      entries.removeIf(entry -> !entry.isEffect() || !entry.effect().key().equals(idempotencyKey));
      return entries.size();
    }

    @Override
    public boolean setMisconfigured(boolean misconfigured) {
      if (misconfigured) {
        context.addCondition(Condition.MISCONFIGURED);
      } else {
        context.removeCondition(Condition.MISCONFIGURED);
      }
      return true;
    }

    @Override
    public Map<String, String> getSettings() {
      return provider.getSettingsMap();
    }

    @Override
    public String getOperation() {
      return operation;
    }

    @Override
    public Contract getConfiguredContract() {
      return ContractMessages.fromMessage(provider.getContract());
    }

    @Override
    public int getPageOverflowCount() {
      return 2;
    }

    @Override
    public Duration getSettlementTime() {
      return Duration.ofMillis(100);
    }
  }
}
