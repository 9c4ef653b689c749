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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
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

  /** A body over this size leaves a part of the request budget to smaller ones. */
  private static final int MAX_SMALL_BODY_BYTES = 16 << 10;

  private static final int HEADROOM_DIVISOR = 8;

  private final ApiContext api;
  private final HttpConnection connection;
  private final HttpRequest request;
  private final RequestMetrics.Recorder recorder;
  private final ClientBudget.Holding holding;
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
    holding = api.requestBudget().createHolding(this);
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

  boolean hasPrincipal() {
    return principal != null;
  }

  /** Returns who is charged for the request: its token's prefix, its stream, or its token. */
  String getClientKey() {
    if (principal == null) {
      return "";
    }
    if (!principal.streamPrefix().isEmpty()) {
      return "prefix " + principal.streamPrefix();
    }
    String stream = getStream();
    return stream.isEmpty() ? "token " + principal.name() : "stream " + stream;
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
      boolean expires = getPrincipal().expiresAtMs() != Long.MAX_VALUE;
      if (!api.backend().metadata().isCopyRecent()
          || (expires && !api.backend().clock().isConfirmed())) {
        throw new ApiException(
            503,
            "This node is starting or has not heard from a majority, and cannot verify the token");
      }
      // The listener may not have seen the copy yet.
      api.authenticator().updateScopedTokens(api.backend().metadata().getMetadata());
    }
    Router.requireUsable(api.authenticator(), api.authenticator().refreshPrincipal(getPrincipal()));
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

  public boolean hasParameter(String name) {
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
      reserveBytes(Math.max(OVERHEAD_BYTES, 2 * headBytes), 0);
    }
  }

  /** Holds {@code byteCount} more for a body of {@code bodyBytes}, until the response is sent. */
  void reserveBytes(long byteCount, long bodyBytes) {
    api.requestShares().reserveAmount(getPrincipal(), byteCount);
    long headroomBytes =
        bodyBytes > MAX_SMALL_BODY_BYTES ? api.requestBudget().getLimit() / HEADROOM_DIVISOR : 0;
    if (!holding.tryAdd(byteCount, headroomBytes)) {
      api.requestShares().releaseAmount(getPrincipal(), byteCount);
      throw createBudgetRefusal();
    }
    reservedBytes += byteCount;
  }

  /** Releases the request's memory before its response, once another budget counts what remains. */
  public void releaseBytes() {
    holding.close();
    if (principal != null) {
      api.requestShares().releaseAmount(principal, reservedBytes);
    }
    reservedBytes = 0;
  }

  ClientBudget.Holding getHolding() {
    return holding;
  }

  ApiException createBudgetRefusal() {
    return new ApiException(
        429,
        "requests in flight: the limit is %d bytes for one node"
            .formatted(api.requestBudget().getLimit()));
  }

  public void readBody(int maxBytes, Consumer<byte[]> onBody) {
    new BodyReader(this, maxBytes, api.capacity().transferTimeout(), onBody).startReading();
  }

  /** Continues on the event loop. A failure, also one of {@code onValue}, is sent as a problem. */
  public <T> void whenComplete(CompletableFuture<T> future, Consumer<T> onValue) {
    future.whenComplete(new Continuation<>(onValue));
  }

  /** Returns where to parse or render {@code byteCount}, since partitions share the event loop. */
  public Executor selectExecutor(long byteCount) {
    return byteCount < LARGE_BODY_BYTES
        ? Runnable::run
        : api.largeBodies().createExecutor(getClientKey(), byteCount);
  }

  /** Parses a body with {@code task}. While a large one waits for its turn, it can be evicted. */
  public <T> void computeValue(long byteCount, Supplier<T> task, Consumer<T> onValue) {
    if (byteCount < LARGE_BODY_BYTES) {
      onValue.accept(task.get());
      return;
    }
    var pendingTask = new AtomicReference<@Nullable Supplier<T>>(task);
    holding.allowEviction(
        () -> {
          pendingTask.set(null); // Frees the body.
          sendProblem(createBudgetRefusal());
        });
    CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(pendingTask.getAndSet(null)).map(Supplier::get),
            selectExecutor(byteCount))
        .whenCompleteAsync(
            (value, failure) -> {
              if (!holding.forbidEviction()) {
                return; // The eviction answers the request.
              }
              if (failure != null) {
                sendProblem(failure);
              } else {
                runGuarded(() -> onValue.accept(value.orElseThrow()));
              }
            },
            getEventLoop());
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
    sendBody(MediaTypes.JSON, Json.renderObject(fields), null);
  }

  /** Sends the answer to a read, whose size is about {@code byteCount}. */
  public void sendPage(long byteCount, Json.Content fields) {
    var output = new PendingOutput(api, this);
    if (byteCount < LARGE_BODY_BYTES) {
      sendRenderedPage(Json.renderObject(fields), output);
    } else if (output.tryReservePage(byteCount)) {
      renderPage(byteCount, fields, output);
    } else {
      throw PendingOutput.createRefusal(api);
    }
  }

  /** Sends a page that reports changes, and so is never refused. */
  public void sendChangesPage(long byteCount, Json.Content fields) {
    var output = new PendingOutput(api, this);
    output.forceReservePage(byteCount);
    renderPage(byteCount, fields, output);
  }

  public void sendBody(String contentType, byte[] body) {
    sendBody(contentType, Unpooled.wrappedBuffer(body), null);
  }

  public void sendBody(String contentType, Buffer body) {
    sendBody(contentType, body.getBytes());
  }

  private void renderPage(long byteCount, Json.Content fields, PendingOutput output) {
    CompletableFuture.supplyAsync(() -> Json.renderObject(fields), selectExecutor(byteCount))
        .whenCompleteAsync(
            (body, failure) -> {
              if (failure == null) {
                sendRenderedPage(body, output);
              } else {
                output.close();
                sendProblem(failure);
              }
            },
            getEventLoop());
  }

  /**
   * A large page is reserved before its first byte, while a 429 is possible. No socket takes it at
   * once, so a later refusal would close the connection of a healthy reader.
   */
  private void sendRenderedPage(ByteBuf body, PendingOutput output) {
    boolean isRead = request.method().equals(HttpMethod.GET);
    boolean isLargeRead = isRead && body.readableBytes() >= LARGE_BODY_BYTES;
    try {
      if (isLargeRead) {
        output.reserveOutput(body.readableBytes());
      } else if (isRead && !output.canReserveOutput(body.readableBytes())) {
        throw PendingOutput.createRefusal(api);
      }
    } catch (ApiException e) {
      body.release();
      output.close();
      sendProblem(e);
      return;
    }
    if (isLargeRead) {
      output.closeAfter(writeResponse(MediaTypes.JSON, body));
    } else {
      sendBody(MediaTypes.JSON, body, output);
    }
  }

  private void sendBody(String contentType, ByteBuf body, @Nullable PendingOutput output) {
    int byteCount = body.readableBytes();
    ChannelFuture written = writeResponse(contentType, body);
    if (output != null || byteCount > PendingOutput.UNBUDGETED_BYTES) {
      (output != null ? output : new PendingOutput(api, this))
          .reserveUntilWritten(written, byteCount);
    }
  }

  private ChannelFuture writeResponse(String contentType, ByteBuf body) {
    ChannelFuture written = connection.sendResponse(200, contentType, body);
    finishRequest(200);
    return limitTransferTime(written);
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

  /** See {@link HttpConnection#watchInputEnd}. */
  public void watchInputEnd(Runnable listener) {
    connection.watchInputEnd(listener);
  }

  public void whenClosed(Runnable onClose) {
    connection.getChannel().closeFuture().addListener(ignored -> onClose.run());
  }

  public void finishRequest(int status) {
    if (!finished) {
      finished = true;
      releaseBytes();
      if (principal != null) {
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
