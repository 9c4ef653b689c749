package dev.surety.node.routing;

import dev.surety.core.port.Clock;
import dev.surety.core.query.Responses;
import dev.surety.core.stream.OffsetConflicts;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.node.ProcessLimits;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ForwardedRequests;
import dev.surety.protocol.ForwardedResponses;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RequestError;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StreamHash;
import dev.surety.raft.PeerNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Routes requests to this node's partitions or to other nodes, and retries through elections. */
public final class PartitionRouter implements RequestRouter {
  private static final long RETRY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Approximates the objects of a request, so that the limit also bounds small ones. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** A larger request leaves a part of the budget to smaller ones. */
  private static final int MAX_SMALL_REQUEST_BYTES = 32 << 10;

  private static final int HEADROOM_DIVISOR = 8;
  private static final int BY_STREAM = -1;
  private static final PartitionResponse APPEND_HELD =
      Responses.createError(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "The partition's leader has just started, and is comparing its disks with the archive");

  private final String nodeId;
  private final LocalLeaders local;
  private final IntFunction<@Nullable String> findLeader;
  private final Clock clock;
  private final Forwarder forwarder;
  private final ResourceBudget budget;
  private final Queue<RoutedRequest> retries = new ConcurrentLinkedQueue<>();
  private volatile Map<Integer, String> appendRefusals = Map.of();
  private volatile Map<Integer, String> quorumOutages = Map.of();
  private volatile @Nullable String outageReason;
  private volatile BooleanSupplier holdsAppends = () -> false;

  /** The owner calls {@link #retryRequests} every few milliseconds. */
  public PartitionRouter(
      String nodeId,
      LocalLeaders local,
      IntFunction<@Nullable String> findLeader,
      PeerNetwork network,
      Clock clock) {
    this(nodeId, local, findLeader, network, clock, ProcessLimits.MEMORY.routedRequests);
  }

