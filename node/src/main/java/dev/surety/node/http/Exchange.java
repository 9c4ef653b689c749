package dev.surety.node.http;

import dev.surety.node.auth.Principal;
import dev.surety.node.http.event.MediaTypes;
import dev.surety.node.http.event.Refusals;
import dev.surety.node.http.transport.HttpConnection;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.ObligationId;
import dev.surety.raft.net.ConnectionLimiter.Phase;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request and its response. Every method runs on the connection's event loop. */
public final class Exchange {
  /** Larger bodies are processed off the event loop. */
  public static final int LARGE_BODY_BYTES = 128 << 10;

  public static final Executor BACKGROUND = ForkJoinPool.commonPool();

  /** What a request costs apart from its body. It bounds the number of requests in flight. */
  private static final int OVERHEAD_BYTES = 2048;

  /** Each connection's own allowance covers this much unsent output. */
  private static final int UNBUDGETED_OUTPUT_BYTES = 8 << 10;

  private final ApiContext api;
  private final HttpConnection connection;
  private final HttpRequest request;
  private final RequestMetrics.Recorder recorder;
  private final long startNs = System.nanoTime();
  private Map<String, String> parameters = Map.of();
  private @Nullable Principal principal;
  private long reservedBytes;
  private int itemStatus;
  private boolean finished;

  Exchange(
      ApiContext api,
      HttpConnection connection,
      HttpRequest request,
      RequestMetrics.Recorder recorder) {
    this.api = api;
    this.connection = connection;
    this.request = request;
    this.recorder = recorder;
  }

  public HttpRequest getRequest() {
    return request;
  }

  public HttpConnection getConnection() {
    return connection;
  }

  public EventLoop getEventLoop() {
    return connection.getChannel().eventLoop();
  }

  /** Adds a header to the response. */
  public Exchange addHeader(String name, String value) {
    connection.addHeader(name, value);
    return this;
  }

