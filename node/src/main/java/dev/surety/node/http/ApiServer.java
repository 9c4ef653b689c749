package dev.surety.node.http;

import dev.surety.node.auth.Authenticator;
import dev.surety.node.auth.TokenFile;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of one node, on one port that all event loops serve. */
public final class ApiServer implements AutoCloseable {
  /** Fits two names of the maximum length with every byte percent-encoded, and a page token. */
  static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  /** Fits an event's attributes with every byte percent-encoded. */
  static final int MAX_HEADER_BYTES = 64 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int IDLE_TIMEOUT_SECONDS = 600;
  private static final long TOKEN_CHECK_INTERVAL_MS = 1000;

  private final Vertx vertx;
  private final List<Route> routes = new ArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final Router router;
  private final long tokenTimerId;

  /** Null before the first connection: Vert.x exposes it only as the parent of a connection. */
  private volatile @Nullable Channel listeningChannel;

  private ApiServer(
      Vertx vertx, ApiOptions options, ApiBackend backend, PrometheusMeterRegistry registry) {
    this.vertx = vertx;
    var api = new ApiContext(backend, options.capacity());
    routes.addAll(new EventRoutes(api, registry).listRoutes());
    routes.addAll(new ObligationRoutes(api).listRoutes());
    routes.addAll(new StreamRoutes(api).listRoutes());
    routes.addAll(new ProviderRoutes(api).listRoutes());
    routes.addAll(new ClusterRoutes(api).listRoutes());
    routes.addAll(new TokenRoutes(api).listRoutes());
    routes.addAll(new ConsoleRoutes().listRoutes());
    routes.add(new MetricsRoute(api, registry).createRoute());
    routes.add(OpenApiRoute.createRoute());
    router = new Router(api, routes, new RequestMetrics(registry));
    Authenticator authenticator = api.authenticator();
    authenticator.setRootTokens(options.tokenFile().getTokens());
    backend
        .metadata()
        .addListener(metadata -> authenticator.setScopedTokens(metadata.getTokensList()));
    tokenTimerId =
        vertx.setPeriodic(
            TOKEN_CHECK_INTERVAL_MS,
            id ->
                Exchange.BACKGROUND.execute(() -> checkTokens(options.tokenFile(), authenticator)));
  }

  /** Blocks until the port is bound, so it must not be called on an event loop. */
  public static ApiServer start(
      Vertx vertx, List<Context> eventLoops, ApiOptions options, ApiBackend backend)
      throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    if (options.tls() != null) {
      CertificateMetrics.registerMeters(registry, options.tls());
    }
    var server = new ApiServer(vertx, options, backend, registry);
    try {
      for (Context eventLoop : eventLoops) {
        server.servers.add(awaitResult(server.listenOn(eventLoop, options)));
      }
    } catch (CompletionException e) {
      server.close();
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(options.host(), options.port(), cause.getMessage()),
          cause);
    }
    return server;
  }

  public int getPort() {
    return servers.getFirst().actualPort();
  }

  @Override
  public void close() {
    vertx.cancelTimer(tokenTimerId);
    // HttpServer.close detaches the event loops first, and the port would accept connections that
    // no event loop can register until the first event loop has run its queued tasks.
    Channel channel = listeningChannel;
    if (channel != null) {
      channel.close().awaitUninterruptibly();
    }
    awaitResult(Future.join(servers.stream().map(HttpServer::close).toList()));
  }

  List<Route> listRoutes() {
    return routes;
  }

  private Future<HttpServer> listenOn(Context eventLoop, ApiOptions options) {
    Promise<HttpServer> listening = Promise.promise();
    // For Vert.x, a negative port is a free port that several servers share.
    int port = options.port() == 0 ? -1 - (System.identityHashCode(this) >>> 1) : options.port();
    eventLoop.runOnContext(
        ignored -> {
          try {
            vertx
                .createHttpServer(createServerOptions(options))
                .requestHandler(router)
                .invalidRequestHandler(ApiServer::refuseInvalidRequest)
                .exceptionHandler(failure -> LOG.debug("Connection failed", failure))
                .connectionHandler(this::handleConnection)
                .listen(port, options.host())
                .onComplete(listening);
          } catch (RuntimeException e) {
            listening.fail(e);
          }
        });
    return listening.future();
  }

  private void handleConnection(HttpConnection connection) {
    listeningChannel =
        ((HttpServerConnection) connection).channelHandlerContext().channel().parent();
    connection.exceptionHandler(failure -> LOG.debug("Connection failed", failure));
  }

  private static HttpServerOptions createServerOptions(ApiOptions options) {
    HttpServerOptions server =
        new HttpServerOptions()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(Exchange.LARGE_BODY_BYTES)
            .setHttp2ClearTextEnabled(false)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setAcceptBacklog(8192)
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
    ApiOptions.Tls tls = options.tls();
    if (tls != null) {
      server
          .setSsl(true)
          // On an event loop, a burst of handshakes would stall the partitions that share it.
          .setSslEngineOptions(new JdkSSLEngineOptions().setUseWorkerThread(true))
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(tls.certificateFile().toAbsolutePath().toString())
                  .setKeyPath(tls.keyFile().toAbsolutePath().toString()));
    }
    return server;
  }

  private static void refuseInvalidRequest(HttpServerRequest request) {
    ApiException problem =
        switch (request.decoderResult().cause()) {
          case TooLongHttpLineException ignored ->
              new ApiException(
                  414, "request line: the limit is " + MAX_REQUEST_LINE_BYTES + " bytes");
          case TooLongHttpHeaderException ignored ->
              new ApiException(431, "headers: the limit is " + MAX_HEADER_BYTES + " bytes");
          default -> new ApiException(400, "request: expected valid HTTP/1.1");
        };
    request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    Problems.sendProblem(request.response(), problem)
        .onComplete(ignored -> request.connection().close());
  }

  private static void checkTokens(TokenFile tokenFile, Authenticator authenticator) {
    tokenFile.reloadTokens();
    authenticator.setRootTokens(tokenFile.getTokens());
    authenticator.terminateInvalidSessions();
  }

  private static <T> T awaitResult(Future<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
