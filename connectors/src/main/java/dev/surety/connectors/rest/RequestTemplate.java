package dev.surety.connectors.rest;

import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The method, path and headers of a send, a lookup or an abort.
 *
 * <p>A payload without a string, number or boolean for a placeholder is refused, since the template
 * may be wrong. It is invalid if a value has over 2,048 characters, or is empty or makes a dot
 * segment in the path.
 *
 * @param path relative to the provider's url, and perhaps with a query
 */
record RequestTemplate(String method, Template path, Map<String, Template> headers) {
  static final List<String> KEYS = List.of("method", "path", "headers");

  private static final List<String> METHODS = List.of("GET", "POST", "PUT", "PATCH", "DELETE");
  private static final Set<String> RUNTIME_HEADERS =
      Set.of(
          "host", "content-length", "transfer-encoding", "connection", "upgrade", "te", "expect");
  private static final Pattern PATH_LITERAL =
      Pattern.compile("(?:[\\w.~!$&'()*+,;=:@/?\\[\\]-]|%\\p{XDigit}{2})*+");
  private static final Pattern HEADER_LITERAL = Pattern.compile("[ -~]*");

  /** These characters delimit nothing in a header, and occur in addresses and base64. */
  private static final Map<String, String> HEADER_ESCAPES =
      Map.of("%40", "@", "%3A", ":", "%2F", "/", "%2B", "+", "%3D", "=");

  /** An empty {@code defaultMethod} makes the method required. */
  static RequestTemplate parse(Section section, String defaultMethod) {
    Section method =
        defaultMethod.isEmpty()
            ? section.requireChild("method", "Give one of " + METHODS)
            : section.getChild("method");
    return new RequestTemplate(
        method.parseText(RequestTemplate::parseMethod).orElse(defaultMethod),
        section
            .requireChild("path", "Give one such as \"/v1/orders/{target}\"")
            .parseText(RequestTemplate::parsePath)
            .orElseThrow(),
        parseHeaders(section.getChild("headers")));
  }

  static Map<String, Template> parseHeaders(Section section) {
    Map<String, Template> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : section.listKeys()) {
      Section header = section.getChild(name);
      if (!isHeaderName(name)) {
        // A typo such as "Name:VALUE" makes a secret part of the name.
        throw section.createError(
            "expected header names, other than " + RUNTIME_HEADERS.stream().sorted().toList());
      }
      Template value = header.parseText(RequestTemplate::parseHeaderValue).orElseThrow();
      if (name.equalsIgnoreCase("authorization")
          && !value.placeholders().contains(Template.TOKEN)) {
        throw header.createError(
            "expected {token} in the value, since the cluster stores it as text");
      }
      if (headers.put(name, value) != null) {
        throw header.createError("is repeated in another letter case");
      }
    }
    return Collections.unmodifiableMap(headers);
  }

  static boolean isHeaderName(String name) {
    return !name.isEmpty()
        && HttpHeaderValidationUtil.validateToken(name) < 0
        && !RUNTIME_HEADERS.contains(name.toLowerCase(Locale.ROOT));
  }

  Stream<String> streamPlaceholders() {
    return Stream.concat(Stream.of(path), headers.values().stream())
        .flatMap(template -> template.placeholders().stream());
  }

  boolean usesPlaceholder(String name) {
    return streamPlaceholders().anyMatch(name::equals);
  }

  ProviderRequest createRequest(CallValues values) {
    String target = path.render(name -> encodePathValue(name, values.getValue(name)));
    return ProviderRequest.of(method, target);
  }

  /** Sets the token as a bearer token, unless a header says where it goes. */
  void setHeaders(ProviderRequest request, Map<String, Template> commonHeaders, CallValues values) {
    Map<String, Template> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    all.putAll(commonHeaders);
    all.putAll(headers);
    String token = values.call.settings().get(Template.TOKEN);
    if (token != null
        && all.values().stream()
            .noneMatch(value -> value.placeholders().contains(Template.TOKEN))) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    all.forEach(
        (header, value) ->
            request.setHeader(
                header, value.render(name -> encodeHeaderValue(name, values.getValue(name)))));
  }

  private static String encodePathValue(String placeholder, String value) {
    if (value.isEmpty()) {
      throw new InvalidObligationException(
          "path: {" + placeholder + "} is empty, which would name another resource");
    }
    return ProviderRequest.encodeComponent(value);
  }

  private static String encodeHeaderValue(String placeholder, String value) {
    if (placeholder.equals(Template.TOKEN)) {
      return value;
    }
    String encoded = ProviderRequest.encodeComponent(value);
    for (Map.Entry<String, String> escape : HEADER_ESCAPES.entrySet()) {
      encoded = encoded.replace(escape.getKey(), escape.getValue());
    }
    return encoded;
  }

  private static String parseMethod(String text) {
    if (!METHODS.contains(text)) {
      throw new IllegalArgumentException("expected one of " + METHODS + ", actual " + text);
    }
    return text;
  }

  private static Template parsePath(String text) {
    Template path = Template.parse(text);
    if (!text.startsWith("/") || text.startsWith("//")) {
      throw new IllegalArgumentException("expected one \"/\" at the start. It is appended to url");
    }
    if (!path.literals().stream().allMatch(literal -> PATH_LITERAL.matcher(literal).matches())
        || ProviderRequest.hasDotSegment(text)) {
      throw new IllegalArgumentException(
          "expected percent-encoded text, without a fragment or a segment \".\" or \"..\"");
    }
    if (path.placeholders().contains(Template.TOKEN)) {
      throw new IllegalArgumentException("{token} belongs in a header, since servers log URLs");
    }
    return path;
  }

  private static Template parseHeaderValue(String text) {
    if (!HEADER_LITERAL.matcher(text).matches()) {
      throw new IllegalArgumentException("expected printable ASCII");
    }
    return Template.parse(text);
  }
}