  void setPrincipal(Principal principal) {
    this.principal = principal;
    connection.setPhase(Phase.REQUEST);
  }

  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "a public route has no principal");
  }

  /**
   * Throws an ApiException unless the token is valid in a recent list. It can be revoked while a
   * body arrives, or while this node is stopped, paused or cut off.
   */
  public void requireValidToken() {
    if (!getPrincipal().isRoot()) {
      if (!api.backend().metadata().isCopyRecent()) {
        throw new ApiException(
            503,
            "This node is starting or has not heard from a majority, and cannot verify the token");
      }
      // The listener may not have seen the copy yet.
      api.authenticator().updateScopedTokens(api.backend().metadata().getMetadata());
    }
    Router.requireUsable(api.authenticator().refreshPrincipal(getPrincipal()));
  }

  /** The metrics count a request with several results by the highest {@code status}. */
  public void recordItemStatus(int status) {
    itemStatus = Math.max(itemStatus, status);
  }

  void setParameters(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  /** Returns a path or query parameter, or "" if it is absent. */
  public String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  boolean hasParameter(String name) {
    return parameters.containsKey(name);
  }

  public long getLong(String name, long defaultValue, long minimum, long maximum) {
    String text = parameters.get(name);
    return text == null ? defaultValue : parseLong(name, text, minimum, maximum);
  }

  public static long parseLong(String name, String text, long minimum, long maximum) {
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw Refusals.createUnexpected(name, "an integer", text);
    }
    if (value < minimum) {
      throw Refusals.createUnexpected(name, "at least " + minimum, text);
    } else if (value > maximum) {
      throw Refusals.createInvalid(name, "the limit is " + maximum + ", actual " + value);
    }
    return value;
  }

  /** Returns the time after which an operator's command must not be applied, or 0. */
  public long getDeadlineMs() {
    String text = request.headers().get("surety-deadline");
    return text == null ? 0 : parseLong("surety-deadline", text, 1, Long.MAX_VALUE);
  }

  /** Returns the stream that the path names, by itself or in an obligation id, or else "". */
  public String getStream() {
    return parameters.containsKey("obligation")
        ? getObligationId().stream()
        : getParameter("stream");
  }

  public ObligationId getObligationId() {
    String text = getParameter("obligation");
    ObligationId id;
    try {
      id = ObligationId.parse(text);
    } catch (IllegalArgumentException e) {
      id = null;
    }
    // Only the canonical form is an id: decoding replaces invalid UTF-8, which changes the stream.
    if (id == null || id.offset() < 0 || !id.toString().equals(text)) {
      throw new ApiException(
          404, "obligation: no obligation has the id " + Refusals.quoteValue(text));
    }
    InputValidator.validateName("stream", id.stream());
    return id;
  }

  /** Health checks are exempt, so that overload does not get a node restarted. */
  void reserveOverhead() {
    if (principal != null) {
      // The head is held as bytes and as text.
      int headBytes =
          request.decoderResult() instanceof HttpMessageDecoderResult head ? head.totalSize() : 0;
      reserveBytes(Math.max(OVERHEAD_BYTES, 2 * headBytes));
    }
  }

  /** Holds {@code byteCount} of the node's request budget until the response is sent. */
  void reserveBytes(long byteCount) {
    api.requestShares().reserveAmount(getPrincipal(), byteCount);
    if (!api.requestBudget().tryReserve(byteCount)) {
      api.requestShares().releaseAmount(getPrincipal(), byteCount);
      throw new ApiException(
          429,
          "requests in flight: the limit is %d bytes for one node"
              .formatted(api.requestBudget().getLimit()));
    }
    reservedBytes += byteCount;
  }

  public void readBody(int maxBytes, Consumer<byte[]> onBody) {
    new BodyReader(this, maxBytes, api.capacity().transferTimeout(), onBody).startReading();
  }

  /** Continues on the event loop. A failure, also one of {@code onValue}, is sent as a problem. */
  public <T> void whenComplete(CompletableFuture<T> future, Consumer<T> onValue) {
    future.whenComplete(new Continuation<>(onValue));
  }

  /** Runs {@code task} on another thread if it is large, since partitions share the event loop. */
  public <T> void computeValue(long byteCount, Supplier<T> task, Consumer<T> onValue) {
    if (byteCount < LARGE_BODY_BYTES) {
      onValue.accept(task.get());
    } else {
      whenComplete(CompletableFuture.supplyAsync(task, BACKGROUND), onValue);
    }
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      sendProblem(e);
    }
  }

  public <T> void sendJson(CompletableFuture<T> future, Json.Fields<T> fields) {
    whenComplete(future, value -> sendJson(json -> fields.writeFields(json, value)));
  }

  public void sendJson(Json.Content fields) {
    sendBody(MediaTypes.JSON, Json.renderObject(fields), 0);
  }

  /** Sends the answer to a read, whose size is about {@code byteCount}. */
  public void sendPage(long byteCount, Json.Content fields) {
    if (byteCount < LARGE_BODY_BYTES) {
      sendRenderedPage(Json.renderObject(fields), 0);
      return;
    }
    reserveResponse(byteCount);
    sendReservedPage(byteCount, fields);
  }

  /** Holds {@code byteCount} of the node's response budget, until the caller releases it. */
  void reserveResponse(long byteCount) {
    if (!api.responseBudget().tryReserve(byteCount)) {
      throw createResponseRefusal();
    }
  }

  /** Sends a page, and then releases {@code byteCount} of the node's response budget. */
  void sendReservedPage(long byteCount, Json.Content fields) {
    CompletableFuture.supplyAsync(() -> Json.renderObject(fields), BACKGROUND)
        .whenCompleteAsync(
            (body, failure) -> {
              if (failure == null) {
                sendRenderedPage(body, byteCount);
              } else {
                api.responseBudget().release(byteCount);
                sendProblem(failure);
              }
            },
            getEventLoop());
  }

  public void sendBody(String contentType, byte[] body) {
    sendBody(contentType, Unpooled.wrappedBuffer(body), 0);
  }

  public void sendBody(String contentType, Buffer body) {
    sendBody(contentType, body.getBytes());
  }

  /** Escapes can make {@code body} six times as large as the {@code pageBytes} reserved for it. */
  private void sendRenderedPage(ByteBuf body, long pageBytes) {
    long excessBytes = body.readableBytes() - pageBytes;
    boolean isRead = request.method().equals(HttpMethod.GET);
    if (isRead && body.readableBytes() >= LARGE_BODY_BYTES) {
      sendLargePage(body, pageBytes);
    } else if (isRead
        && excessBytes > UNBUDGETED_OUTPUT_BYTES
        && !api.unsentBudget().hasCapacity(excessBytes)) {
      refusePage(body, pageBytes, createResponseRefusal());
    } else {
      sendBody(MediaTypes.JSON, body, pageBytes);
    }
  }

  /**
   * Reserves before the first byte, while a 429 is possible. No socket takes such a page at once,
   * so a later refusal would close the connection of a healthy reader.
   */
  private void sendLargePage(ByteBuf body, long pageBytes) {
    Principal owner = getPrincipal();
    long shareBytes = Math.min(body.readableBytes(), api.unsentShares().getMaxShare());
    long excessBytes =
        body.readableBytes() - pageBytes > UNBUDGETED_OUTPUT_BYTES
            ? body.readableBytes() - pageBytes
            : 0;
    try {
      api.unsentShares().reserveAmount(owner, shareBytes);
    } catch (ApiException e) {
      refusePage(body, pageBytes, e);
      return;
    }
    if (excessBytes > 0 && !api.unsentBudget().tryReserve(excessBytes)) {
      api.unsentShares().releaseAmount(owner, shareBytes);
      refusePage(body, pageBytes, createResponseRefusal());
      return;
    }
    ChannelFuture written = connection.sendResponse(200, MediaTypes.JSON, body);
    finishRequest(200);
    limitTransferTime(written)
        .addListener(
            _ -> {
              api.unsentShares().releaseAmount(owner, shareBytes);
              api.unsentBudget().release(excessBytes);
              api.responseBudget().release(pageBytes);
            });
  }

  private void refusePage(ByteBuf body, long pageBytes, ApiException refusal) {
    body.release();
    api.responseBudget().release(pageBytes);
    sendProblem(refusal);
  }

  private ApiException createResponseRefusal() {
    return new ApiException(
        429,
        "responses in flight: the limit is %d bytes for one node"
            .formatted(api.responseBudget().getLimit()));
  }

  /** Releases {@code pageBytes} of the response budget after the transfer. */
  private void sendBody(String contentType, ByteBuf body, long pageBytes) {
    long excessBytes = body.readableBytes() - pageBytes;
    ChannelFuture written = connection.sendResponse(200, contentType, body);
    finishRequest(200);
    limitUnsentBytes(limitTransferTime(written), excessBytes);
    limitTenantShare(written, pageBytes + excessBytes);
    if (pageBytes > 0) {
      written.addListener(_ -> api.responseBudget().release(pageBytes));
    }
  }

  /**
   * Counts {@code byteCount} until the socket has taken {@code write}. Past the budget, closes the
   * connection, because a 429 would deny that the request took effect.
   */
  public void limitUnsentBytes(ChannelFuture write, long byteCount) {
    if (write.isDone() || byteCount <= UNBUDGETED_OUTPUT_BYTES) {
      return;
    }
    if (api.unsentBudget().tryReserve(byteCount)) {
      write.addListener(_ -> api.unsentBudget().release(byteCount));
    } else {
      connection.abort();
    }
  }

  /**
   * Closes the connection if the unread output of the token's stream prefix would pass its share,
   * so that both output budgets keep room for others. One response alone always fits.
   */
  public void limitTenantShare(ChannelFuture write, long byteCount) {
    Principal owner = principal;
    if (write.isDone() || byteCount <= UNBUDGETED_OUTPUT_BYTES || owner == null) {
      return;
    }
    long amount = Math.min(byteCount, api.unsentShares().getMaxShare());
    if (api.unsentShares().tryReserve(owner, amount)) {
      write.addListener(_ -> api.unsentShares().releaseAmount(owner, amount));
    } else {
      connection.abort();
    }
  }

  void sendProblem(Throwable failure) {
    if (finished) {
      connection.abort();
      return;
    }
    // A client that waits for "100 Continue" will not send the body that the decoder expects.
    if (request.headers().contains(HttpHeaderNames.EXPECT)) {
      connection.abandonBody();
    }
    ApiException problem = Problems.toApiException(failure);
    Problems.sendProblem(connection, problem);
    finishRequest(problem.getStatus());
  }

  /** Closes the connection unless {@code write} completes within the transfer timeout. */
  public ChannelFuture limitTransferTime(ChannelFuture write) {
    if (write.isDone()) {
      return write;
    }
    long timeoutMs = api.capacity().transferTimeout().toMillis();
    Future<?> timer = getEventLoop().schedule(connection::abort, timeoutMs, TimeUnit.MILLISECONDS);
    return write.addListener(_ -> timer.cancel(false));
  }

  /** Ends the request's accounting. The connection lives on until its token is invalid. */
  public void startSession() {
    finishRequest(200);
    request.setUri("/").headers().clear(); // No budget counts them any longer.
    connection.setPhase(Phase.SESSION);
    Runnable terminate = connection::abort;
    api.authenticator().addSession(getPrincipal(), terminate);
    whenClosed(() -> api.authenticator().removeSession(terminate));
  }

  public void whenClosed(Runnable onClose) {
    connection.getChannel().closeFuture().addListener(ignored -> onClose.run());
  }

  public void finishRequest(int status) {
    if (!finished) {
      finished = true;
      api.requestBudget().release(reservedBytes);
      if (principal != null) {
        api.requestShares().releaseAmount(principal, reservedBytes);
        // A large response may still be in transfer.
        connection.setPhase(connection.getChannel().isWritable() ? Phase.IDLE : Phase.REQUEST);
      }
      recorder.recordRequest(Math.max(status, itemStatus), System.nanoTime() - startNs);
    }
  }

  /** Carries a future's result to the event loop. */
  private final class Continuation<T> implements BiConsumer<T, @Nullable Throwable>, Runnable {
    private final Consumer<T> onValue;
    private @Nullable T value;
    private @Nullable Throwable failure;

    Continuation(Consumer<T> onValue) {
      this.onValue = onValue;
    }

    @Override
    public void accept(T value, @Nullable Throwable failure) {
      this.value = value;
      this.failure = failure;
      getEventLoop().execute(this);
    }

    @Override
    public void run() {
      if (failure != null) {
        sendProblem(failure);
        return;
      }
      try {
        onValue.accept(value);
      } catch (RuntimeException e) {
        sendProblem(e);
      }
    }
  }
}
