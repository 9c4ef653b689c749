package dev.surety.node.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the web console's files. They hold no data: the page asks for a token and calls the API.
 */
public final class ConsoleRoutes {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]{1,40}\\.(html|js|css|svg)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  /** Trusted Types make every DOM call that parses a string as HTML throw. */
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/console", Route.Access.PUBLIC, exchange -> sendFile(exchange, "index.html")),
        Route.get("/console/", Route.Access.PUBLIC, exchange -> sendFile(exchange, "index.html")),
        Route.get(
            "/console/{file}",
            Route.Access.PUBLIC,
            exchange -> sendFile(exchange, exchange.getParameter("file"))));
  }

  private void sendFile(Exchange exchange, String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    byte[] content =
        matcher.matches() ? files.computeIfAbsent(name, ConsoleRoutes::readFile) : null;
    if (content == null) {
      throw new ApiException(404, "file: the console has no such file");
    }
    exchange
        .addHeader("content-security-policy", SECURITY_POLICY)
        .addHeader("x-content-type-options", "nosniff")
        .addHeader("referrer-policy", "no-referrer")
        .addHeader("cache-control", "no-cache");
    exchange.sendBody(MEDIA_TYPES.get(matcher.group(1)) + "; charset=utf-8", content);
  }

  private static byte @Nullable [] readFile(String name) {
    try (InputStream input = ConsoleRoutes.class.getResourceAsStream("/console/" + name)) {
      return input == null ? null : input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
