package dev.surety.sdk.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** An HTTP request below the provider's {@code url}. Its mutators return {@code this}. */
public final class ProviderRequest {
  /** A server that normalizes such a segment would route the request to another resource. */
  private static final Pattern DOT_SEGMENT =
      Pattern.compile(
          "(?i)^[^?]*/(\\.|%2e){1,2}(?:[/?;]|%2f|%5c|$)|^[^?]*(?:%2f|%5c)\\.\\.(?:[/?]|%2f|%5c|$)");

  private final String method;
  private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private String path;
  private String body = "";

  private ProviderRequest(String method, String path) {
    if (!isPrintable(path) || !(path.isEmpty() || path.startsWith("/"))) {
      throw new IllegalArgumentException(
          "path: expected an empty string, or \"/\" and percent-encoded segments");
    }
    if (hasDotSegment(path)) {
      throw new InvalidObligationException(
          "path: a value makes a segment \".\" or \"..\", which names another resource");
    }
    this.method = method;
    this.path = path;
  }

  /**
   * {@code path} is appended to the provider's url. See {@link #encodeComponent}. A segment "." or
   * ".." is an InvalidObligationException.
   */
  public static ProviderRequest of(String method, String path) {
    return new ProviderRequest(method, path);
  }

  public static ProviderRequest get(String path) {
    return of("GET", path);
  }

  public static ProviderRequest post(String path) {
    return of("POST", path);
  }

  /** Returns whether {@code path} has a segment "." or "..", also a percent-encoded one. */
  public static boolean hasDotSegment(String path) {
    return (path.indexOf('.') >= 0 || path.indexOf('%') >= 0) && DOT_SEGMENT.matcher(path).find();
  }

  /** Percent-encodes {@code text} for use as one path segment or query value. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(requireUnicode("URL or form component", text), UTF_8)
        .replace("+", "%20");
  }

  public ProviderRequest addQueryParameter(String name, String value) {
    path += (path.contains("?") ? '&' : '?') + encodeComponent(name) + '=' + encodeComponent(value);
    return this;
  }

  /** Throws IllegalArgumentException unless {@code value} is printable ASCII. */
  public ProviderRequest setHeader(String name, String value) {
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) < ' ' || value.charAt(index) >= 0x7f) {
        throw new IllegalArgumentException(
            "header " + name + ": expected printable ASCII, but not so at index " + index);
      }
    }
    headers.put(name, value);
    return this;
  }

  /** The body is sent as UTF-8, so an unpaired surrogate is an InvalidObligationException. */
  public ProviderRequest setBody(String contentType, String text) {
    body = requireUnicode("body", text);
    return setHeader("Content-Type", contentType);
  }

  public ProviderRequest setJsonBody(JsonNode json) {
    return setBody("application/json; charset=utf-8", escapeUnpairedSurrogates(json.toString()));
  }

  public ProviderRequest setFormBody(Map<String, String> fields) {
    var form = new StringJoiner("&");
    fields.forEach(
        (name, value) ->
            form.add(encodeComponent(name) + '=' + encodeComponent(requireUnicode(name, value))));
    return setBody("application/x-www-form-urlencoded", form.toString());
  }

  public String getMethod() {
    return method;
  }

  /** Returns the path with its query. */
  public String getPath() {
    return path;
  }

  /** The names are compared without regard to letter case. */
  public Map<String, String> getHeaders() {
    return Collections.unmodifiableMap(headers);
  }

  public String getBody() {
    return body;
  }

  private static boolean isPrintable(String path) {
    for (int index = 0; index < path.length(); index++) {
      char character = path.charAt(index);
      if (character <= ' ' || character >= 0x7f || character == '#') {
        return false;
      }
    }
    return true;
  }

  private static String escapeUnpairedSurrogates(String json) {
    var escaped = new StringBuilder();
    int start = 0;
    for (int index; (index = findUnpairedSurrogate(json, start)) >= 0; start = index + 1) {
      escaped
          .append(json, start, index)
          .append("\\u")
          .append(Integer.toHexString(json.charAt(index)));
    }
    return start == 0 ? json : escaped.append(json, start, json.length()).toString();
  }

  /** The JDK's UTF-8 encoder would send "?" for an unpaired surrogate. */
  private static String requireUnicode(String description, String text) {
    int index = findUnpairedSurrogate(text, 0);
    if (index >= 0) {
      throw new InvalidObligationException(description + ": unpaired surrogate at index " + index);
    }
    return text;
  }

  private static int findUnpairedSurrogate(String text, int start) {
    for (int index = start; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (Character.isBmpCodePoint(text.codePointAt(index))) {
          return index;
        }
        index++;
      }
    }
    return -1;
  }
}
