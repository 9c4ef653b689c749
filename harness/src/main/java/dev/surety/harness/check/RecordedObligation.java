package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Effect;
import java.time.Instant;

/** What the checker keeps of a surety.obligation.recorded record. */
final class RecordedObligation {
  static final long NEVER_MS = Long.MAX_VALUE;

  final long offset;
  final String provider;
  final String target;
  final long keyHash;
  final long contentHash;
  final long expiresAtMs;
  boolean inExpiryScope;

  /** That of its source event, or without a model of the processor, its own. */
  long eventTimeMs;

  long settledAtMs;
  Outcome outcome = Outcome.OPEN;

  RecordedObligation(String stream, long offset, JsonNode data) {
    this.offset = offset;
    provider = data.path("provider").asText().intern();
    target = data.path("target").asText();
    keyHash = Digests.hashTexts(provider, data.path("idempotency_key").asText());
    contentHash = Effect.hashContent(stream, target, Digests.hashJson(data.path("payload")));
    expiresAtMs = data.hasNonNull("expires_at") ? parseTimeMs(data.path("expires_at")) : NEVER_MS;
  }

  static long parseTimeMs(JsonNode time) {
    return Instant.parse(time.asText()).toEpochMilli();
  }
}
