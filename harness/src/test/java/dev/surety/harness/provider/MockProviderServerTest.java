package dev.surety.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.Behavior.Outage;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MockProviderServerTest {
  private static final String BODY =
      "{\"stream\":\"é\",\"target\":\"t\",\"payload\":{\"event_id\":\"e\",\"event_count\":3}}";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private MockProviderServer server;
  private MockProviders mocks;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    var options = new MockProviderServer.Options("127.0.0.1", 0, directory.resolve("log"), 1, 2);
    server = MockProviderServer.start(options, StandardMocks::createAll);
    mocks = new MockProviders(server.getUrl());
    for (MockStatus status : mocks.getStatuses()) {
      mocks.updateBehavior(status.name(), _ -> Behavior.INSTANT);
    }
  }

  @AfterEach
  void stopServer() throws IOException {
    http.shutdownNow();
    server.close();
  }

  @Test
  void logsRequestsAndEffectsIncrementally() throws IOException {
    long startMicros = WallClock.getEpochMicros();
    assertThat(send("instant", "a").join().statusCode()).isEqualTo(204);
    List<ProviderLogEntry> entries = new ArrayList<>();
    long position = mocks.readLog(0, entries::add);
    send("instant", "a").join();
    mocks.readLog(position, entries::add);

    assertThat(entries)
        .extracting(ProviderLogEntry::result)
        .containsExactly(Result.APPLIED, Result.RECEIVED);
    assertThat(entries.getFirst().timeMicros()).isBetween(startMicros, WallClock.getEpochMicros());
    assertThat(entries.getFirst().effect())
        .extracting(Effect::key, Effect::stream, Effect::eventId, Effect::eventCount)
        .containsExactly("a", "é", "e", 3L);
  }

  @Test
  void readsALogOfSeveralPages() throws IOException {
    String longStream = "s".repeat(7_000);
    for (int index = 0; index < 1_300; index++) {
      post("/instant/effects", "k" + index, BODY.replace("é", longStream)).join();
    }
    assertThat(readLog()).hasSize(1_300).allMatch(ProviderLogEntry::isEffect);
  }

  @Test
  void servesOnlyTheCallsOfItsContract() {
    assertThat(send("payments", "a").join().statusCode()).isEqualTo(201);
    assertThat(get("/payments/effects/a").body()).contains("\"state\":\"applied\"", "now_ms");
    assertThat(post("/payments/effects/b/abort", "b", "").join().body()).contains("aborted");
    assertThat(send("payments", "b").join().body()).contains("aborted");
    assertThat(send("sandboxes", "a").join().statusCode()).isEqualTo(202);
    assertThat(get("/reviews/effects/a").statusCode()).isEqualTo(404);
    assertThat(post("/chat/effects/a/abort", "a", "").join().statusCode()).isEqualTo(404);
    assertThat(post("/chat/effects", "a", "{").join().statusCode()).isEqualTo(400);
  }

  @Test
  void checksTheNotAfterTimeOnlyIfItEnforcesDeadlines() {
    for (String provider : List.of("chat", "chat-no-deadline")) {
      var request =
          createPost("/" + provider + "/effects", "a", BODY).header("Surety-Not-After", "1");
      assertThat(http.sendAsync(request.build(), BodyHandlers.ofString()).join().statusCode())
          .isEqualTo(provider.equals("chat") ? 408 : 201);
    }
  }

  @Test
  void throttlesDeclinesAndFailsOnCommand() throws IOException {
    mocks.updateBehavior("reviews", it -> it.withDeclinedShare(1).withRequestsPerSecond(0.001));
    assertThat(send("reviews", "a").join().statusCode()).isEqualTo(402);
    assertThat(send("reviews", "b").join().statusCode()).isEqualTo(429);
    mocks.updateBehavior("reviews", it -> it.withOutage(Outage.STATUS_503));
    assertThat(send("reviews", "c").join().statusCode()).isEqualTo(503);
    assertThat(readLog())
        .extracting(ProviderLogEntry::result)
        .containsExactly(Result.RECEIVED, Result.DECLINED, Result.THROTTLED, Result.UNAVAILABLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPLIED_WITHOUT_REPLY", "DROPPED", "STALLED_BODY"})
  void givesNoWholeReply(Ending ending) throws IOException {
    mocks.updateBehavior("reviews", it -> it.withAmbiguity(1, List.of(ending)));
    CompletableFuture<HttpResponse<String>> reply = send("reviews", "a");
    int entryCount = ending == Ending.DROPPED ? 1 : 2;
    assertThat(Waits.waitUntil(Duration.ofMinutes(1), () -> readLog().size() >= entryCount))
        .isTrue();
    assertThatThrownBy(() -> reply.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOfAny(TimeoutException.class, ExecutionException.class);
    assertThat(readLog().getLast().isEffect()).isEqualTo(ending != Ending.DROPPED);
  }

  @Test
  void appliesBeforeA500() throws IOException {
    mocks.updateBehavior("reviews", it -> it.withAmbiguity(1, List.of(Ending.APPLIED_THEN_500)));
    assertThat(send("reviews", "a").join().statusCode()).isEqualTo(500);
    assertThat(readLog().getLast().isEffect()).isTrue();
  }

  @Test
  void appliesAfterTheCallTimeout() throws IOException {
    mocks.updateBehavior("reviews", it -> it.withAmbiguity(1, List.of(Ending.APPLIED_LATE)));
    send("reviews", "a").join();
    List<ProviderLogEntry> log = readLog();
    assertThat(log).extracting(ProviderLogEntry::call).containsExactly(Call.SEND, Call.NONE);
    assertThat(log.getLast().timeMicros() - log.getFirst().timeMicros())
        .isGreaterThan(MockContext.CALL_TIMEOUT_MS * 1_000);
  }

  private CompletableFuture<HttpResponse<String>> send(String provider, String key) {
    return post("/" + provider + "/effects", key, BODY);
  }

  private CompletableFuture<HttpResponse<String>> post(String path, String key, String body) {
    return http.sendAsync(createPost(path, key, body).build(), BodyHandlers.ofString());
  }

  private HttpRequest.Builder createPost(String path, String key, String body) {
    return HttpRequest.newBuilder(server.getUrl().resolve(path))
        .header("Idempotency-Key", '"' + key + '"')
        .POST(BodyPublishers.ofString(body));
  }

  private HttpResponse<String> get(String path) {
    HttpRequest request = HttpRequest.newBuilder(server.getUrl().resolve(path)).build();
    return http.sendAsync(request, BodyHandlers.ofString()).join();
  }

  private List<ProviderLogEntry> readLog() {
    List<ProviderLogEntry> entries = new ArrayList<>();
    try {
      mocks.readLog(0, entries::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }
}
