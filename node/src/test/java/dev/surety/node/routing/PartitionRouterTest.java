package dev.surety.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.Clock;
import dev.surety.core.query.Responses;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.raft.PeerNetwork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three routers for one partition, whose leader answers only when the test says so. */
class PartitionRouterTest {
  private static final PartitionRequest CANCEL =
      PartitionRequest.newBuilder()
          .setStream("stream")
          .setOperator(OperatorRequest.newBuilder().setCancelOffset(1))
          .build();

  private final Map<String, FakeNode> nodes = new HashMap<>();
  private final FakeNode local = new FakeNode("local");
  private final FakeNode first = new FakeNode("first");
  private final FakeNode second = new FakeNode("second");
  private String leaderId = "first";
  private long nowNs;
  private int messageCount;

  @Test
  void batchesAppendsBehindThoseInFlightAndMatchesTheirResponses() {
    List<CompletableFuture<PartitionResponse>> results = new ArrayList<>();
    for (int offset = 0; offset < 50; offset++) {
      results.add(local.router.routeRequest(createAppend(offset, 0)));
    }
    first.answerAll();

    assertThat(messageCount).isEqualTo(3);
    for (int offset = 0; offset < 50; offset++) {
      assertThat(results.get(offset).getNow(null).getAppend().getOffsets(0)).isEqualTo(offset);
    }
  }

  @Test
  void answersAnotherStreamWhileTheLeaderDelaysABusyOne() {
    List<Long> offsets = new ArrayList<>();
    for (int offset = 0; offset < 1000; offset++) {
      local
          .router
          .routeRequest(createAppend(offset, 0))
          .thenAccept(response -> offsets.add(response.getAppend().getOffsets(0)));
    }
    first.pending.removeFirst().run(); // The leader took one before it had a queue.

    var quiet =
        local.router.routeRequest(createAppend(0, 0).toBuilder().setStream("quiet").build());
    first.pending.removeLast().run();

    assertThat(quiet).isCompleted();
    assertThat(offsets).hasSize(1);
    first.answerAll();
    assertThat(offsets).hasSize(1000).isSorted();
  }

  @Test
  void holdsNoAppendBackWhileTheLeaderIsSlow() {
    for (int offset = 0; offset < 50; offset++) {
      local.router.routeRequest(createAppend(offset, 0));
    }
    assertThat(first.pending).hasSize(2);

    advanceTime(Duration.ofMillis(20));

    assertThat(first.pending).hasSize(50);
  }

  @Test
  void waitsForAnElectionButNotForAPartitionWithoutAQuorum() {
    leaderId = null;
    CompletableFuture<PartitionResponse> waiting = local.router.routeRequest(createAppend(0, 0));
    advanceTime(Duration.ofSeconds(3));
    assertThat(waiting).isNotDone();

    local.router.setQuorumOutages(Map.of(0, "no quorum"));
    CompletableFuture<PartitionResponse> later = local.router.routeRequest(createAppend(1, 0));
    PartitionResponse refusal =
        Responses.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, "no quorum");
    assertThat(later).isCompletedWithValue(refusal);
    advanceTime(Duration.ZERO);
    assertThat(waiting).isCompletedWithValue(refusal);

