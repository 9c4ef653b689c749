package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.protocol.ObligationRecorded;
import dev.surety.sdk.connector.ProviderRequest;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.Map;
import java.util.regex.Pattern;

/** Writes a request as HTTP/1.1. {@link ProviderRequest} has validated its path and values. */
final class RequestEncoder {
  private static final Pattern TRACEPARENT =
      Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");
  private static final Pattern TRACESTATE = Pattern.compile("[!-~][ -~]{0,511}");

  private RequestEncoder() {}

  /** Returns one buffer of {@code connection}, which the caller writes or releases. */
  static ByteBuf encodeRequest(
      PooledConnection connection,
      Endpoint endpoint,
      ProviderRequest request,
      ObligationRecorded obligation) {
    var head = new StringBuilder(256);
    head.append(requireToken("method", request.getMethod())).append(' ');
    head.append(endpoint.resolvePath(request.getPath())).append(" HTTP/1.1\r\n");
    appendHeaders(head, endpoint.origin(), request.getHeaders(), obligation);
    byte[] body = request.getBody().getBytes(UTF_8);
    if (body.length > 0 || !request.getMethod().equals("GET")) {
      head.append("content-length: ").append(body.length).append("\r\n");
    }
    byte[] headBytes = head.append("\r\n").toString().getBytes(ISO_8859_1);
    return connection
        .allocateBuffer(headBytes.length + body.length)
        .writeBytes(headBytes)
        .writeBytes(body);
  }

  private static void appendHeaders(
      StringBuilder head,
      Endpoint.Origin origin,
      Map<String, String> headers,
      ObligationRecorded obligation) {
    if (!headers.containsKey("host")) {
      head.append("host: ").append(origin.host());
      if (origin.port() != (origin.tls() ? 443 : 80)) {
        head.append(':').append(origin.port());
      }
      head.append("\r\n");
    }
    if (!headers.containsKey("user-agent")) {
      appendHeader(head, "user-agent", "surety");
    }
    if (!headers.containsKey("accept-encoding")) {
      appendHeader(head, "accept-encoding", "identity"); // Its absence would allow every coding.
    }
    boolean hasParent =
        appendTraceHeader(head, "traceparent", TRACEPARENT, obligation.getTraceparent());
    boolean hasState =
        hasParent && appendTraceHeader(head, "tracestate", TRACESTATE, obligation.getTracestate());
    for (Map.Entry<String, String> header : headers.entrySet()) {
      String name = requireToken("header name", header.getKey());
      boolean isReplaced =
          name.equalsIgnoreCase("content-length")
              || name.equalsIgnoreCase("transfer-encoding")
              || (hasParent && name.equalsIgnoreCase("traceparent"))
              || (hasState && name.equalsIgnoreCase("tracestate"));
      if (!isReplaced) {
        appendHeader(head, name, header.getValue());
      }
    }
  }

  /** Returns false for a malformed {@code value}, which a client supplied and must fail no call. */
  private static boolean appendTraceHeader(
      StringBuilder head, String name, Pattern format, String value) {
    boolean valid = !value.isEmpty() && format.matcher(value).matches();
    if (valid) {
      appendHeader(head, name, value);
    }
    return valid;
  }

  private static void appendHeader(StringBuilder head, String name, String value) {
    head.append(name).append(": ").append(value).append("\r\n");
  }

  private static String requireToken(String field, String text) {
    if (text.isEmpty() || HttpHeaderValidationUtil.validateToken(text) >= 0) {
      throw new IllegalArgumentException(
          field + ": expected an HTTP token, actual \"" + text + '"');
    }
    return text;
  }
}
