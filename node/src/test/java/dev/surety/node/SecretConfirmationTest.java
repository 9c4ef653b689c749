package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.client.SuretyClient;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The route that confirms secrets, on a real node whose provider has no secret of its own. */
class SecretConfirmationTest {
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 1_100).mapToObj("tenant-%04d"::formatted).toList();

  /** They include the accounts on both sides of a full page's end. */
  private static final List<String> UNREADABLE_ACCOUNTS =
      IntStream.of(0, 510, 511, 512, 1_099).mapToObj(ACCOUNTS::get).toList();

  private final Set<String> readerThreadNames = ConcurrentHashMap.newKeySet();

  @Test
  void readsEveryAccountOffTheEventLoopAndReportsTheUnreadableOnes(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.keepsApiPorts = true;
      cluster.connectors = ConnectorRegistry.of(new RecordingConnector());
      cluster.startNodes("a");
      try (SuretyClient client =
          SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
              .token("test-token")
              .build()) {
        client.getAdmin().applyConfiguration(createConfiguration(directory));
        assertThat(client.getAdmin().hasRecovered()).isFalse();
        assertThat(client.getAdmin().confirmSecrets("payments", null)).isEmpty();
        cluster.stopAll();
        cluster.runScript("cp -a a copy && rm -r a && mv copy a");
        cluster.startNodes("a");

        assertThat(client.getAdmin().hasRecovered()).isTrue();
        assertThat(client.getAdmin().confirmSecrets("payments", null))
            .isEqualTo(UNREADABLE_ACCOUNTS);
        assertThat(client.getAdmin().confirmSecrets("payments", ACCOUNTS.get(1))).isEmpty();
        assertThat(client.getAdmin().confirmSecrets("payments", ACCOUNTS.getFirst()))
            .containsExactly(ACCOUNTS.getFirst());
        cluster.waitUntil("a periodic read has run", () -> readerThreadNames.size() > 1);
        assertThat(readerThreadNames).containsOnly("fingerprint-reader", "confirmation-reader");
      }
    }
  }

  private static String createConfiguration(Path directory) {
    var yaml =
        new StringBuilder(
            """
            providers:
              payments:
                connector: recording
                url: 'http://127.0.0.1:1'
                contract: {key_retention: 1h}
                accounts:
            """);
    for (String account : ACCOUNTS) {
      // Unlike that of a file, the read of a variable cannot time out.
      String reference =
          UNREADABLE_ACCOUNTS.contains(account)
              ? "file:" + directory.resolve("missing")
              : "env:PATH";
      yaml.append("      %s: {token: '%s'}\n".formatted(account, reference));
    }
    return yaml.toString();
  }

  /** Records the threads that compute a fingerprint. */
  private final class RecordingConnector implements Connector {
    @Override
    public String getName() {
      return "recording";
    }

    @Override
    public List<Setting> getSettings() {
      return List.of(Setting.required("token").asSecret());
    }

    @Override
    public boolean selectsAccount(Setting secret) {
      readerThreadNames.add(Thread.currentThread().getName());
      return true;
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
