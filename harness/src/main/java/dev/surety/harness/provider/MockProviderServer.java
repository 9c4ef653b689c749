package dev.surety.harness.provider;

import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a set of mocks on one port: each under {@code /NAME}, and controls under /control. */
public final class MockProviderServer implements AutoCloseable {
  /** The id under which {@code surety certificates} issues the certificate of the mocks. */
  public static final String CERTIFICATE_ID = "providers";

  static final long MAX_LOG_PAGE_BYTES = 8 << 20;
  private static final String PROVIDER_CONTROL_PATH = "/providers/";

  private final Vertx vertx;
  private final Path logFile;
  private final ProviderLog log;
  private final Map<String, ProviderMock> mocks = new LinkedHashMap<>();
  private final String host;
  private final StallMonitor stallMonitor = new StallMonitor();
  private final @Nullable Path tlsDirectory;
  private volatile int boundPort;
  private volatile int boundTlsPort;

  /**
   * @param port zero for any free port
   * @param logFile is overwritten
   * @param tlsDirectory the output of {@code surety certificates}. If set, the mocks are served
   *     only over HTTPS on the next port, and {@code port} has only the controls
   */
  public record Options(
      String host,
      int port,
      Path logFile,
      long seed,
      int threadCount,
      @Nullable Path tlsDirectory) {
    /** A server without TLS. */
    public Options(String host, int port, Path logFile, long seed, int threadCount) {
      this(host, port, logFile, seed, threadCount, null);
    }
  }

