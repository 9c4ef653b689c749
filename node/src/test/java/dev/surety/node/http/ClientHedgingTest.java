package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.node.http.MockNode.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against mock nodes. Its request timeout is longer than a test may take. */
@Timeout(60)
class ClientHedgingTest {
  private static final NewEvent EVENT = NewEvent.of("1", "t", 1);
  private static final String STORED = "{\"offsets\":[7]}";

  @AutoClose private final MockNode first = new MockNode();
  @AutoClose private final MockNode second = new MockNode();

  ClientHedgingTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copiesTheSameBytesWhenANodeIsSilentOrNotReady(boolean silent) throws Exception {
    first.silent = silent;
    first.readinessStatus = 503;
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      var offset = client.appendAsync("s", EVENT);
      Call copy = second.calls.take();
      copy.sendResponse(200, STORED);

      assertThat(copy.body()).isEqualTo(first.calls.take().body());
      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 409, 429})
  void prefersALateSuccessToTheRefusalOfACopy(int status) throws Exception {
    first.silent = true;
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      var offset = client.appendAsync("s", EVENT);
      second.calls.take().sendResponse(status, "{}");
      Thread.sleep(200);
      first.calls.take().sendResponse(200, STORED);

      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,true", "9,false"})
  void reportsThatALostCopyCanStillMeetItsExpectedOffset(int nextOffset, boolean expected)
      throws Exception {
    first.silent = true;
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      var result =
          CompletableFuture.supplyAsync(
              () -> client.appendBatch("s", List.of(EVENT), 5), Thread::startVirtualThread);
      second
          .calls
          .take()
          .sendResponse(
              409,
              "{\"detail\":\"expected_offset: expected 5, but the stream's next offset is "
                  + nextOffset
                  + "\"}");
      first.calls.take().exchange().close();

      var failure = (SuretyException) result.handle((value, error) -> error).get().getCause();
      assertThat(failure.getStatus()).isEqualTo(409);
      assertThat(failure.mayHaveTakenEffect()).isEqualTo(expected);
    }
  }

  @Test
  void doesNotCopyASlowRequestOfAResponsiveNode() throws Exception {
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      var offset = client.appendAsync("s", EVENT);
      first.probes.acquire(6);
      first.calls.take().sendResponse(200, STORED);

      assertThat(offset.get()).isEqualTo(7);
      assertThat(second.calls).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void obeysRetryAfter(int status) throws Exception {
    try (SuretyClient client = createClient(first.getUrl())) {
      var offset = client.appendAsync("s", EVENT);
      Call call = first.calls.take();
      long refusalNs = System.nanoTime();
      call.sendResponse(status, "{}");
      first.calls.take().sendResponse(200, STORED);

      assertThat(System.nanoTime() - refusalNs).isGreaterThan(990_000_000L);
      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 600})
  void sendsADecisionOnlyToANodeThatAnswers(long probeDelayMs) throws Exception {
    second.probeDelayMs = probeDelayMs;
    first.silent = true;
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      var result =
          CompletableFuture.runAsync(
              () -> client.getAdmin().retryEvent("s", "p", 0, ""), Thread::startVirtualThread);
      second.calls.take().sendResponse(200, "{}");

      result.get();
      assertThat(first.calls).isEmpty();
    }
  }

  @Test
  void copiesNoReadWhoseResponseIsArriving() throws Exception {
    first.silent = true;
    try (SuretyClient client = createClient(first.getUrl(), second.getUrl())) {
      long writeNs = System.nanoTime();
      var page =
          CompletableFuture.supplyAsync(() -> client.read("s", 0, 1), Thread::startVirtualThread);
      var exchange = first.calls.take().exchange();
      exchange.sendResponseHeaders(200, 0);
      long maxGapNs = 0;
      try (var body = exchange.getResponseBody()) {
        for (byte value : (" ".repeat(150) + "{}").getBytes(UTF_8)) {
          body.write(value);
          body.flush();
          maxGapNs = Math.max(maxGapNs, System.nanoTime() - writeNs);
          writeNs = System.nanoTime();
          Thread.sleep(5);
        }
      }
      page.get();
      maxGapNs = Math.max(maxGapNs, System.nanoTime() - writeNs);

      assumeTrue(maxGapNs < Duration.ofMillis(100).toNanos(), "the response had no pause");
      assertThat(second.calls).isEmpty();
    }
  }

  private static SuretyClient createClient(String... urls) {
    return SuretyClient.builder(urls)
        .token("token")
        .requestTimeout(Duration.ofSeconds(90))
        .discoverLeaders(false)
        .build();
  }
}
