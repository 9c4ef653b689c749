package dev.surety.node.http;

import dev.surety.node.auth.Principal;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The memory of one response or of one page of a live tail, until the socket has taken it. Every
 * method runs on the connection's event loop.
 */
public final class PendingOutput implements AutoCloseable {
  /** Each connection's own allowance covers this much unsent output. */
  static final int UNBUDGETED_BYTES = 8 << 10;

  /** A transfer that takes longer is closed if a client that holds less needs its memory. */
  private static final long EVICTION_DELAY_MS = 1000;

  private final ApiContext api;
  private final Exchange exchange;
  private final ClientBudget.Holding page;

  /** Escapes can make the output six times as large as its page. */
  private final ClientBudget.Holding excess;

  private long shareBytes;
  private boolean isEvictable = true;

  public PendingOutput(ApiContext api, Exchange exchange) {
    this.api = api;
    this.exchange = exchange;
    page = api.responseBudget().createHolding(exchange);
    excess = api.unsentBudget().createHolding(exchange);
  }

  /** Reserves for a page of about {@code byteCount}, before it is rendered. */
  public boolean tryReservePage(long byteCount) {
    return page.tryAdd(byteCount, 0);
  }

  /** The same for a page that reports changes, which must not be refused or evicted. */
  void forceReservePage(long byteCount) {
    page.forceAdd(byteCount);
    isEvictable = false;
  }

  /** Returns whether the budget has room for {@code byteCount} of rendered output. */
  boolean canReserveOutput(long byteCount) {
    long excessBytes = byteCount - page.getAmount();
    return excessBytes <= UNBUDGETED_BYTES || api.unsentBudget().canReserve(exchange, excessBytes);
  }

  /** Reserves for {@code byteCount} of rendered output, or throws an ApiException. */
  void reserveOutput(long byteCount) {
    if (byteCount > UNBUDGETED_BYTES && exchange.hasPrincipal()) {
      // One response alone always fits in the share of its token's stream prefix.
      long amount = Math.min(byteCount, api.unsentShares().getMaxShare());
      api.unsentShares().reserveAmount(exchange.getPrincipal(), amount);
      shareBytes = amount;
    }
    long excessBytes = byteCount - page.getAmount();
    if (excessBytes > UNBUDGETED_BYTES && !excess.tryAdd(excessBytes, 0)) {
      throw createRefusal(api);
    }
  }

  /**
   * Counts the {@code byteCount} of {@code write} until it completes. Past a limit, closes the
   * connection, because a 429 would deny that the request took effect.
   */
  public void reserveUntilWritten(ChannelFuture write, long byteCount) {
    try {
      if (!write.isDone()) {
        reserveOutput(byteCount);
      }
    } catch (ApiException e) {
      exchange.getConnection().abort();
    }
    closeAfter(write);
  }

  void closeAfter(ChannelFuture write) {
    if (isEvictable && !write.isDone()) {
      Future<?> timer =
          exchange
              .getEventLoop()
              .schedule(this::allowEviction, EVICTION_DELAY_MS, TimeUnit.MILLISECONDS);
      write.addListener(_ -> timer.cancel(false));
    }
    write.addListener(_ -> close());
  }

  @Override
  public void close() {
    page.close();
    excess.close();
    if (shareBytes > 0) {
      Principal owner = exchange.getPrincipal();
      api.unsentShares().releaseAmount(owner, shareBytes);
      shareBytes = 0;
    }
  }

  static ApiException createRefusal(ApiContext api) {
    return new ApiException(
        429,
        "responses in flight: the limit is %d bytes for one node"
            .formatted(api.responseBudget().getLimit()));
  }

  private void allowEviction() {
    page.allowEviction(exchange.getConnection()::abort);
    excess.allowEviction(exchange.getConnection()::abort);
  }
}
