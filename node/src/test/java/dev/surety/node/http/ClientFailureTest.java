package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.surety.client.ClientBuilder;
import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.client.Tail;
import dev.surety.client.WaitCondition;
import dev.surety.node.http.MockNode.Call;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client after failures, foreign replies and slow transfers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientFailureTest {
  private static final NewEvent EVENT = NewEvent.of("1", "t", 1);
  private static final String STORED = "{\"offsets\":[7]}";

  @AutoClose private final MockNode first = new MockNode();
  @AutoClose private final MockNode second = new MockNode();

  ClientFailureTest() throws IOException {}

  @Test
  void failsAnAppendThatWasBlockedOnTheBufferWithThoseBeforeIt() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl()).maxBufferedBytes(1).build()) {
      var earlier = client.appendAsync("s", EVENT);
      var blocked = new CompletableFuture<CompletableFuture<Long>>();
      Thread producer =
          Thread.ofPlatform()
              .start(() -> blocked.complete(client.appendAsync("s", NewEvent.of("2", "t", 2))));
      Call call = first.calls.take();
      while (producer.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      call.sendResponse(403, "{}");

      assertThat(getFailure(earlier).getStatus()).isEqualTo(403);
      assertThat(getFailure(blocked.get())).hasMessageStartingWith("Not sent");
      var repeat = client.appendAsync("s", EVENT);
      first.calls.take().sendResponse(200, STORED);
      assertThat(repeat.get()).isEqualTo(7);
      assertThat(first.calls).isEmpty();
    }
  }

  @Test
  void failsAnAppendBehindAFailedAppendAndWait() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      var earlier =
          CompletableFuture.supplyAsync(
              () ->
                  client.appendAndWait("s", EVENT, WaitCondition.PROCESSED, Duration.ofSeconds(1)));
      Call call = first.calls.take();
      var later = client.appendAsync("s", NewEvent.of("2", "t", 2));
      call.sendResponse(403, "{}");

      assertThat(getFailure(earlier).getStatus()).isEqualTo(403);
      assertThat(getFailure(later)).hasMessageStartingWith("Not sent");
    }
  }

  @Test
  void acceptsARepeatFromTheCallbackOfAFailure() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      var repeat = client.appendAsync("s", EVENT).exceptionally(error -> client.append("s", EVENT));
      first.calls.take().sendResponse(403, "{}");
      first.calls.take().sendResponse(200, STORED);

      assertThat(repeat.get()).isEqualTo(7);
    }
  }

  @Test
  void completesEveryFutureBeforeCloseReturnsAlsoOnAnInterruptedThread() throws Exception {
    SuretyClient client = createBuilder(first.getUrl()).build();
    var offset = client.appendAsync("s", EVENT);
    Call call = first.calls.take();
    var isDoneAfterClose = new CompletableFuture<Boolean>();
    Thread closer =
        Thread.ofPlatform()
            .start(
                () -> {
                  Thread.currentThread().interrupt();
                  try {
                    client.close();
                  } finally {
                    isDoneAfterClose.complete(offset.isDone() && Thread.interrupted());
                  }
                });
    while (closer.isAlive() && closer.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    call.sendResponse(200, STORED);

    assertThat(isDoneAfterClose.get()).isTrue();
    assertThat(offset.get()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 401, 404})
  void leavesAnAddressThatIsNoNode(int status) throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl(), second.getUrl()).build()) {
      var offset = client.appendAsync("s", EVENT);
      first.calls.take().sendResponse(status, "text/plain", "no backend");
      second.calls.take().sendResponse(200, STORED);

      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @Test
  void failsAtOnceIfNoAddressIsANode() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      var offset = client.appendAsync("s", EVENT);
      first.calls.take().sendResponse(404, "text/plain", "no backend");

      assertThat(getFailure(offset).getStatus()).isEqualTo(404);
    }
  }

  @Test
  void triesAnotherNodeAfterA429() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl(), second.getUrl()).build()) {
      var offset = client.appendAsync("s", EVENT);
      first.calls.take().sendResponse(429, "{}");
      second.calls.take().sendResponse(429, "{}");
      first.calls.take().sendResponse(200, STORED);

      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @Test
  void ignoresAnAdvertisedUrlThatTheHttpClientCannotUse() throws Exception {
    String leaders = "{\"leaders\":[\"a\"],\"urls\":{\"a\":\"http://surety_1:7400\"}}";
    try (SuretyClient client = createBuilder(first.getUrl()).discoverLeaders(true).build()) {
      first.calls.take().sendResponse(200, leaders);
      first.calls.take().sendResponse(200, leaders); // The first response has been applied.
      var offset = client.appendAsync("s", EVENT);
      while (!offset.isDone()) {
        Call call = first.calls.poll(10, TimeUnit.MILLISECONDS);
        if (call != null) {
          call.sendResponse(200, call.body().isEmpty() ? leaders : STORED);
        }
      }

      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @Test
  void readsAPageThatArrivesMoreSlowlyThanTheRequestTimeout() throws Exception {
    try (SuretyClient client =
        createBuilder(first.getUrl())
            .requestTimeout(Duration.ofSeconds(3))
            .retryTimeout(Duration.ZERO)
            .build()) {
      var page = callAsync(() -> client.read("s", 0, 1));
      Call call = first.calls.take();
      call.exchange().sendResponseHeaders(200, 0);
      try (OutputStream body = call.exchange().getResponseBody()) {
        for (int count = 0; count < 40; count++) {
          body.write(' ');
          body.flush();
          Thread.sleep(100);
        }
        body.write("{\"end_offset\":5}".getBytes(UTF_8));
      }

      assertThat(page.get().endOffset()).isEqualTo(5);
    }
  }

  @Test
  void givesEachRepeatOfALargeAppendMoreTime() throws Exception {
    try (SuretyClient client =
        createBuilder(first.getUrl()).requestTimeout(Duration.ofMillis(200)).build()) {
      var offset = client.appendAsync("s", NewEvent.of("1", "t", "x".repeat(100_000)));
      while (!offset.isDone()) {
        Call call = first.calls.poll(10, TimeUnit.MILLISECONDS);
        if (call != null) {
          Thread.sleep(500);
          try {
            call.sendResponse(200, STORED);
          } catch (IOException e) {
            // The client has abandoned this attempt.
          }
        }
      }

      assertThat(offset.get()).isEqualTo(7);
    }
  }

  @Test
  void prefersANodeThatIsNotReadyToOneThatRefusesConnections() throws Exception {
    first.readinessStatus = 503;
    String deadUrl = second.getUrl();
    second.close();
    try (SuretyClient client =
        createBuilder(first.getUrl(), deadUrl).retryTimeout(Duration.ofSeconds(20)).build()) {
      var slow = client.appendAsync("s", EVENT);
      Call call = first.calls.take();
      first.probes.acquire(); // The wait has made the client probe the node.
      Thread.sleep(300);
      call.sendResponse(200, STORED);
      slow.get();

      var next = client.appendAsync("s", EVENT);
      while (!next.isDone()) {
        if ((call = first.calls.poll(10, TimeUnit.MILLISECONDS)) != null) {
          call.sendResponse(200, STORED);
        }
      }

      assertThat(next.get()).isEqualTo(7);
    }
  }

  @Test
  void limitsTheBytesOfLargeAppendsInFlight() throws Exception {
    first.partitionCount = 1;
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      startLargeAppends(client, 3);
      List<Call> calls = List.of(first.calls.take(), first.calls.take());
      Call excess = first.calls.poll(1, TimeUnit.SECONDS);
      for (Call call : calls) {
        call.sendResponse(200, STORED);
      }
      (excess == null ? first.calls.take() : excess).sendResponse(200, STORED);

      assertThat(excess).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsALargeAppendBesideUnansweredOnesOfOtherPartitions(boolean isNewClient)
      throws Exception {
    // No attempt ends before the test's timeout, so none frees its share of the limit.
    try (SuretyClient client =
        createBuilder(first.getUrl()).requestTimeout(Duration.ofSeconds(65)).build()) {
      if (isNewClient) {
        first.partitionCount = 1024;
      } else {
        var small = client.appendAsync("s", EVENT);
        Call reply = first.calls.take();
        reply.exchange().getResponseHeaders().add("surety-partition-count", "1024");
        reply.sendResponse(200, STORED);
        small.get();
      }

      startLargeAppends(client, 6);
      List<Call> calls = new ArrayList<>();
      while (calls.size() < 6) {
        calls.add(first.calls.take());
      }
      for (Call call : calls) {
        call.sendResponse(200, STORED);
      }

      assertThat(calls.stream().map(call -> call.exchange().getRequestURI()))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void repeatsNoUploadOfABurstThatSharesTheLink() throws Exception {
    List<NewEvent> events = List.of(NewEvent.of("1", "t", "x".repeat(60_000)));
    try (SuretyClient client =
            createBuilder(first.getUrl()).requestTimeout(Duration.ofSeconds(3)).build();
        var producers = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 200)
          .forEach(index -> producers.execute(() -> client.appendBatch("s" + index, events, 7)));
      List<Call> calls = new ArrayList<>();
      while (calls.size() < 200) {
        calls.add(first.calls.take());
      }
      Call repeat = first.calls.poll(4, TimeUnit.SECONDS);
      try {
        assertThat(repeat).isNull();
        for (Call call : calls) {
          call.sendResponse(200, STORED);
        }
      } finally {
        producers.shutdownNow();
      }
    }
  }

  @Test
  void repeatsUploadsThatStallTogether() throws Exception {
    first.partitionCount = 1024;
    try (SuretyClient client =
        createBuilder(first.getUrl())
            .requestTimeout(Duration.ofSeconds(4))
            .retryTimeout(Duration.ofSeconds(12))
            .build()) {
      var offsets = startLargeAppends(client, 8);
      Set<URI> stalled = new HashSet<>();
      while (!offsets.stream().allMatch(CompletableFuture::isDone)) {
        Call call = first.calls.poll(10, TimeUnit.MILLISECONDS);
        if (call != null && !stalled.add(call.exchange().getRequestURI())) {
          call.sendResponse(200, STORED);
        }
      }

      assertThat(offsets).noneMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  void endsTheDeadlineOfALargeCommandWithItsAttempt() throws Exception {
    first.timeMs = 1_000_000;
    try (SuretyClient client =
        createBuilder(first.getUrl()).requestTimeout(Duration.ofSeconds(40)).build()) {
      var result =
          CompletableFuture.supplyAsync(
              () -> client.getAdmin().applyConfiguration("#".repeat(1_000_000)),
              Thread::startVirtualThread);
      Call call = first.calls.take();
      call.sendResponse(200, "{}");
      result.get();

      assertThat(call.exchange().getRequestHeaders().getFirst("surety-deadline"))
          .isEqualTo("1040000");
    }
  }

  @Test
  void countsTheWaitForFailingUploadsAgainstTheRetryTimeout() throws Exception {
    first.partitionCount = 1;
    try (SuretyClient client =
        createBuilder(first.getUrl())
            .requestTimeout(Duration.ofMillis(500))
            .retryTimeout(Duration.ofMillis(1500))
            .build()) {
      List<SuretyException> failures = new ArrayList<>();
      for (var offset : startLargeAppends(client, 12)) {
        failures.add(getFailure(offset));
      }

      for (SuretyException failure : failures) {
        assertThat(failure.getStatus()).isZero();
        assertThat(failure.mayHaveTakenEffect())
            .isEqualTo(!failure.getMessage().startsWith("Not sent"));
      }
      assertThat(failures).anyMatch(SuretyException::mayHaveTakenEffect);
      assumeFalse(first.calls.isEmpty(), "the mock read a request before its timeout");
      for (Call call : first.calls) {
        int index =
            Integer.parseInt(
                call.exchange().getRequestURI().getPath().split("/", -1)[3].substring(1));
        assertThat(failures.get(index).mayHaveTakenEffect()).isTrue();
      }

      assertThat(first.calls).as("not every append is repeated").hasSizeLessThan(24);
    }
  }

  private static List<CompletableFuture<Long>> startLargeAppends(SuretyClient client, int count) {
    NewEvent event = NewEvent.of("1", "t", "x".repeat(1_000_000));
    return IntStream.range(0, count)
        .mapToObj(index -> client.appendAsync("s" + index, event))
        .toList();
  }

  @Test
  void readsDataWhoseKeysHaveOneHashCode() throws Exception {
    String data =
        IntStream.range(512, 1024)
            .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Ab").replace("1", "BA"))
            .collect(Collectors.joining("\":0,\"", "{\"", "\":0}"));
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      var page = callAsync(() -> client.read("s", 0, 1));
      first
          .calls
          .take()
          .sendResponse(200, "{\"records\":[{\"offset\":0,\"event\":{\"data\":" + data + "}}]}");

      assertThat(page.get().records().getFirst().dataJson()).isEqualTo(data);
      assertThat(NewEvent.ofJson("1", "t", data).toString()).contains(data);
    }
  }

  @Test
  void readsAnUnreadableRecordAgainInsteadOfSkippingIt() throws Exception {
    try (SuretyClient client = createBuilder(first.getUrl()).build()) {
      var opening = callAsync(() -> client.tail("s", 0));
      first.calls.take().sendResponse(200, "data: {\"offset\":0,!}\n\ndata: {\"offset\":1}\n\n");
      try (Tail tail = opening.get()) {
        assertThatThrownBy(tail::readNext).isInstanceOf(SuretyException.class);
        var record = callAsync(tail::readNext);
        while (!record.isDone()) {
          Call call = first.calls.poll(10, TimeUnit.MILLISECONDS);
          if (call != null) {
            call.sendResponse(200, "data: {\"offset\":0}\n\n");
          }
        }

        assertThat(record.get().offset()).isZero();
      }
    }
  }

  @Test
  void wakesAReaderThatIsReconnectingWhenItsTailIsClosed() throws Exception {
    try (SuretyClient client =
        createBuilder(first.getUrl()).retryTimeout(Duration.ofHours(1)).build()) {
      var opening = callAsync(() -> client.tail("s", 0));
      first.calls.take().sendResponse(200, ": connected\n\n");
      Tail tail = opening.get();
      var record = callAsync(tail::readNext);
      first.calls.take();

      tail.close();

      assertThat(record.get()).isNull();
    }
  }

  private static <T> CompletableFuture<T> callAsync(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
  }

  private static SuretyException getFailure(CompletableFuture<?> future) throws Exception {
    Throwable error = future.handle((value, failure) -> failure).get();
    return (SuretyException) (error instanceof SuretyException ? error : error.getCause());
  }

  private static ClientBuilder createBuilder(String... urls) {
    return SuretyClient.builder(urls)
        .token("token")
        .requestTimeout(Duration.ofSeconds(90))
        .discoverLeaders(false);
  }
}