    leaderId = "first";
    CompletableFuture<PartitionResponse> served = local.router.routeRequest(createAppend(2, 0));
    first.answerAll();
    assertThat(served.getNow(null).getAppend().getOffsetsList()).containsExactly(2L);
  }

  @Test
  void repeatsAnAppendThatAPausedLeaderHolds() {
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(createAppend(7, 0));
    leaderId = "second";
    advanceTime(Duration.ofSeconds(1));
    second.answerAll();
    assertThat(result.getNow(null).getAppend().getOffsetsList()).containsExactly(7L);
  }

  @Test
  void answersUnavailableIfTheRepeatOfAnUnansweredAppendIsOverloaded() {
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(createAppend(7, 0));
    leaderId = "second";
    second.isOverloaded = true;
    advanceTime(Duration.ofSeconds(1));
    second.answerAll();
    assertThat(result.getNow(null).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  /** The unanswered copy can arrive once the stream has reached offset 7, but never at 9. */
  @ParameterizedTest
  @CsvSource({"5, ERROR_CODE_UNAVAILABLE", "9, ERROR_CODE_CONFLICT"})
  void passesOnAConflictOfARepeatOnlyIfItIsFinal(long nextOffset, ErrorCode expectedCode) {
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(createAppend(7, 0));
    leaderId = "second";
    second.conflict = "expected_offset: expected 7, but the stream's next offset is " + nextOffset;
    advanceTime(Duration.ofSeconds(1));
    second.answerAll();
    assertThat(result.getNow(null).getError().getCode()).isEqualTo(expectedCode);
  }

  @Test
  void refusesAnUnknownPartition() {
    assertThat(local.router.routeRequest(-2, CANCEL).getNow(null).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_INVALID);
  }

  @Test
  void answersOverloadedIfNoLeaderGotTheAppendBefore() {
    leaderId = null;
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(createAppend(7, 0));
    leaderId = "second";
    second.isOverloaded = true;
    advanceTime(Duration.ofSeconds(1));
    second.answerAll();
    assertThat(result.getNow(null).getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
  }

  @ParameterizedTest
  @CsvSource({"false, ERROR_CODE_UNAVAILABLE", "true, ERROR_CODE_OVERLOADED"})
  void answersOverloadedToARepeatedBulkPageOnlyForADryRun(
      boolean isDryRun, ErrorCode expectedCode) {
    var bulk =
        BulkRequest.newBuilder().setAction(BulkAction.BULK_ACTION_CANCEL).setDryRun(isDryRun);
    CompletableFuture<PartitionResponse> result =
        local.router.routeRequest(0, PartitionRequest.newBuilder().setBulk(bulk).build());
    leaderId = "second";
    second.isOverloaded = true;
    advanceTime(Duration.ofSeconds(1));
    second.answerAll();
    assertThat(result.getNow(null).getError().getCode()).isEqualTo(expectedCode);
  }

  @Test
  void neverRepeatsAnOperatorRequestWhoseResultIsUnknown() {
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(CANCEL);
    leaderId = "second";
    advanceTime(Duration.ofSeconds(1));
    assertThat(result.getNow(null).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
    assertThat(second.pending).isEmpty();
  }

  @Test
  void repeatsAnOperatorRequestThatFoundNoLeader() {
    leaderId = null;
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(CANCEL);
    leaderId = "local";
    advanceTime(Duration.ofSeconds(1));
    local.answerAll();
    assertThat(result.getNow(null).hasError()).isFalse();
  }

  @Test
  void answersUnavailableAfterSecondsWithoutALeader() {
    leaderId = null;
    CompletableFuture<PartitionResponse> result = local.router.routeRequest(createAppend(0, 0));
    advanceTime(Duration.ofSeconds(4));
    assertThat(result).isNotDone();
    advanceTime(Duration.ofSeconds(2));
    assertThat(result.getNow(null).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  @Test
  void refusesLargeRequestsBeforeSmallOnesUntilOthersFinish() {
    leaderId = "local";
    PartitionRequest large = createAppend(0, 10 << 20);
    for (int count = 0; count < 16; count++) {
      assertThat(local.router.routeRequest(large)).isNotDone();
    }
    assertThat(local.router.routeRequest(large).getNow(null).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
    PartitionRequest small = createAppend(0, 31 << 10);
    int smallCount = 0;
    while (!local.router.routeRequest(small).isDone()) {
      smallCount++;
    }
    // The large ones have left 32 of the 192 MiB.
    assertThat(smallCount).isBetween(1000, 1024);
    local.answerAll();
    assertThat(local.router.routeRequest(large)).isNotDone();
  }

  private void advanceTime(Duration duration) {
    nowNs += duration.toNanos();
    local.router.retryRequests();
  }

  private static PartitionRequest createAppend(long offset, int dataBytes) {
    return PartitionRequest.newBuilder()
        .setStream("stream")
        .setAppend(
            AppendRequest.newBuilder()
                .setExpectedOffset(offset)
                .addEvents(Event.newBuilder().setData(ByteString.copyFrom(new byte[dataBytes]))))
        .build();
  }

  private final class FakeNode implements LocalLeaders, PeerNetwork, Clock {
    private final String id;
    private final Deque<Runnable> pending = new ArrayDeque<>();
    private final PartitionRouter router;
    private Handler handler;
    private boolean isOverloaded;
    private String conflict;

    FakeNode(String id) {
      this.id = id;
      nodes.put(id, this);
      router =
          new PartitionRouter(id, this, _ -> leaderId, this, this, new ResourceBudget(192 << 20));
    }

    void answerAll() {
      while (!pending.isEmpty()) {
        pending.removeFirst().run();
      }
    }

    @Override
    public int getCount() {
      return 1;
    }

    @Override
    public boolean isLeading(int partition) {
      return id.equals(leaderId);
    }

    @Override
    public void submitRequest(
        int partition, PartitionRequest request, Consumer<PartitionResponse> onResponse) {
      PartitionResponse response =
          isOverloaded
              ? Responses.createError(ErrorCode.ERROR_CODE_OVERLOADED, "queue is full")
              : conflict != null
                  ? Responses.createError(ErrorCode.ERROR_CODE_CONFLICT, conflict)
                  : PartitionResponse.newBuilder()
                      .setAppend(
                          AppendResponse.newBuilder()
                              .addOffsets(request.getAppend().getExpectedOffset()))
                      .build();
      pending.add(() -> onResponse.accept(isLeading(partition) ? response : Responses.NOT_LEADER));
    }

    @Override
    public void setAddress(String nodeId, InetSocketAddress address) {}

    @Override
    public void removeAddress(String nodeId) {}

    @Override
    public void registerHandler(int serviceId, Handler registered) {
      handler = registered;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        String nodeId, int serviceId, byte[] request, Duration timeout) {
      messageCount++;
      return nodes.get(nodeId).handler.handleRequest(id, request);
    }

    @Override
    public boolean isReachable(String nodeId) {
      return true;
    }

    @Override
    public long getWallMs() {
      return 0;
    }

    @Override
    public long getMonotonicNs() {
      return nowNs;
    }
  }
}
