package dev.surety.node.server;

import dev.surety.node.auth.Authenticator;
import dev.surety.node.auth.TokenFile;
import dev.surety.node.http.ApiBackend;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiOptions;
import dev.surety.node.http.ConsoleRoutes;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.OpenApiRoute;
import dev.surety.node.http.RequestMetrics;
import dev.surety.node.http.Route;
import dev.surety.node.http.Router;
import dev.surety.node.http.cluster.ArchiveRoutes;
import dev.surety.node.http.cluster.CertificateMetrics;
import dev.surety.node.http.cluster.ClusterRoutes;
import dev.surety.node.http.cluster.MetricsRoute;
import dev.surety.node.http.cluster.ProcessorRoutes;
import dev.surety.node.http.cluster.TokenReloader;
import dev.surety.node.http.cluster.TokenRoutes;
import dev.surety.node.http.obligation.ObligationRoutes;
import dev.surety.node.http.obligation.RecoveryRoutes;
import dev.surety.node.http.provider.ConfigurationRoutes;
import dev.surety.node.http.provider.ProviderRoutes;
import dev.surety.node.http.stream.ErasureRoutes;
import dev.surety.node.http.stream.EventRoutes;
import dev.surety.node.http.stream.MultiAppendRoute;
import dev.surety.node.http.stream.RetentionRoutes;
import dev.surety.node.http.stream.StreamRoutes;
import dev.surety.node.http.stream.TimerRoutes;
import dev.surety.node.http.stream.UsageRoute;
import dev.surety.node.http.transport.HttpPort;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** The HTTP API of one node, on one port that all event loops serve. */
public final class ApiServer implements AutoCloseable {
  private static final long TOKEN_CHECK_INTERVAL_MS = 1000;

  private final Vertx vertx;
  private final List<Route> routes = new ArrayList<>();
  private final HttpPort port;
  private final long tokenTimerId;

  private ApiServer(
      Vertx vertx,
      List<Context> eventLoops,
      ApiOptions options,
      ApiBackend backend,
      PrometheusMeterRegistry registry)
      throws IOException {
    this.vertx = vertx;
    var api = new ApiContext(backend, options.capacity());
    var eventRoutes = new EventRoutes(api, registry);
    routes.addAll(eventRoutes.listRoutes());
    routes.add(new MultiAppendRoute(api, eventRoutes).createRoute());
    routes.addAll(new ObligationRoutes(api).listRoutes());
    routes.addAll(new StreamRoutes(api).listRoutes());
    routes.addAll(new TimerRoutes(api).listRoutes());
    routes.add(new UsageRoute(api).createRoute());
    routes.addAll(new ErasureRoutes(api).listRoutes());
    routes.addAll(new RetentionRoutes(api).listRoutes());
    routes.addAll(new ProcessorRoutes(api).listRoutes());
    routes.addAll(new ConfigurationRoutes(api).listRoutes());
    routes.addAll(new RecoveryRoutes(api).listRoutes());
    routes.addAll(new ProviderRoutes(api).listRoutes());
    routes.addAll(new ClusterRoutes(api).listRoutes());
    routes.addAll(new ArchiveRoutes(api).listRoutes());
    routes.addAll(new TokenRoutes(api).listRoutes());
    routes.addAll(new ConsoleRoutes().listRoutes());
    routes.add(new MetricsRoute(api, registry).createRoute());
    routes.add(OpenApiRoute.createRoute());
    var router = new Router(api, routes, new RequestMetrics(registry));
    Authenticator authenticator = api.authenticator();
    authenticator.setRootTokens(options.tokenFile().getTokens());
    backend.metadata().addListener(authenticator::updateScopedTokens);
    port = openPort(eventLoops, options, router);
    var reloader =
        new TokenReloader(
            options.tokenFile(),
            Exchange.BACKGROUND,
            () -> checkTokens(options.tokenFile(), authenticator));
    tokenTimerId = vertx.setPeriodic(TOKEN_CHECK_INTERVAL_MS, id -> reloader.startReload());
  }

  /** Blocks until the port is bound, so it must not be called on an event loop. */
  public static ApiServer start(
      Vertx vertx, List<Context> eventLoops, ApiOptions options, ApiBackend backend)
      throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    if (options.tls() != null) {
      CertificateMetrics.registerMeters(registry, options.tls());
    }
    return new ApiServer(vertx, eventLoops, options, backend, registry);
  }

  public int getPort() {
    return port.getPort();
  }

  @Override
  public void close() {
    vertx.cancelTimer(tokenTimerId);
    port.close();
  }

  public List<Route> listRoutes() {
    return routes;
  }

  private HttpPort openPort(List<Context> eventLoops, ApiOptions options, Router router)
      throws IOException {
    ApiOptions.Tls tls = options.tls();
    try {
      return new HttpPort(
          eventLoops,
          new InetSocketAddress(options.host(), options.port()),
          tls == null
              ? null
              : tls.createReloader(
                  "the API",
                  () -> HttpPort.createTlsContext(vertx, tls.certificateFile(), tls.keyFile())),
          router);
    } catch (IOException e) {
      throw new IOException(
          "Cannot listen on %s:%d: %s".formatted(options.host(), options.port(), e.getMessage()),
          e);
    }
  }

  private static void checkTokens(TokenFile tokenFile, Authenticator authenticator) {
    authenticator.setRootTokens(tokenFile.getTokens());
    authenticator.terminateInvalidSessions();
  }
}
