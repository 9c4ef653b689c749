package dev.surety.testkit.connector;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.NullNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ConcurrentSendTest {
  /** It reads the 409 for a repeat of an unfinished request as a decline. */
  private static final class LedgerConnector implements Connector {
    @Override
    public String getName() {
      return "ledger";
    }

    @Override
    public Contract declareContract(Contract configured) {
      return Contract.builder().keyRetention(Duration.ofHours(24)).build();
    }

    @Override
    public Exchange buildSend(Call call) {
      return new Exchange(
          ProviderRequest.post("/entries").setHeader("Idempotency-Key", call.idempotencyKey()),
          response ->
              response.getStatus() == 409
                  ? Evidence.declined("key_in_use")
                  : response.getStatus() == 201
                      ? Evidence.applied(NullNode.getInstance())
                      : Evidence.fromStatus(response.getStatus(), ""));
    }
  }

  /** By key, whether its first request has finished. */
  private final Map<String, CompletableFuture<Boolean>> completions = new ConcurrentHashMap<>();

  @Test
  void failsAConnectorThatReadsTheReplyToAConcurrentRepeatAsADecline() throws IOException {
    HttpServer ledger =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 16);
    ledger.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    ledger.createContext("/", this::answerRequest);
    ledger.start();
    var subject =
        new ConformanceSubject() {
          @Override
          public Connector getConnector() {
            return new LedgerConnector();
          }

          @Override
          public URI getUrl() {
            return URI.create("http://127.0.0.1:" + ledger.getAddress().getPort());
          }

          @Override
          public Sample createSample(String key) {
            return new Sample("customer", "{}");
          }

          @Override
          public int countEffects(String key) {
            return completions.containsKey(key) ? 1 : 0;
          }
        };

    try {
      assertThatThrownBy(() -> ConnectorConformance.verifyConnector(subject))
          .hasMessageContaining("one of two concurrent sends");
    } finally {
      ledger.stop(0);
    }
  }

  /** A first request lasts until its repeat arrives, or 5 s. */
  private void answerRequest(HttpExchange exchange) throws IOException {
    var completion = new CompletableFuture<Boolean>();
    var earlier =
        completions.putIfAbsent(
            exchange.getRequestHeaders().getFirst("Idempotency-Key"), completion);
    if (earlier == null) {
      completion.completeOnTimeout(true, 5, SECONDS).join();
    }
    exchange.sendResponseHeaders(earlier != null && earlier.complete(true) ? 409 : 201, -1);
    exchange.close();
  }
}
