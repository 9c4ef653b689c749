package dev.surety.node.http.stream;

import dev.surety.connectors.ConfigurationException;
import dev.surety.connectors.Units;
import dev.surety.core.query.Responses;
import dev.surety.node.ProcessLimits;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ClientBudget;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.TenantShares;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.WaitRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Admits the requests that wait. They hold connections as live tails do, and share their limit. */
final class WaitSlots {
  /** What one request holds until its leader has answered. Is closed on its event loop. */
  record Slot(ClientBudget.Holding connection, Runnable onClose) implements AutoCloseable {
    @Override
    public void close() {
      connection.close();
      onClose.run();
    }
  }

  private static final int DEFAULT_TIMEOUT_MS = 10_000;
  private static final int MAX_TIMEOUT_MS = 60_000;
  private static final int REQUEST_BYTES = 2048;
  private static final int OFFSET_BYTES = 24;
  private static final PartitionResponse ABANDONED =
      Responses.createError(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "wait: ended because the client has closed its side of the connection");
  private static final PartitionResponse EVICTED =
      Responses.createError(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "waiting requests: the node is at its limit, and has ended one of the client with the most");

  private final ApiContext api;
  private final TenantShares shares;

  WaitSlots(ApiContext api, TenantShares shares) {
    this.api = api;
    this.shares = shares;
  }

  /** Parses the parameter timeout, which is valid only together with {@code waitParameter}. */
  static int parseTimeoutMs(Exchange exchange, String waitParameter) {
    String text = QueryParameters.getNonEmpty(exchange, "timeout");
    if (text.isEmpty()) {
      return DEFAULT_TIMEOUT_MS;
    }
    if (!exchange.hasParameter(waitParameter)) {
      throw Refusals.createInvalid("timeout", "requires the parameter " + waitParameter);
    }
    long timeoutMs;
    try {
      timeoutMs = Units.parseDurationMs(text);
    } catch (ConfigurationException e) {
      timeoutMs = Long.MAX_VALUE;
    }
    if (timeoutMs > MAX_TIMEOUT_MS) {
      throw Refusals.createUnexpected(
          "timeout", "a duration of up to 60s, such as 500ms or 10s", text);
    }
    return (int) timeoutMs;
  }

  /** Throws an ApiException if the node has too many waiting requests. */
  Slot reserveSlot(Exchange exchange, int offsetCount) {
    shares.reserveAmount(exchange.getPrincipal(), 1);
    ClientBudget.Holding connection = api.tailBudget().createHolding(exchange);
    var memory = new BudgetReservation("wait");
    var slot =
        new Slot(
            connection,
            () -> {
              memory.close();
              shares.releaseAmount(exchange.getPrincipal(), 1);
            });
    if (!connection.tryAdd(1, 0)) {
      slot.close();
      throw new ApiException(
          429,
          "waiting requests and live tails: the limit is %d for one node"
              .formatted(api.capacity().tailCount()));
    }
    ResourceBudget budget = ProcessLimits.MEMORY.waits;
    // The headroom is for this node's leaders, which hold the waits that were admitted.
    if (!memory.tryReserve(
        budget, REQUEST_BYTES + (long) OFFSET_BYTES * offsetCount, budget.getLimit() / 4)) {
      slot.close();
      throw new ApiException(
          429, "waiting requests: the limit is %d bytes for one node".formatted(budget.getLimit()));
    }
    return slot;
  }

  /** The result can be an error. From here on, only {@code slot} counts the request's memory. */
  CompletableFuture<PartitionResponse> runWait(
      Exchange exchange, Slot slot, WaitRequest.Builder wait) {
    exchange.releaseBytes();
    wait.setId(ThreadLocalRandom.current().nextLong() | 1);
    CompletableFuture<PartitionResponse> response = sendWait(exchange, wait);
    var result = new CompletableFuture<PartitionResponse>();
    // The slot stays until the leader has answered, so that it also bounds the leader's memory.
    Consumer<PartitionResponse> cancel =
        reason -> {
          if (!response.isDone() && result.complete(reason)) {
            var _ = sendWait(exchange, wait.setTimeoutMs(0));
          }
        };
    slot.connection().allowEviction(() -> cancel.accept(EVICTED));
    exchange.watchInputEnd(() -> cancel.accept(ABANDONED));
    response.whenCompleteAsync(
        (value, failure) -> {
          slot.close();
          var _ = failure == null ? result.complete(value) : result.completeExceptionally(failure);
        },
        exchange.getEventLoop());
    return result;
  }

  private CompletableFuture<PartitionResponse> sendWait(
      Exchange exchange, WaitRequest.Builder wait) {
    return api.backend()
        .router()
        .routeRequest(
            PartitionRequest.newBuilder().setStream(exchange.getStream()).setWait(wait).build());
  }
}
