package dev.surety.node.http;

import dev.surety.core.record.WireNames;
import dev.surety.node.auth.Authenticator;
import dev.surety.node.auth.Principal;
import dev.surety.node.http.event.PercentEncoding;
import dev.surety.node.http.event.Refusals;
import dev.surety.node.http.transport.HttpConnection;
import dev.surety.node.http.transport.HttpPort;
import dev.surety.node.http.transport.RequestHandler;
import dev.surety.node.http.transport.TooManyHeadersException;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.TokenScope;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a request and calls its route. The raw path is split before it is decoded, and is
 * never normalized, so any text can be a stream name.
 */
public final class Router implements RequestHandler {
  private static final String BEARER = "Bearer ";
  private static final Pattern URL_ORIGIN = Pattern.compile("^\\w+://[^/]*/?");

  /** A node that is cut off serves these by its last list of tokens, for monitoring and routing. */
  private static final Set<String> OUTAGE_TEMPLATES =
      Set.of("/metrics", "/v1/cluster", "/v1/cluster/leaders");

  private static final class Entry {
    final Route route;
    final String[] segments;
    final RequestMetrics.Recorder recorder;

    Entry(Route route, RequestMetrics.Recorder recorder) {
      this.route = route;
      this.segments = route.template().split("/", -1);
      this.recorder = recorder;
    }

    boolean matchesPath(String[] path) {
      if (path.length != segments.length) {
        return false;
      }
      for (int index = path.length - 1; index >= 0; index--) {
        if (!segments[index].startsWith("{") && !segments[index].equals(path[index])) {
          return false;
        }
      }
      return true;
    }
  }

  private final ApiContext api;
  private final List<Entry> entries;
  private final RequestMetrics.Recorder unmatchedRecorder;

  public Router(ApiContext api, List<Route> routes, RequestMetrics metrics) {
    this.api = api;
    entries =
        routes.stream()
            .map(r -> new Entry(r, metrics.createRecorder(r.method().name(), r.template())))
            .toList();
    unmatchedRecorder = metrics.createRecorder("other", "other");
  }

  @Override
  public void handleRequest(HttpConnection connection, HttpRequest request) {
    String[] path = getPath(request.uri()).split("/", -1);
    Entry entry = findEntry(request, path);
    var exchange =
        new Exchange(api, connection, request, entry == null ? unmatchedRecorder : entry.recorder);
    try {
      if (entry == null || entry.route.access() != Route.Access.PUBLIC) {
        exchange.setPrincipal(authenticateRequest(request));
      }
      if (entry == null) {
        throw refuseUnmatched(exchange, path);
      }
      exchange.setParameters(parseParameters(entry, path, getQuery(request.uri())));
      authorizeRequest(entry.route, exchange);
      exchange.reserveOverhead();
      entry.route.handler().accept(exchange);
    } catch (RuntimeException e) {
      exchange.sendProblem(e);
    }
  }

  @Override
  public void refuseRequest(HttpConnection connection, Throwable cause) {
    Problems.sendProblem(
        connection,
        switch (cause) {
          case TooLongHttpLineException _ ->
              new ApiException(
                  414, "request line: the limit is " + HttpPort.MAX_REQUEST_LINE_BYTES + " bytes");
          case TooLongHttpHeaderException _ ->
              new ApiException(
                  431, "headers: the limit is " + HttpPort.MAX_HEADER_BYTES + " bytes");
          case TooManyHeadersException _ ->
              new ApiException(429, String.valueOf(cause.getMessage()));
          default -> new ApiException(400, "request: expected valid HTTP/1.1");
        });
  }

  /** Returns the raw path of a request's {@code target}, which may be an absolute URL. */
  static String getPath(String target) {
    int queryIndex = target.indexOf('?');
    String path = queryIndex < 0 ? target : target.substring(0, queryIndex);
    return path.startsWith("/") ? path : URL_ORIGIN.matcher(path).replaceFirst("/");
  }

  private static @Nullable String getQuery(String target) {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? null : target.substring(queryIndex + 1);
  }

  private @Nullable Entry findEntry(HttpRequest request, String[] path) {
    for (Entry entry : entries) {
      if (entry.route.method().equals(request.method()) && entry.matchesPath(path)) {
        return entry;
      }
    }
    return null;
  }

