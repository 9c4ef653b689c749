package dev.surety.cli.format;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The providers of a release fixture, with the wire protocol of the http connector. Its content is
 * archived with the data directories, so that effects are counted across the upgrade.
 */
final class MockLedger implements AutoCloseable {
  /** Fixed, because an obligation in doubt keeps the URL that it was sent to. */
  private static final int PORT = 2987;

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Obligations for these targets stay open while the ledger has faults. */
  static final List<String> FAULTY_TARGETS = List.of("accepted", "lost-request", "lost-response");

  record Effect(String key, String stream, String target, String payloadJson) {}

  record Content(List<Effect> effects, Map<String, String> statesByKey) {}

  private final HttpServer server = HttpServer.create();
  private final Map<String, String> targetsByKey = new HashMap<>();
  private final Content content;
  private final boolean hasFaults;

  MockLedger(Content content, boolean hasFaults) throws IOException {
    this.content = copyContent(content);
    this.hasFaults = hasFaults;
    // A concurrent run of the same test holds the port until it ends.
    if (!Waits.waitUntil(Duration.ofMinutes(5), this::tryBind)) {
      throw new IOException("port " + PORT + ": is in use");
    }
    server.createContext("/", this::handleRequest);
    server.start();
  }

  synchronized Content getContent() {
    return copyContent(content);
  }

  synchronized long countKeysWithFaults() {
    return targetsByKey.values().stream().filter(FAULTY_TARGETS::contains).count();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static Content copyContent(Content content) {
    return new Content(new ArrayList<>(content.effects()), new HashMap<>(content.statesByKey()));
  }

  private boolean tryBind() {
    try {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), PORT), 1024);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    // The path is /PROVIDER for a send, /PROVIDER/KEY for a lookup, or /PROVIDER/KEY/ACTION.
    String[] segments = exchange.getRequestURI().getPath().split("/", -1);
    boolean isSend = segments.length == 2;
    String key =
        isSend
            ? exchange.getRequestHeaders().getFirst("Idempotency-Key").replace("\"", "")
            : segments[2];
    String action = isSend ? "send" : segments.length == 3 ? "lookup" : segments[3];
    if (!hasFaults) {
      content.statesByKey().replace(key, "pending", "applied");
    }
    String state =
        switch (action) {
          case "send" -> applySend(exchange, key, !segments[1].equals("keyless"));
          case "prepare" -> "prepared";
          case "abort" -> content.statesByKey().computeIfAbsent(key, _ -> "aborted");
          default -> content.statesByKey().getOrDefault(key, "absent");
        };
    try (exchange) {
      if (hasFaults && targetsByKey.getOrDefault(key, "").startsWith("lost-")) {
        exchange.sendResponseHeaders(500, -1);
      } else if (state.equals("late")) {
        exchange.sendResponseHeaders(408, -1);
      } else {
        ObjectNode reply = MAPPER.createObjectNode().put("state", state);
        reply.put("now_ms", System.currentTimeMillis()).putObject("result").put("key", key);
        byte[] body = MAPPER.writeValueAsBytes(reply);
        exchange.sendResponseHeaders(isSend && state.equals("pending") ? 202 : 200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private String applySend(HttpExchange exchange, String key, boolean deduplicates)
      throws IOException {
    JsonNode body = MAPPER.readTree(exchange.getRequestBody());
    String target = body.required("target").asText();
    String notAfterMs = exchange.getRequestHeaders().getFirst("Surety-Not-After");
    if (notAfterMs != null && Long.parseLong(notAfterMs) < System.currentTimeMillis()) {
      return "late";
    }
    targetsByKey.put(key, target);
    boolean isLost = hasFaults && target.equals("lost-request");
    if (!isLost && !(deduplicates && content.statesByKey().containsKey(key))) {
      String stream = body.required("stream").asText();
      content.effects().add(new Effect(key, stream, target, body.required("payload").toString()));
      content.statesByKey().put(key, target.equals("accepted") ? "pending" : "applied");
    }
    return content.statesByKey().getOrDefault(key, "absent");
  }
}
