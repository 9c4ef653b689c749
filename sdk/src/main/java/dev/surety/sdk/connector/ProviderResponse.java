package dev.surety.sdk.connector;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A provider's complete HTTP response. Not thread-safe. */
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

  /** Returns the parsed body, or the missing node if the body is not JSON. */
  public JsonNode getJson() {
    if (json == null) {
      json = Json.parse(body);
    }
    return json;
  }
}
