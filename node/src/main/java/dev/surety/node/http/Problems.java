package dev.surety.node.http;

import dev.surety.node.http.transport.HttpConnection;
import dev.surety.protocol.InvalidInputException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends failures as RFC 9457 problem documents. */
public final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);
  private static final Pattern FIELD = Pattern.compile("([a-z][\\w\\[\\]. -]{0,80}): ");
  private static final Pattern LIMIT = Pattern.compile("the limit is (\\d{1,18})");

  private Problems() {}

  static void sendProblem(HttpConnection connection, ApiException problem) {
    int status = problem.getStatus();
    if (status == 429 || status == 503) {
      connection.addHeader("retry-after", Integer.toString(problem.getRetryAfterSeconds()));
    } else if (status == 401) {
      connection.addHeader("www-authenticate", "Bearer realm=\"surety\"");
    }
    connection.sendResponse(
        status,
        "application/problem+json",
        renderProblem(status, String.valueOf(problem.getMessage()), problem.getNextOffset()));
  }

  public static ApiException toApiException(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return toApiException(failure.getCause());
    } else if (failure instanceof ApiException problem) {
      return problem;
    } else if (failure instanceof InvalidInputException invalid) {
      return new ApiException(
          ApiException.getStatus(invalid.getCode()), String.valueOf(invalid.getMessage()));
    }
    LOG.error("Request failed", failure);
    return new ApiException(500, "Internal error. The node's log has the cause");
  }

  private static ByteBuf renderProblem(int status, String detail, long nextOffset) {
    return Json.renderObject(
        json -> {
          json.writeStringField("type", "about:blank");
          json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
          json.writeNumberField("status", status);
          json.writeStringField("detail", detail);
          if (nextOffset >= 0) {
            json.writeNumberField("next_offset", nextOffset);
          }
          Matcher matcher = FIELD.matcher(detail);
          if (matcher.lookingAt()) {
            json.writeStringField("field", matcher.group(1));
            if (matcher.region(matcher.end(), detail.length()).usePattern(LIMIT).lookingAt()) {
              json.writeNumberField("limit", Long.parseLong(matcher.group(1)));
            }
          }
        });
  }
}