  private ApiException refuseUnmatched(Exchange exchange, String[] path) {
    String methods =
        entries.stream()
            .filter(entry -> entry.matchesPath(path))
            .map(entry -> entry.route.method().name())
            .collect(Collectors.joining(", "));
    if (methods.isEmpty()) {
      return new ApiException(
          404, "path: no such route. Percent-encode each name, and see /openapi.json");
    }
    exchange.addHeader("allow", methods);
    return new ApiException(
        405, "method: expected " + methods + ", actual " + exchange.getRequest().method());
  }

  private Principal authenticateRequest(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new ApiException(401, "authorization: expected the header \"Bearer TOKEN\"");
    }
    Principal principal =
        api.authenticator().findPrincipal(header.substring(BEARER.length()).strip());
    // A 401 is final for a client, so it is not given while this node may lack the token's record.
    if (principal == null
        && header.contains("surety_")
        && api.backend().status().getNotReadyReason() != null) {
      throw new ApiException(503, "This node is not ready, and cannot verify the token yet");
    }
    return requireUsable(api.authenticator(), principal);
  }

  /** An unconfirmed token gets 503, so that its clients and workers retry until it is confirmed. */
  static Principal requireUsable(Authenticator authenticator, @Nullable Principal principal) {
    if (principal == null) {
      throw new ApiException(401, "authorization: the token is unknown, revoked or expired");
    }
    if (authenticator.mayHaveExpired(principal)) {
      throw new ApiException(
          503,
          "authorization: the nodes' clocks disagree on whether the token has expired. Correct the"
              + " clocks, or start the nodes that are down");
    }
    if (principal.unconfirmed()) {
      throw new ApiException(
          503,
          "authorization: token \"%s\" predates a restore or forced recovery, and waits for \"surety tokens confirm\""
              .formatted(principal.name()));
    }
    return principal;
  }

  private static void authorizeRequest(Route route, Exchange exchange) {
    if (route.access() == Route.Access.PUBLIC) {
      return;
    }
    if (!OUTAGE_TEMPLATES.contains(route.template())) {
      exchange.requireValidToken();
    }
    Principal principal = exchange.getPrincipal();
    TokenScope scope = route.access().scope;
    if (scope != null && !principal.hasScope(scope)) {
      throw new ApiException(
          403,
          "authorization: token \"%s\" lacks the scope \"%s\""
              .formatted(principal.name(), WireNames.getName(scope)));
    }
    String stream = exchange.getStream();
    if (!principal.canAccessStream(stream) && !(stream.isEmpty() && route.access().allowsPrefix)) {
      throw createPrefixRefusal(principal);
    }
  }

  public static ApiException createPrefixRefusal(Principal principal) {
    return new ApiException(
        403,
        "authorization: token \"%s\" is limited to streams with the prefix \"%s\""
            .formatted(principal.name(), principal.streamPrefix()));
  }

  private static Map<String, String> parseParameters(
      Entry entry, String[] path, @Nullable String query) {
    Map<String, String> parameters = HashMap.newHashMap(3);
    for (int index = 0; index < path.length; index++) {
      String segment = entry.segments[index];
      if (segment.startsWith("{")) {
        String name = segment.substring(1, segment.length() - 1);
        String value = PercentEncoding.decodeText(name, path[index]);
        if (!name.equals("obligation")) {
          InputValidator.validateName(name, value);
        }
        parameters.put(name, value);
      }
    }
    if (query != null && entry.route.access() != Route.Access.PUBLIC) {
      parseQuery(query, entry.route.queryNames(), parameters);
    }
    return parameters;
  }

  /** An unknown name is refused, because a misspelled expected_offset would guard nothing. */
  private static void parseQuery(String query, List<String> names, Map<String, String> parameters) {
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = parts[0];
      if (!names.contains(name)) {
        String expected = names.isEmpty() ? "no parameter" : "one of " + String.join(", ", names);
        throw Refusals.createUnexpected("query", expected, name);
      }
      String value = parts.length == 1 ? "" : parts[1].replace('+', ' ');
      if (parameters.put(name, PercentEncoding.decodeText(name, value)) != null) {
        throw Refusals.createInvalid(name, "occurs twice in the query");
      }
    }
  }
}
