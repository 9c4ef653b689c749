package dev.surety.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.AdminClient.BulkAction;
import dev.surety.client.Selection;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.core.query.Responses;
import dev.surety.node.server.ApiServer;
import dev.surety.protocol.BulkItem;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's commands that arrive late, or that fail after they have changed something. */
class OperatorCommandTest extends NodeTestBase {
  private static final String PROCESSOR_PATH = "/v1/processors/" + TestNode.PROCESSOR;
  private static final CompletableFuture<PartitionResponse> OVERLOADED =
      completedFuture(Responses.createError(ErrorCode.ERROR_CODE_OVERLOADED, "Overloaded"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        PROCESSOR_PATH + "/resume",
        PROCESSOR_PATH + "/cancel",
        "/v1/providers/applied/resume",
        "/v1/cluster/members/node-1/activate",
        "/v1/obligations/cw.1/resubmit"
      })
  void refusesACommandAfterItsDeadline(String path) throws Exception {
    var reply = api.send("POST", path, BodyPublishers.noBody(), "surety-deadline", "1");

    assertThat(reply.problem(503).get("field").asText()).isEqualTo("surety-deadline");
  }

  /** Such a time comes from a clock that is ahead, and would cover work that nobody has seen. */
  @Test
  void refusesABulkFindingWhoseListingIsInTheFuture() throws Exception {
    try (SuretyClient client =
        SuretyClient.builder("http://127.0.0.1:" + api.port()).token(TestNode.TOKEN).build()) {
      Instant now = client.getAdmin().getTime();
      String path = "/v1/recovery/resolve?listed_at=";
      String body = "{\"outcome\":\"expired\"}";

      assertThat(api.post(path + now.plusSeconds(600), body).problem(400).get("detail").asText())
          .contains("listed_at", "surety cluster time");
      assertThat(api.post(path + now, body).json().has("items")).isTrue();
    }
  }

  @Test
  void refusesAConfigurationAfterItsDeadline() throws Exception {
    var body = BodyPublishers.ofString(node.configuration);

    api.send("PUT", "/v1/providers", body, "surety-deadline", "1").problem(503);
  }

  @Test
  void abandonedCopyChangesNothingOnceTheClientHasReturned() throws Exception {
    api.post("/v1/providers/applied/pause", "{}").json();
    var lateCopy = new AtomicReference<Supplier<CompletableFuture<PartitionResponse>>>();
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, real) ->
                    request.hasBulk() && lateCopy.compareAndSet(null, real)
                        ? FlowControlTest.UNAVAILABLE
                        : real.get());
        SuretyClient client = createClient(server)) {
      cancelObligations(client, Selection.ALL.withStream("late"));
      String id = node.recordObligation("late", "applied");

      lateCopy.get().get().join();

      assertThat(api.get("/v1/obligations/" + id).json().hasNonNull("outcome")).isFalse();
    }
  }

  @Test
  void refusesABulkActionBeforeItsFirstChangeIfResponsesAreAtTheirLimit() throws Exception {
    // No socket buffer takes this page, so its reader holds the budget.
    var largePage = createPage("x".repeat(1_000_000), 32);
    var changeCount = new AtomicInteger();
    var capacity = new ApiOptions.Capacity(1 << 20, 1 << 20, 1, Duration.ofMinutes(2));
    try (ApiServer server =
            node.startServer(
                capacity,
                (request, _) -> {
                  if (request.getBulk().getDryRun()) {
                    return largePage;
                  }
                  changeCount.incrementAndGet();
                  return createPage("s", 300);
                });
        Socket slowReader =
            connect(server)
                .openSocket("POST " + PROCESSOR_PATH + "/skip?dry_run=true", "content-length: 0")) {
      ApiCaller.readUntil(slowReader, "200 OK");

      connect(server).post(PROCESSOR_PATH + "/skip?limit=300", "{}").problem(429);

      assertThat(changeCount).hasValue(0);
    }
  }

  @Test
  void endsAPageAtAnOverloadedPartitionAfterAnotherHasActed() throws Exception {
    var requestCount = new AtomicInteger();
    try (ApiServer server =
        node.startServer(
            ApiOptions.Capacity.DEFAULT,
            (_, _) -> requestCount.getAndIncrement() == 0 ? createPage("s", 1) : OVERLOADED)) {
      JsonNode page = connect(server).post(PROCESSOR_PATH + "/skip", "{}").json();

      assertThat(page.get("items")).hasSize(1);
      assertThat(page.hasNonNull("next_page_token")).isTrue();
    }
  }

  @Test
  void reportsThatTheEarlierPagesOfAFailedActionTookEffect() throws Exception {
    var requestCount = new AtomicInteger();
    var refusal = completedFuture(Responses.createError(ErrorCode.ERROR_CODE_CONFLICT, "Refused"));
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (request, _) ->
                    requestCount.getAndIncrement() == 0
                        ? createPage("s", request.getBulk().getLimit())
                        : refusal);
        SuretyClient client = createClient(server)) {
      assertThatThrownBy(() -> cancelObligations(client, Selection.ALL))
          .isInstanceOfSatisfying(
              SuretyException.class, failure -> assertThat(failure.mayHaveTakenEffect()).isTrue());
    }
  }

  @Test
  void refusalOfARepeatDoesNotDenyTheEffectOfAnEarlierAttempt() throws Exception {
    var requestCount = new AtomicInteger();
    var refusal = completedFuture(Responses.createError(ErrorCode.ERROR_CODE_CONFLICT, "Refused"));
    try (ApiServer server =
            node.startServer(
                ApiOptions.Capacity.DEFAULT,
                (_, _) ->
                    requestCount.getAndIncrement() == 0 ? FlowControlTest.UNAVAILABLE : refusal);
        SuretyClient client = createClient(server)) {
      assertThatThrownBy(() -> cancelObligations(client, Selection.ALL))
          .isInstanceOfSatisfying(
              SuretyException.class, failure -> assertThat(failure.mayHaveTakenEffect()).isTrue());
    }
  }

  private static void cancelObligations(SuretyClient client, Selection selection) {
    client
        .getAdmin()
        .runBulkAction(BulkAction.CANCEL, TestNode.PROCESSOR, selection, false, "", _ -> {});
  }

  private static CompletableFuture<PartitionResponse> createPage(String stream, int itemCount) {
    BulkItem item = BulkItem.newBuilder().setStream(stream).build();
    return completedFuture(
        PartitionResponse.newBuilder()
            .setBulk(BulkPage.newBuilder().addAllItems(Collections.nCopies(itemCount, item)))
            .build());
  }

  private static ApiCaller connect(ApiServer server) {
    return new ApiCaller(server.getPort(), TestNode.TOKEN);
  }

  private static SuretyClient createClient(ApiServer server) {
    return SuretyClient.builder(connect(server).getUrl())
        .token(TestNode.TOKEN)
        .requestTimeout(Duration.ofSeconds(5))
        .discoverLeaders(false)
        .build();
  }
}