  private MockProviderServer(Options options) throws IOException {
    this.logFile = options.logFile().toAbsolutePath();
    this.log = new ProviderLog(logFile);
    this.host = options.host();
    this.tlsDirectory = options.tlsDirectory();
    this.vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(options.threadCount())
                .setPreferNativeTransport(true));
    ((VertxInternal) vertx).eventLoopGroup().forEach(stallMonitor::watchEventLoop);
    ((VertxInternal) vertx).acceptorEventLoopGroup().forEach(stallMonitor::watchEventLoop);
  }

  /** Returns once the server accepts connections. */
  public static MockProviderServer start(
      Options options, Function<MockContext.Factory, List<ProviderMock>> createMocks)
      throws IOException {
    MockProviderServer server = new MockProviderServer(options);
    MockContext.Factory contexts =
        (name, behavior) ->
            new MockContext(name, behavior, server.vertx, server.log, options.seed());
    for (ProviderMock mock : createMocks.apply(contexts)) {
      server.mocks.put(mock.getContext().getName(), mock);
    }
    try {
      server.listen(options);
    } catch (Exception e) {
      server.close();
      throw new IOException(
          "cannot listen on " + options.host() + ":" + options.port() + ": " + e.getMessage(), e);
    }
    return server;
  }

  public URI getUrl() {
    return URI.create("http://" + host + ":" + boundPort);
  }

  @Override
  public void close() throws IOException {
    vertx.close().await();
    log.close();
  }

  private void listen(Options options) {
    if (tlsDirectory != null) {
      var certificate =
          new PemKeyCertOptions()
              .setCertPath(tlsDirectory.resolve(CERTIFICATE_ID + ".pem").toString())
              .setKeyPath(tlsDirectory.resolve(CERTIFICATE_ID + "-key.pem").toString());
      HttpServerOptions tlsOptions =
          new HttpServerOptions().setSsl(true).setKeyCertOptions(certificate);
      // The JDK's handshakes, in a cold JVM, would bound a deploy's burst of new connections.
      if (OpenSSLEngineOptions.isAvailable()) {
        tlsOptions.setSslEngineOptions(new OpenSSLEngineOptions());
      }
      boundTlsPort =
          bindPort(options.port() == 0 ? 0 : options.port() + 1, tlsOptions, options.threadCount());
    }
    boundPort = bindPort(options.port(), new HttpServerOptions(), options.threadCount());
  }

  /** Returns the port that was bound. */
  private int bindPort(int port, HttpServerOptions serverOptions, int threadCount) {
    SocketAddress address =
        port == 0
            ? SocketAddress.sharedRandomPort(serverOptions.isSsl() ? 2 : 1, host)
            : SocketAddress.inetSocketAddress(port, host);
    serverOptions.setAcceptBacklog(4_096).setHttp2ClearTextEnabled(false);
    serverOptions.setPerFrameWebSocketCompressionSupported(false);
    serverOptions.setPerMessageWebSocketCompressionSupported(false);
    var actualPort = new AtomicInteger();
    Supplier<Deployable> listener =
        () ->
            _ ->
                vertx
                    .createHttpServer(serverOptions)
                    .exceptionHandler(_ -> {})
                    .requestHandler(
                        request ->
                            request.body().onSuccess(body -> route(request, body.getBytes())))
                    .listen(address)
                    .onSuccess(server -> actualPort.set(server.actualPort()));
    vertx.deployVerticle(listener, new DeploymentOptions().setInstances(threadCount)).await();
    return actualPort.get();
  }

  private void route(HttpServerRequest request, byte[] body) {
    String path = request.path();
    int slashIndex = path.indexOf('/', 1);
    int nameEnd = slashIndex < 0 ? path.length() : slashIndex;
    String name = path.substring(1, nameEnd);
    ProviderMock mock = mocks.get(name);
    try {
      if (mock != null && (tlsDirectory == null || request.isSSL())) {
        mock.handle(request, path.substring(nameEnd), body);
      } else if (name.equals("control")) {
        handleControl(request, path.substring(nameEnd), body);
      } else {
        request.response().setStatusCode(404).end();
      }
    } catch (IOException | IllegalArgumentException e) {
      request.response().setStatusCode(400).end(String.valueOf(e.getMessage()));
    }
  }

  private void handleControl(HttpServerRequest request, String path, byte[] body)
      throws IOException {
    HttpServerResponse response = request.response();
    switch (request.method().name() + " " + path) {
      case "GET /providers" -> response.end(MockStatus.JSON.writeValueAsString(getStatuses()));
      case "GET /configuration" -> response.end(getYaml(request));
      case "GET /stalls" ->
          response.end(MockStatus.JSON.writeValueAsString(stallMonitor.listStalls()));
      case "GET /log" -> sendLogPage(response, Long.parseLong(request.getParam("from", "0")));
      default -> {
        ProviderMock mock =
            path.startsWith(PROVIDER_CONTROL_PATH)
                ? mocks.get(path.substring(PROVIDER_CONTROL_PATH.length()))
                : null;
        if (mock == null) {
          response.setStatusCode(404).end("provider: expected one of " + mocks.keySet());
          return;
        }
        mock.getContext().setBehavior(MockStatus.JSON.readValue(body, Behavior.class));
        response.end();
      }
    }
  }

  private void sendLogPage(HttpServerResponse response, long position) throws IOException {
    long byteCount = Math.min(MAX_LOG_PAGE_BYTES, log.flush() - position);
    if (byteCount <= 0) {
      response.end();
    } else {
      response.sendFile(logFile.toString(), position, byteCount);
    }
  }

  private List<MockStatus> getStatuses() {
    return mocks.values().stream()
        .map(ProviderMock::getContext)
        .map(
            context ->
                new MockStatus(
                    context.getName(),
                    context.getInitialBehavior().requestsPerSecond(),
                    context.getBehavior(),
                    context.getPendingCommitCount()))
        .toList();
  }

  private String getYaml(HttpServerRequest request) {
    String url =
        tlsDirectory == null
            ? "http://" + request.getHeader("host")
            : "https://" + request.authority().host() + ":" + boundTlsPort;
    String caSetting =
        tlsDirectory == null ? "" : "ca_file: " + tlsDirectory.toAbsolutePath().resolve("ca.pem");
    StringBuilder yaml = new StringBuilder("providers:\n");
    mocks.forEach(
        (name, mock) -> {
          String settings = mock.getYaml(url + "/" + name);
          if (!settings.isEmpty()) {
            yaml.append("  " + name + ":\n" + settings.indent(4) + caSetting.indent(4));
          }
        });
    return yaml.toString();
  }
}
