package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.surety.client.ClientBuilder;
import dev.surety.client.NewEvent;
import dev.surety.client.ObligationStatus;
import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.client.Tail;
import dev.surety.node.server.ApiServer;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RequestChecksum;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The Java client against a real node. */
class JavaClientTest extends NodeTestBase {
  record Invoice(String customer, BigDecimal amount) {}

  record Plan(ZonedDateTime renewsAt, Optional<Duration> trial, char initial) {}

  record Charge(long cents) {}

  static final class Account {
    public long cents;
    boolean charged;
  }

  @Test
  void bindsDataAsProcessorsDo() {
    var plan =
        new Plan(
            ZonedDateTime.parse("2027-07-01T12:00+02:00[Europe/Paris]"),
            Optional.of(Duration.ofNanos(1)),
            '\ud800');
    var account = new Account();
    account.charged = true;
    assertThatThrownBy(() -> NewEvent.of("1", "t", account))
        .hasMessageContaining("field \"charged\"");
    try (SuretyClient client = createBuilder(api.port()).build()) {
      client.appendBatch(
          "binding",
          List.of(NewEvent.of("1", "t", plan), NewEvent.ofJson("2", "t", "{\"cents\":5.9}")));

      List<StreamRecord> records = client.read("binding", 0, 10).records();
      assertThat(records.get(0).dataAs(Plan.class)).isEqualTo(plan);
      assertThatThrownBy(() -> records.get(1).dataAs(Charge.class))
          .hasMessageContaining("field \"cents\"");
    }
  }

