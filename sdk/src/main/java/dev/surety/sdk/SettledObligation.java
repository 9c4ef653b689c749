package dev.surety.sdk;

import java.util.Objects;

/**
 * The obligation that an {@link Outcome} belongs to.
 *
 * @param processorId the processor that recorded it, which may be any processor of the stream
 * @param tag the value of {@link Obligation#withTag}, or an empty string
 * @param operation the value of {@link Obligation#withOperation}, or an empty string
 */
public record SettledObligation(
    String id,
    String idempotencyKey,
    String processorId,
    String provider,
    String target,
    String tag,
    String operation) {
  /** A value that release 0.3.0 has stored in a state is read with a null operation. */
  public SettledObligation {
    operation = Objects.requireNonNullElse(operation, "");
  }

  /** Creates an obligation without an operation. */
  public SettledObligation(
      String id,
      String idempotencyKey,
      String processorId,
      String provider,
      String target,
      String tag) {
    this(id, idempotencyKey, processorId, provider, target, tag, "");
  }
}
