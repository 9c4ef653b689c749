package dev.surety.sdk.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.surety.sdk.Json;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A provider's complete HTTP response. Not thread-safe.
 *
 * <p>The body is decoded from UTF-8, UTF-16, UTF-32 or the charset of its Content-Type. A
 * compressed body leaves the call in doubt unless it is gzip or deflate of at most 1 MiB. JSON over
 * 8 MiB, or over 1 MiB and 100,000 values, arrives with its long strings, arrays and objects cut,
 * and never proves an absence. Any other body over 8 MiB arrives empty.
 */
public final class ProviderResponse {
  private final int status;
  private final Function<String, @Nullable String> headers;
  private final String body;
  private @Nullable JsonNode json;

  /** {@code headers} returns the first value of a header in any letter case, or null. */
  public ProviderResponse(int status, Function<String, @Nullable String> headers, String body) {
    this.status = status;
    this.headers = headers;
    this.body = body;
    json = body.isEmpty() ? MissingNode.getInstance() : null;
  }

  public int getStatus() {
    return status;
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.apply(name));
  }

  /** Returns the body, or an empty string if it exceeded the runtime's size limit. */
  public String getBody() {
    return body;
  }

  /**
   * Returns the parsed body, or the missing node if it is not JSON or has two values for one key.
   */
  public JsonNode getJson() {
    if (json == null) {
      try {
        json = Json.decodeTree("body", body.getBytes(UTF_8));
      } catch (IllegalArgumentException e) {
        json = MissingNode.getInstance();
      }
    }
    return json;
  }
}
