package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.Json;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call of the HTTP API.
 *
 * @param stream the stream whose leader is preferred, or null
 */
record Request(
    String method,
    String target,
    @Nullable String stream,
    Map<String, String> headers,
    Body body,
    Repetition repetition) {
  private static final int MAX_SMALL_BODY_BYTES = 64 << 10;

  /** Whether the call may be repeated while the outcome of an earlier attempt is unknown. */
  enum Repetition {
    NEVER,
    /** Only after the attempt has failed, because a delayed copy could undo a later call. */
    SEQUENTIAL,
    /** A copy is harmless at any time. */
    CONCURRENT
  }

  /** Keeps the array out of the record's equals. */
  static final class Body {
    static final Body EMPTY = new Body(new byte[0]);

    final byte[] bytes;

    Body(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  static Request create(String method, String... segments) {
    var target = new StringBuilder("/v1");
    for (String segment : segments) {
      if (segment.isEmpty()) {
        throw new IllegalArgumentException("A name after " + target + " must not be empty");
      }
      // A proxy would resolve the segments "." and "..".
      target.append('/').append(encodeText(segment).replaceFirst("^\\.", "%2E"));
    }
    Repetition repetition = method.equals("GET") ? Repetition.CONCURRENT : Repetition.SEQUENTIAL;
    return new Request(method, target.toString(), null, Map.of(), Body.EMPTY, repetition);
  }

  static Request createHealthCheck() {
    return new Request("GET", "/health/ready", null, Map.of(), Body.EMPTY, Repetition.CONCURRENT);
  }

  static Request createForStream(String method, String stream, String resource) {
    Request request = create(method, "streams", stream, resource);
    return new Request(method, request.target, stream, Map.of(), Body.EMPTY, request.repetition);
  }

  /** Adds nothing if {@code value} is null. */
  Request withQuery(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String pair = (target.contains("?") ? "&" : "?") + name + '=' + encodeText(value.toString());
    return new Request(method, target + pair, stream, headers, body, repetition);
  }

  Request withBody(String contentType, byte[] bytes) {
    return new Request(
        method, target, stream, Map.of("content-type", contentType), new Body(bytes), repetition);
  }

  /** Makes this an append for the leader of {@code leaderStream}. Its ids make copies harmless. */
  Request withEvents(String leaderStream, byte[] json) {
    return new Request(method, target, leaderStream, headers, body, Repetition.CONCURRENT)
        .withBody("application/json", json);
  }

  static Request createAppend(String stream, List<NewEvent> events) {
    String body = "[" + String.join(",", events.stream().map(NewEvent::toString).toList()) + "]";
    return createForStream("POST", stream, "events")
        .withBody("application/json", ClientJson.encodeUtf8("events", body));
  }

  Request withJson(Object value) {
    return withBody("application/json", Json.encode("body", value));
  }

  Request withHeader(String name, String value) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put(name, value);
    return new Request(method, target, stream, allHeaders, body, repetition);
  }

  /** Whether this is an operator's change. An append has ids, which make a late copy harmless. */
  boolean isCommand() {
    return repetition != Repetition.CONCURRENT && !target.matches("/v1/streams/[^/]+/events\\b.*");
  }

  /** Whether the upload of the body can take a large part of a timeout on a slow link. */
  boolean isLarge() {
    return body.bytes.length > MAX_SMALL_BODY_BYTES;
  }

  Request withoutRepeat() {
    return new Request(method, target, stream, headers, body, Repetition.NEVER);
  }

  private static String encodeText(String text) {
    var unused = ClientJson.encodeUtf8("name", text);
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