  @Test
  void sendsAChecksumWithEachAppendAndRepeatsOneThatArrivedCorrupted() throws Exception {
    List<Boolean> matches = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/streams/",
        exchange -> {
          String expected =
              RequestChecksum.computeChecksum(
                  exchange.getRequestURI().toString(), exchange.getRequestBody().readAllBytes());
          matches.add(
              expected.equals(exchange.getRequestHeaders().getFirst(RequestChecksum.HEADER)));
          byte[] reply = "{\"offsets\":[7]}".getBytes(UTF_8);
          exchange.sendResponseHeaders(matches.size() == 1 ? 408 : 200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    try (SuretyClient client = createBuilder(server.getAddress().getPort()).build()) {
      assertThat(client.appendBatch("a/b+c é", List.of(NewEvent.ofJson("1", "t", "1000")), 7))
          .containsExactly(7L);
    } finally {
      server.stop(0);
    }

    assertThat(matches).hasSizeGreaterThan(1).containsOnly(true);
  }

  @Test
  void appendsAndReadsTypedEvents() {
    var invoice = new Invoice("é 😀", new BigDecimal("0.10"));
    try (SuretyClient client = createBuilder(api.port()).build()) {
      for (String stream : List.of("..", "a/b+c %")) {
        NewEvent event = NewEvent.of("1", "invoice", invoice).withAttribute("source", "/billing");
        assertThat(client.append(stream, event)).isZero();
        assertThat(client.appendBatch(stream, List.of(NewEvent.ofJson("2", "raw", "1E+400")), 1))
            .containsExactly(1L);
        List<StreamRecord> records = client.read(stream, 0, 10).records();
        assertThat(records.get(0).dataAs(Invoice.class)).isEqualTo(invoice);
        assertThat(records.get(0).source()).isEqualTo("/billing");
        assertThat(records.get(1).dataJson()).isEqualTo("1E+400");
      }
      assertThatThrownBy(() -> client.append("\ud800", createEvent(0)))
          .isInstanceOf(IllegalArgumentException.class);
      assertThatThrownBy(() -> NewEvent.ofJson("1", "t", "1},{\"id\":\"2\""))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void keepsOrderAndIsolatesBadEventsWhileResponsesAreLost() throws Exception {
    var requestCount = new AtomicInteger();
    var firstRequest = new CompletableFuture<Void>();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  boolean lost = requestCount.incrementAndGet() % 3 == 1;
                  return firstRequest
                      .thenCompose(ignored -> real.get())
                      .thenCompose(
                          response ->
                              lost
                                  ? FlowControlTest.UNAVAILABLE
                                  : CompletableFuture.completedFuture(response));
                });
        SuretyClient client = createBuilder(server.getPort()).build()) {
      List<CompletableFuture<Long>> offsets = new ArrayList<>();
      for (int index = 0; index < 500; index++) {
        NewEvent event =
            switch (index) {
              case 100 -> NewEvent.of("e100", "surety.reserved", 1);
              case 300 -> NewEvent.of("e7", "t", "other content");
              default -> createEvent(index);
            };
        offsets.add(client.appendAsync("ordered", event));
      }
      firstRequest.complete(null);

      assertThat(getFailure(offsets.remove(300)).getStatus()).isEqualTo(409);
      SuretyException reserved = getFailure(offsets.remove(100));
      assertThat(reserved.getStatus()).isEqualTo(400);
      assertThat(reserved.mayHaveTakenEffect()).isFalse();
      for (int index = 0; index < offsets.size(); index++) {
        assertThat(offsets.get(index).get()).isEqualTo(index);
      }
      assertThat(requestCount.get()).isLessThan(100);
      assertThat(api.get("/v1/streams/ordered").json().get("next_offset").asInt()).isEqualTo(498);
    }
  }

  /** The client sends some of these appends alone, and the others to /v1/appends. */
  @Test
  void waitsForTheRetryAfterOfALeader() throws Exception {
    PartitionResponse.Builder refusal = PartitionResponse.newBuilder();
    refusal.getErrorBuilder().setCode(ErrorCode.ERROR_CODE_OVERLOADED).setRetryAfterMs(2000);
    Map<String, Long> refusedAtNs = new ConcurrentHashMap<>();
    List<Long> delaysNs = new CopyOnWriteArrayList<>();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  Long previousNs = refusedAtNs.putIfAbsent(request.getStream(), System.nanoTime());
                  if (previousNs == null) {
                    return CompletableFuture.completedFuture(refusal.build());
                  }
                  delaysNs.add(System.nanoTime() - previousNs);
                  return real.get();
                });
        SuretyClient client = createBuilder(server.getPort()).build()) {
      List<CompletableFuture<Long>> offsets =
          IntStream.range(0, 100)
              .mapToObj(index -> client.appendAsync("refused-" + index, createEvent(index)))
              .toList();

      assertThat(offsets).allMatch(offset -> offset.join() == 0);
      assertThat(delaysNs)
          .hasSizeGreaterThanOrEqualTo(100)
          .allMatch(delayNs -> delayNs > 1_900_000_000L);
    }
  }

  @Test
  void sendsNothingBehindAnAppendWithAnUnknownOutcome() throws Exception {
    var firstRequest = new CompletableFuture<Void>();
    var requestCount = new AtomicInteger();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  requestCount.incrementAndGet();
                  return firstRequest.thenCompose(ignored -> FlowControlTest.UNAVAILABLE);
                });
        SuretyClient client = createBuilder(server.getPort()).retryTimeout(Duration.ZERO).build()) {
      var first = client.appendAsync("unknown", createEvent(0));
      TestNode.waitUntil("it is in flight", () -> requestCount.get() == 1);
      var second = client.appendAsync("unknown", createEvent(1));
      firstRequest.complete(null);
      assertThat(getFailure(first).mayHaveTakenEffect()).isTrue();
      assertThat(getFailure(second).mayHaveTakenEffect()).isFalse();
      assertThat(requestCount).hasValue(1);
    }
  }

  @Test
  void doesNotRepeatADecisionWithAnUnknownOutcome() throws Exception {
    var requestCount = new AtomicInteger();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  requestCount.incrementAndGet();
                  return FlowControlTest.UNAVAILABLE;
                });
        SuretyClient client = createBuilder(server.getPort()).build()) {
      assertThatThrownBy(() -> client.getAdmin().retryEvent("a", "p", 0, ""))
          .isInstanceOfSatisfying(
              SuretyException.class, e -> assertThat(e.mayHaveTakenEffect()).isTrue());
      assertThat(requestCount).hasValue(1);
    }
  }

  @Test
  void movesATailToAnotherNodeWithoutAGapOrARepeat() throws Exception {
    ApiServer first = node.startServer(ApiOptions.Capacity.DEFAULT, (request, real) -> real.get());
    try (SuretyClient client = createBuilder(first.getPort(), api.port()).build()) {
      client.appendBatch("tail", List.of(createEvent(0), createEvent(1)));
      Tail tail = client.tail("tail", -1);
      assertThat(tail.readNext().id()).isEqualTo("e1");
      first.close();
      client.appendBatch("tail", List.of(createEvent(2), createEvent(3)));
      assertThat(tail.readNext().id()).isEqualTo("e2");
      assertThat(tail.readNext().id()).isEqualTo("e3");
      CompletableFuture<StreamRecord> blocked =
          CompletableFuture.supplyAsync(tail::readNext, Thread::startVirtualThread);
      tail.close();
      assertThat(blocked.get()).isNull();
    }
  }

  @Test
  void discoversTheLeaderFromAnotherAddress() throws Exception {
    var forwardedCount = new AtomicInteger();
    var eventIndex = new AtomicInteger();
    try (ApiServer seed =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) -> {
                  forwardedCount.incrementAndGet();
                  return real.get();
                });
        SuretyClient client = createBuilder(seed.getPort()).discoverLeaders(true).build()) {
      TestNode.waitUntil(
          "an append bypasses the seed",
          () -> {
            int countBefore = forwardedCount.get();
            client.append("leader", createEvent(eventIndex.getAndIncrement()));
            return forwardedCount.get() == countBefore;
          });
    }
  }

  @Test
  void listsRecordsAcrossPagesUpToTheInitialLength() {
    String data = "x".repeat(1_000_000);
    try (SuretyClient client = createBuilder(api.port()).build()) {
      for (int index = 0; index < 17; index++) {
        client.append("pages", NewEvent.of("e" + index, "t", data));
      }
      var records = client.listRecords("pages", 0, Long.MAX_VALUE);
      client.append("pages", createEvent(17));

      assertThat(records.map(StreamRecord::offset))
          .isEqualTo(LongStream.range(0, 17).boxed().toList());
      assertThat(client.listRecords("pages", -14, 12).map(StreamRecord::offset))
          .isEqualTo(LongStream.range(4, 16).boxed().toList());
      assertThat(client.listRecords("pages", 100, 1)).isEmpty();
      StreamRecord last = client.read("pages", -1, 1).records().getFirst();
      assertThat(last.json()).contains("\"committed_at\":\"" + last.committedAt() + '"');
    }
  }

  @Test
  void throwsTheFailureOfAPrefetchedPageAfterTheEarlierRecords() throws Exception {
    String data = "x".repeat(1_000_000);
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) ->
                    request.getRead().getFromOffset() == 10
                        ? FlowControlTest.UNAVAILABLE
                        : real.get());
        SuretyClient client =
            createBuilder(server.getPort()).retryTimeout(Duration.ofMillis(1)).build()) {
      for (int index = 0; index < 11; index++) {
        client.append("prefetch", NewEvent.of("e" + index, "t", data));
      }
      List<Long> offsets = new ArrayList<>();

      assertThatThrownBy(
              () ->
                  client
                      .listRecords("prefetch", 0, 11)
                      .forEach(record -> offsets.add(record.offset())))
          .isInstanceOf(SuretyException.class)
          .hasMessage("No leader");
      assertThat(offsets).isEqualTo(LongStream.range(0, 10).boxed().toList());
    }
  }

  @Test
  void listsObligationsAcrossPages() throws Exception {
    try (SuretyClient client = createBuilder(api.port()).build()) {
      client.getAdmin().setProviderPaused("applied", null, true);
      for (int index = 0; index < 520; index++) {
        client.appendAsync(
            "backlog-" + index % 50, NewEvent.of("e" + index, "effect.applied", null));
      }
      TestNode.waitUntil(
          "all are listed",
          () ->
              client
                      .listObligations(null, ObligationStatus.Filter.OPEN, null)
                      .map(ObligationStatus::id)
                      .distinct()
                      .count()
                  == 520);
      ObligationStatus last =
          client
              .listObligations("backlog-0", ObligationStatus.Filter.OPEN, "applied")
              .toList()
              .getLast();
      assertThat(client.getObligation(last.id()).waitingReason())
          .contains("behind_earlier_obligation");
    }
  }

  private static ClientBuilder createBuilder(int... ports) {
    String[] urls =
        Arrays.stream(ports).mapToObj(port -> "http://127.0.0.1:" + port).toArray(String[]::new);
    return SuretyClient.builder(urls)
        .token(TestNode.TOKEN)
        .requestTimeout(Duration.ofSeconds(60))
        .discoverLeaders(false);
  }

  private static NewEvent createEvent(int index) {
    return NewEvent.of("e" + index, "t", index);
  }

  private static SuretyException getFailure(CompletableFuture<?> future) throws Exception {
    return (SuretyException) future.handle((value, failure) -> failure).get().getCause();
  }
}
