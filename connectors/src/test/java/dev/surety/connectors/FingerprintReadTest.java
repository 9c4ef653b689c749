package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FingerprintReadTest {
  private volatile CompletableFuture<Boolean> readEnd = CompletableFuture.completedFuture(true);

  @Test
  void eventLoopDoesNotWaitForTheRead(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "secret");
    try (var fixture = new GatewayFixture(ConnectorRegistry.of(new SlowConnector()))) {
      fixture.configure(
          "connector: slow, url: '$URL', contract: {key_retention: 1h}, token: 'file:"
              + file
              + "'");
      long expected = fixture.readCredentialFingerprint();
      readEnd = new CompletableFuture<>();

      try {
        assertThat(fixture.startFingerprintRead(() -> readEnd.complete(true)))
            .succeedsWithin(Duration.ofSeconds(20))
            .isEqualTo(expected);
      } finally {
        readEnd.complete(true);
      }
    }
  }

  @Test
  void confirmationIsNotQueuedBehindAPeriodicRead(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "secret");
    try (var fixture = new GatewayFixture(ConnectorRegistry.of(new SlowConnector()))) {
      fixture.configure(
          "connector: slow, url: '$URL', contract: {key_retention: 1h}, token: 'file:%s'"
              .formatted(file));
      readEnd = new CompletableFuture<>();
      try {
        var unused = fixture.startFingerprintRead(() -> {});

        assertThat(fixture.startConfirmationRead("unlisted"))
            .succeedsWithin(Duration.ofSeconds(20))
            .isEqualTo(ProviderGateway.UNREADABLE_CREDENTIALS);
      } finally {
        readEnd.complete(true);
      }
    }
  }

  @Test
  void hungReadsOfIdleAccountsDoNotStopTheReadsOfCalls(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "secret");
    ProviderDefinition provider =
        ProviderDefinition.newBuilder()
            .setConnector("slow")
            .putSettings("url", "http://127.0.0.1:1")
            .putSettings("token", "file:" + file)
            .build();
    var reader = new TimedFileReader(Duration.ofMillis(1));
    var endpoints = new EndpointCache(ConnectorRegistry.of(new SlowConnector()), reader);
    var hungRead = new CompletableFuture<String>();
    try {
      for (int index = 0; index < TimedFileReader.MAX_OVERDUE_COUNT; index++) {
        Path hungFile = Path.of("/hung-" + index, "token");
        assertThatThrownBy(() -> reader.readFile("token", hungFile, hungRead::join))
            .isInstanceOf(InvalidSettingException.class);
      }

      assertThatThrownBy(() -> endpoints.readFingerprint(provider, ""))
          .isInstanceOf(InvalidSettingException.class);
      assertThat(endpoints.getEndpoint(provider, "", 0).credentialFingerprint()).isPositive();
    } finally {
      hungRead.complete("late");
    }
  }

  /** Blocks the computation of a fingerprint, as a slow file does. */
  private final class SlowConnector implements Connector {
    @Override
    public String getName() {
      return "slow";
    }

    @Override
    public List<Setting> getSettings() {
      return List.of(new Setting("token", /* required= */ true, /* secret= */ true));
    }

    @Override
    public boolean selectsAccount(Setting secret) {
      return readEnd.join();
    }

    @Override
    public Contract declareContract(Contract configured) {
      return configured;
    }

    @Override
    public Exchange buildSend(Call call) {
      throw new UnsupportedOperationException("the test makes no call");
    }
  }
}