  PartitionRouter(
      String nodeId,
      LocalLeaders local,
      IntFunction<@Nullable String> findLeader,
      PeerNetwork network,
      Clock clock,
      ResourceBudget budget) {
    this.budget = budget;
    this.nodeId = nodeId;
    this.local = local;
    this.findLeader = findLeader;
    this.clock = clock;
    this.forwarder = new Forwarder(network, clock, this::findRemoteLeader);
    network.registerHandler(PeerServices.FORWARD_REQUESTS, this::serveForwardedRequests);
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
    return routeRequest(BY_STREAM, request);
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(
      int partition, PartitionRequest request) {
    var routed = new RoutedRequest(partition, request);
    if (!routed.reservation.tryReserve(
        budget,
        request.getSerializedSize() + REQUEST_OVERHEAD_BYTES,
        computeHeadroomBytes(request))) {
      return CompletableFuture.completedFuture(createOverloadError());
    }
    routed.dispatchRequest();
    return routed.result;
  }

  @Override
  public int getPartitionCount() {
    return local.getCount();
  }

  @Override
  public @Nullable String getLeaderId(int partition) {
    return findLeader.apply(partition);
  }

  /** Sets the partitions that take no appends, each with the reason. */
  public void setAppendRefusals(Map<Integer, String> refusals) {
    appendRefusals = refusals;
  }

  /** While {@code holdsAppends} is true, appends to this node's leaders are retried. */
  public void setAppendHold(BooleanSupplier holdsAppends) {
    this.holdsAppends = holdsAppends;
  }

  /** Sets the partitions without a quorum, each with the reason. No request waits for them. */
  public void setQuorumOutages(Map<Integer, String> outages) {
    quorumOutages = outages;
  }

  @Override
  public boolean lacksQuorum(int partition) {
    return quorumOutages.containsKey(partition);
  }

  /** Sets why no partition serves, or null. It answers a request whose retries have timed out. */
  public void setOutageReason(@Nullable String reason) {
    outageReason = reason;
  }

  /** Dispatches again the requests that found no leader, or one that was deposed. */
  public void retryRequests() {
    forwarder.abandonStaleCalls();
    List<RoutedRequest> due = new ArrayList<>();
    for (RoutedRequest routed = retries.poll(); routed != null; routed = retries.poll()) {
      due.add(routed);
    }
    due.forEach(RoutedRequest::dispatchRequest);
  }

  private long computeHeadroomBytes(PartitionRequest request) {
    return request.getSerializedSize() > MAX_SMALL_REQUEST_BYTES
        ? budget.getLimit() / HEADROOM_DIVISOR
        : 0;
  }

  private PartitionResponse createOverloadError() {
    return Responses.createError(
        ErrorCode.ERROR_CODE_OVERLOADED,
        "Node '%s' has more than %d MiB of requests in flight"
            .formatted(nodeId, budget.getLimit() >> 20));
  }

  private @Nullable String findRemoteLeader(int partition) {
    String leaderId = findLeader.apply(partition);
    return nodeId.equals(leaderId) ? null : leaderId;
  }

  /** A forwarded request is never forwarded again. */
  private CompletableFuture<byte[]> serveForwardedRequests(String senderId, byte[] bytes) {
    ForwardedRequests batch = Messages.parseMessage(ForwardedRequests.parser(), bytes);
    var reservation = new BudgetReservation("forwarded_request");
    long headroomBytes =
        batch.getRequestsList().stream().mapToLong(this::computeHeadroomBytes).max().orElse(0);
    if (!reservation.tryReserve(
        budget,
        bytes.length + (long) REQUEST_OVERHEAD_BYTES * batch.getRequestsCount(),
        headroomBytes)) {
      return CompletableFuture.completedFuture(
          encodeResponses(Collections.nCopies(batch.getRequestsCount(), createOverloadError())));
    }
    var responses = new PartitionResponse[batch.getRequestsCount()];
    var remainingCount = new AtomicInteger(responses.length);
    var reply = new CompletableFuture<byte[]>();
    for (int index = 0; index < responses.length; index++) {
      int position = index;
      submitLocally(
          batch.getPartition(),
          batch.getRequests(index),
          response -> {
            responses[position] = response;
            if (remainingCount.decrementAndGet() == 0) {
              reservation.close();
              reply.complete(encodeResponses(Arrays.asList(responses)));
            }
          });
    }
    return reply;
  }

  private void submitLocally(
      int partition, PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    if (request.hasAppend() && holdsAppends.getAsBoolean()) {
      onResponse.accept(APPEND_HELD);
    } else {
      local.submitRequest(partition, request, onResponse);
    }
  }

  /** Whether another copy of the refused append can succeed, earlier or later. */
  private static boolean isTemporaryRefusal(RequestError error) {
    return error.getCode() == ErrorCode.ERROR_CODE_OVERLOADED
        || OffsetConflicts.isAheadOfStream(error);
  }

  private static byte[] encodeResponses(List<PartitionResponse> responses) {
    return ForwardedResponses.newBuilder().addAllResponses(responses).build().toByteArray();
  }

  /** One thread at a time has it, and passes it on through a queue. */
  private final class RoutedRequest implements Forwarder.Exchange {
    private PartitionRequest request;
    private final CompletableFuture<PartitionResponse> result = new CompletableFuture<>();
    private final BudgetReservation reservation = new BudgetReservation("request");

    private final long deadlineNs;
    private int partition;
    private boolean mayBeStored;

    RoutedRequest(int partition, PartitionRequest request) {
      this.partition = partition;
      this.request = request;
      deadlineNs =
          clock.getMonotonicNs()
              + (request.hasWait()
                  ? TimeUnit.MILLISECONDS.toNanos(request.getWait().getTimeoutMs())
                  : RETRY_TIMEOUT_NS
                      + TimeUnit.MILLISECONDS.toNanos(request.getRead().getWaitMs()));
    }

    @Override
    public PartitionRequest getRequest() {
      return request;
    }

    void dispatchRequest() {
      int partitionCount = local.getCount();
      if (partitionCount == 0) {
        accept(Responses.NOT_LEADER);
        return;
      }
      if (partition == BY_STREAM) {
        partition = StreamHash.getPartition(request.getStream(), partitionCount);
      }
      if (partition < 0 || partition >= partitionCount) {
        finishRequest(
            Responses.createError(
                ErrorCode.ERROR_CODE_INVALID,
                "partition: expected 0 to %d, actual %d".formatted(partitionCount - 1, partition)));
        return;
      }
      String refusal = request.hasAppend() ? appendRefusals.get(partition) : null;
      if (refusal != null) {
        finishRequest(Responses.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, refusal));
      } else if (local.isLeading(partition)) {
        submitLocally(partition, request, this);
      } else {
        forwarder.forwardRequest(partition, this);
      }
    }

    /** An operator's request is not idempotent, so it is repeated only if nothing was stored. */
    @Override
    public void accept(PartitionResponse response) {
      ErrorCode code = response.getError().getCode();
      boolean retriable =
          code == ErrorCode.ERROR_CODE_NOT_LEADER
              || (code == ErrorCode.ERROR_CODE_UNAVAILABLE && !request.hasOperator());
      mayBeStored |=
          code == ErrorCode.ERROR_CODE_UNAVAILABLE
              && (request.hasAppend() || (request.hasBulk() && !request.getBulk().getDryRun()));
      if (mayBeStored && isTemporaryRefusal(response.getError())) {
        // The refusal would promise the client that nothing is stored.
        finishRequest(
            Responses.createError(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "An earlier attempt may or may not be stored, and the leader refused its repeat: "
                    + response.getError().getMessage()));
      } else if (!retriable) {
        finishRequest(response);
      } else if (clock.getMonotonicNs() < deadlineNs && awaitsLeader()) {
        shortenWait();
        retries.add(this);
      } else if (code == ErrorCode.ERROR_CODE_UNAVAILABLE) {
        finishRequest(response);
      } else {
        finishRequest(
            Responses.createError(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                Objects.requireNonNullElseGet(outageReason, this::describeMissingLeader)));
      }
    }

    /** The next leader waits only for the rest of the timeout. */
    private void shortenWait() {
      if (request.hasWait()) {
        long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - clock.getMonotonicNs());
        request =
            request.toBuilder()
                .setWait(request.getWait().toBuilder().setTimeoutMs((int) remainingMs))
                .build();
      }
    }

    /** No client waits for evidence, and its sender would only repeat it. */
    private boolean awaitsLeader() {
      return !lacksQuorum(partition) || request.hasLateEvidence();
    }

    private String describeMissingLeader() {
      return partition == BY_STREAM
          ? "This node has not joined a cluster yet"
          : quorumOutages.getOrDefault(
              partition, "Partition " + partition + " has no leader that this node can reach");
    }

    void finishRequest(PartitionResponse response) {
      reservation.close();
      result.complete(response);
    }
  }
}
