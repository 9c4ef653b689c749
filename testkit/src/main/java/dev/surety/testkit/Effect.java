package dev.surety.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Json;
import java.time.Instant;

/**
 * A side effect that a {@link FakeProvider} has applied.
 *
 * @param account empty if the obligation names none
 * @param operation empty if the obligation names none
 */
public record Effect(
    String stream,
    String target,
    String account,
    JsonNode payload,
    String idempotencyKey,
    Instant time,
    String operation) {
  /** Creates an effect without an operation. */
  public Effect(
      String stream,
      String target,
      String account,
      JsonNode payload,
      String idempotencyKey,
      Instant time) {
    this(stream, target, account, payload, idempotencyKey, time, "");
  }

  public <T> T payloadAs(Class<T> type) {
    return Json.convert("payload", payload, type);
  }
}
