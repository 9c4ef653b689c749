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
 * compressed body leaves the call in doubt unless it is gzip or deflate. JSON over 8 MiB, or over 1
 * MiB and 100,000 values, arrives with its long strings, arrays and objects cut, and never proves
 * an absence. If that does not suffice, or a compressed body has over 8 MiB, it arrives as
 * unreadable JSON. Any other body over 8 MiB arrives empty.
 */
public final class ProviderResponse {
  private final int status;
  private final Function<String, @Nullable String> headers;
  private final String body;
  private final boolean pruned;
  private @Nullable JsonNode json;

  /** {@code headers} returns the first value of a header in any letter case, or null. */
  public ProviderResponse(int status, Function<String, @Nullable String> headers, String body) {
    this(status, headers, body, false);
  }

  /** {@code pruned} states that {@code body} has lost a part, or all, to the size limit. */
  public ProviderResponse(
      int status, Function<String, @Nullable String> headers, String body, boolean pruned) {
    this.pruned = pruned;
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

  /** Whether the body was cut to the size limit. A root object that is readable has every field. */
  public boolean isPruned() {
    return pruned;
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
