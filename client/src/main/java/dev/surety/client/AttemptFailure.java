package dev.surety.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Why one attempt on one node failed.
 *
 * @param status the HTTP status, or 0 without a response
 * @param ambiguous whether the attempt may take effect nevertheless
 * @param foreign whether a server other than a node refused it, which proves nothing
 */
record AttemptFailure(
    int status,
    String message,
    boolean ambiguous,
    boolean foreign,
    long retryAfterMs,
    @Nullable Throwable cause) {
  private static final Pattern OFFSET_CONFLICT =
      Pattern.compile("expected_offset: expected (\\d{1,18}), .* next offset is (\\d{1,18})");

  static AttemptFailure fromResponse(String url, int status, HttpHeaders headers, String body) {
    String retryAfter = headers.firstValue("retry-after").orElse("");
    long retryAfterMs = retryAfter.matches("\\d{1,9}") ? 1000L * Long.parseLong(retryAfter) : 0;
    // A proxy's body limit refuses a request before it is forwarded, and calls for a smaller one.
    boolean foreign =
        !SuretyException.isRetryable(status)
            && status != 413
            && !headers
                .firstValue("content-type")
                .orElse("")
                .startsWith("application/problem+json");
    return new AttemptFailure(
        status,
        describeProblem(url, status, body),
        status >= 500 || foreign,
        foreign,
        retryAfterMs,
        null);
  }

  static AttemptFailure fromException(String url, Throwable cause) {
    boolean unsent =
        cause instanceof ConnectException
            || cause instanceof HttpConnectTimeoutException
            || cause instanceof SSLHandshakeException;
    return new AttemptFailure(0, url + ": " + describeException(cause), !unsent, false, 0, cause);
  }

  /** Returns this failure for a request that it prevented from being sent. */
  AttemptFailure asUnsent() {
    return new AttemptFailure(status, message, false, foreign, retryAfterMs, cause);
  }

  /**
   * Returns whether every node refuses the same bytes at any time, and so also a delayed copy. The
   * body limit differs between nodes, and a stream can still reach an expected_offset ahead of it.
   */
  boolean appliesToAllCopies() {
    if (foreign) {
      return false;
    }
    if (status == 409 && message.startsWith("expected_offset")) {
      Matcher offsets = OFFSET_CONFLICT.matcher(message);
      return offsets.matches()
          && Long.parseLong(offsets.group(1)) < Long.parseLong(offsets.group(2));
    }
    return status == 400 || status == 409;
  }

  private static String describeProblem(String url, int status, String body) {
    String fallback = url + ": HTTP status " + status;
    try {
      return ClientJson.parseTree(body).path("detail").asText(fallback);
    } catch (SuretyException e) {
      return fallback;
    }
  }

  private static String describeException(Throwable failure) {
    return switch (failure) {
      case ConnectException ignored -> "cannot connect";
      case HttpConnectTimeoutException ignored -> "cannot connect in time";
      case TimeoutException ignored -> "no response in time";
      case SSLHandshakeException e ->
          "TLS handshake failed; check the certificate authority and the host name: "
              + e.getMessage();
      case IOException e ->
          "the connection ended without a response; if that persists, check the URL's port, and http against https: "
              + e;
      default -> failure.toString();
    };
  }
}
