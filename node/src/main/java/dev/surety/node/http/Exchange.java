package dev.surety.node.http;

import dev.surety.node.auth.Principal;
import dev.surety.node.http.event.MediaTypes;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.ObligationId;
import dev.surety.raft.net.ConnectionLimiter;
import dev.surety.raft.net.ConnectionLimiter.Phase;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request and its response. Every method runs on the connection's event loop. */
final class Exchange {
  /** Larger bodies are processed off the event loop, and their transfer has a timeout. */
  static final int LARGE_BODY_BYTES = 128 << 10;

  static final Executor BACKGROUND = ForkJoinPool.commonPool();

  /** What a request costs apart from its body. It bounds the number of requests in flight. */
  private static final int OVERHEAD_BYTES = 2048;

  private static final CharSequence JSON = HttpHeaders.createOptimized(MediaTypes.JSON);

  private final ApiContext api;
  private final HttpServerRequest request;
  private final RequestMetrics.Recorder recorder;
  private final Context context = Objects.requireNonNull(Vertx.currentContext());
  private final long startNs = System.nanoTime();
  private Map<String, String> parameters = Map.of();
  private @Nullable Principal principal;
  private long reservedBytes;
  private boolean finished;

  Exchange(ApiContext api, HttpServerRequest request, RequestMetrics.Recorder recorder) {
    this.api = api;
    this.request = request;
    this.recorder = recorder;
  }

  HttpServerRequest getRequest() {
    return request;
  }

  Context getContext() {
    return context;
  }

  void setPrincipal(Principal principal) {
    this.principal = principal;
    ConnectionLimiter.setPhase(getChannel(), Phase.REQUEST);
  }

  Principal getPrincipal() {
    return Objects.requireNonNull(principal, "a public route has no principal");
  }

  void setParameters(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  /** Returns a path or query parameter, or "" if it is absent. */
  String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  long getLong(String name, long defaultValue, long minimum, long maximum) {
    String text = parameters.get(name);
    return text == null ? defaultValue : parseLong(name, text, minimum, maximum);
  }

  static long parseLong(String name, String text, long minimum, long maximum) {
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

  /** Returns the stream that the path names, by itself or in an obligation id, or else "". */
  String getStream() {
    return parameters.containsKey("obligation")
        ? getObligationId().stream()
        : getParameter("stream");
  }

  ObligationId getObligationId() {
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
      reserveBytes(OVERHEAD_BYTES);
    }
  }

  /** Whether the client sent this request without reading the responses to its earlier ones. */
  boolean hasUnreadResponses() {
    return !getChannel().isWritable();
  }

  /** Holds {@code byteCount} of the node's request budget until the response is sent. */
  void reserveBytes(long byteCount) {
    if (!api.requestBudget().tryReserve(byteCount)) {
      throw new ApiException(
          429,
          "requests in flight: the limit is %d bytes for one node"
              .formatted(api.requestBudget().getLimit()));
    }
    reservedBytes += byteCount;
  }

  void readBody(int maxBytes, Consumer<byte[]> onBody) {
    new BodyReader(this, maxBytes, api.capacity().transferTimeout(), onBody).startReading();
  }

  /** Continues on the event loop. A failure, also one of {@code onValue}, is sent as a problem. */
  <T> void whenComplete(CompletableFuture<T> future, Consumer<T> onValue) {
    future.whenComplete(
        (value, failure) ->
            context.runOnContext(
                ignored -> {
                  if (failure == null) {
                    runGuarded(() -> onValue.accept(value));
                  } else {
                    sendProblem(failure);
                  }
                }));
  }

  /** Runs {@code task} on another thread if it is large, since partitions share the event loop. */
  <T> void computeValue(long byteCount, Supplier<T> task, Consumer<T> onValue) {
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

  <T> void sendJson(CompletableFuture<T> future, Json.Fields<T> fields) {
    whenComplete(future, value -> sendJson(json -> fields.writeFields(json, value)));
  }

  void sendJson(Json.Content fields) {
    sendBody(JSON, Json.renderObject(fields));
  }

  /** Sends the answer to a read, whose size is about {@code byteCount}. */
  void sendPage(long byteCount, Json.Content fields) {
    if (byteCount < LARGE_BODY_BYTES) {
      sendJson(fields);
      return;
    }
    if (!api.responseBudget().tryReserve(byteCount)) {
      throw new ApiException(
          429,
          "responses in flight: the limit is %d bytes for one node"
              .formatted(api.responseBudget().getLimit()));
    }
    Future.fromCompletionStage(
            CompletableFuture.supplyAsync(() -> Json.renderObject(fields), BACKGROUND), context)
        .onFailure(this::sendProblem)
        .compose(body -> limitTransferTime(sendBody(JSON, body)))
        .onComplete(ignored -> api.responseBudget().release(byteCount));
  }

  Future<Void> sendBody(CharSequence contentType, Buffer body) {
    HttpServerResponse response = request.response();
    if (ConnectionLimiter.isSaturated(getChannel())) {
      // Gives the connections that wait to be accepted a turn.
      response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
    Future<Void> written = response.putHeader(HttpHeaders.CONTENT_TYPE, contentType).end(body);
    finishRequest();
    return written;
  }

  void sendProblem(Throwable failure) {
    HttpServerResponse response = request.response();
    if (finished) {
      closeConnection();
      return;
    }
    // A client that waits for "100 Continue" will not send the body that the decoder expects.
    if (!request.isEnded() && request.headers().contains(HttpHeaders.EXPECT)) {
      response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      Problems.sendProblem(response, failure).onComplete(ignored -> closeConnection());
    } else {
      Problems.sendProblem(response, failure);
    }
    finishRequest();
  }

  /** Closes the connection unless {@code write} completes within the transfer timeout. */
  Future<Void> limitTransferTime(Future<Void> write) {
    if (write.isComplete()) {
      return write;
    }
    Vertx vertx = context.owner();
    long timeoutMs = api.capacity().transferTimeout().toMillis();
    long timerId = vertx.setTimer(timeoutMs, ignored -> closeConnection());
    return write.andThen(ignored -> vertx.cancelTimer(timerId));
  }

  /** Ends the request's accounting. The connection lives on until its token is invalid. */
  void startSession() {
    finishRequest();
    ConnectionLimiter.setPhase(getChannel(), Phase.SESSION);
    Runnable terminate = this::closeConnection;
    api.authenticator().addSession(getPrincipal(), terminate);
    whenClosed(() -> api.authenticator().removeSession(terminate));
  }

  void whenClosed(Runnable onClose) {
    getChannel().closeFuture().addListener(ignored -> onClose.run());
  }

  /** Unlike Vert.x's close, this drops unsent data and works after an upgrade, from any thread. */
  void closeConnection() {
    ChannelHandlerContext first = getChannel().pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  void finishRequest() {
    if (!finished) {
      finished = true;
      api.requestBudget().release(reservedBytes);
      if (principal != null) {
        // A large response may still be in transfer.
        ConnectionLimiter.setPhase(
            getChannel(), getChannel().isWritable() ? Phase.IDLE : Phase.REQUEST);
      }
      recorder.recordRequest(request.response().getStatusCode(), System.nanoTime() - startNs);
    }
  }

  private Channel getChannel() {
    return ((ConnectionBase) request.connection()).channel();
  }
}
