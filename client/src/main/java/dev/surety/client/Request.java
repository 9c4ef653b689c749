package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.Json;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call of the HTTP API.
 *
 * @param stream the stream whose leader is preferred, or null
 * @param idempotent whether the call may be repeated when its outcome is unknown
 */
record Request(
    String method,
    String target,
    @Nullable String stream,
    Map<String, String> headers,
    Body body,
    boolean idempotent) {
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
    return new Request(method, target.toString(), null, Map.of(), Body.EMPTY, true);
  }

  static Request createForStream(String method, String stream, String resource) {
    String target = create(method, "streams", stream, resource).target;
    return new Request(method, target, stream, Map.of(), Body.EMPTY, true);
  }

  /** Adds nothing if {@code value} is null. */
  Request withQuery(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String pair = (target.contains("?") ? "&" : "?") + name + '=' + encodeText(value.toString());
    return new Request(method, target + pair, stream, headers, body, idempotent);
  }

  Request withBody(String contentType, byte[] bytes) {
    return new Request(
        method, target, stream, Map.of("content-type", contentType), new Body(bytes), idempotent);
  }

  Request withJson(Object value) {
    return withBody("application/json", Json.encode("body", value));
  }

  Request withHeader(String name, String value) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put(name, value);
    return new Request(method, target, stream, allHeaders, body, idempotent);
  }

  Request withoutRepeat() {
    return new Request(method, target, stream, headers, body, false);
  }

  private static String encodeText(String text) {
    var unused = ClientJson.encodeUtf8("name", text);
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
