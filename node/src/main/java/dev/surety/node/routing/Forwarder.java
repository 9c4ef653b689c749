package dev.surety.node.routing;

import dev.surety.core.port.Clock;
import dev.surety.core.query.Responses;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ForwardedRequests;
import dev.surety.protocol.ForwardedResponses;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leaders on other nodes. The appends of one partition share messages, since
 * they commit together anyway; any other request may wait long, so it travels alone.
 */
final class Forwarder {
  /** A request and its callback, which is called once. */
  interface Exchange extends Consumer<PartitionResponse> {
    PartitionRequest getRequest();
  }

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  /** A leader that handed over answers within this time, and one that is paused never does. */
  private static final long DEPOSED_LEADER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Call(
      int partition, String leaderId, long sentAtNs, CompletableFuture<byte[]> reply) {}

  private final PeerNetwork network;
  private final Clock clock;
  private final IntFunction<@Nullable String> findRemoteLeader;
  private final Map<Integer, AppendBatcher> batchers = new ConcurrentHashMap<>();
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  Forwarder(PeerNetwork network, Clock clock, IntFunction<@Nullable String> findRemoteLeader) {
    this.network = network;
    this.clock = clock;
    this.findRemoteLeader = findRemoteLeader;
  }

  void forwardRequest(int partition, Exchange exchange) {
    if (exchange.getRequest().hasAppend()) {
      batchers.computeIfAbsent(partition, this::createBatcher).addAppend(exchange);
    } else {
      sendBatch(partition, List.of(exchange), () -> {});
    }
  }

  /**
   * Stops waiting for slow batches, and for nodes that no longer lead, whose requests are retried.
   */
  void abandonStaleCalls() {
    long nowNs = clock.getMonotonicNs();
    for (Call call : calls) {
      if (nowNs - call.sentAtNs() > DEPOSED_LEADER_TIMEOUT_NS
          && !call.leaderId().equals(findRemoteLeader.apply(call.partition()))) {
        call.reply().completeExceptionally(new TimeoutException("it no longer leads"));
      }
    }
    batchers.values().forEach(AppendBatcher::sendDelayedAppends);
  }

  private AppendBatcher createBatcher(int partition) {
    return new AppendBatcher(clock, (batch, onFinished) -> sendBatch(partition, batch, onFinished));
  }

  private void sendBatch(int partition, List<Exchange> batch, Runnable onFinished) {
    String leaderId = findRemoteLeader.apply(partition);
    if (leaderId == null) {
      onFinished.run();
      batch.forEach(exchange -> exchange.accept(Responses.NOT_LEADER));
      return;
    }
    ForwardedRequests.Builder message = ForwardedRequests.newBuilder().setPartition(partition);
    batch.forEach(exchange -> message.addRequests(exchange.getRequest()));
    PartitionRequest first = message.getRequests(0);
    Duration timeout =
        REPLY_TIMEOUT
            .plusMillis(first.getRead().getWaitMs())
            .plusMillis(first.getWait().getTimeoutMs());
    CompletableFuture<byte[]> reply =
        network
            .sendRequest(
                leaderId, PeerServices.FORWARD_REQUESTS, message.build().toByteArray(), timeout)
            .copy();
    var call = new Call(partition, leaderId, clock.getMonotonicNs(), reply);
    calls.add(call);
    reply
        .thenApply(bytes -> Messages.parseMessage(ForwardedResponses.parser(), bytes))
        .whenComplete(
            (responses, error) -> {
              calls.remove(call);
              onFinished.run();
              for (int index = 0; index < batch.size(); index++) {
                batch
                    .get(index)
                    .accept(
                        error == null ? responses.getResponses(index) : createFailure(leaderId));
              }
            });
  }

  static PartitionResponse createFailure(String leaderId) {
    return Responses.createError(
        ErrorCode.ERROR_CODE_UNAVAILABLE,
        "Node '" + leaderId + "' did not answer; the request may or may not have taken effect");
  }
}
