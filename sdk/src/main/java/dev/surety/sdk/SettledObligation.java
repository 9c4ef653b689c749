package dev.surety.sdk;

import java.util.Objects;
import java.util.Optional;

/**
 * The obligation that an {@link Outcome} belongs to.
 *
 * @param processorId the processor that recorded it, which may be any processor of the stream
 * @param tag the value of {@link Obligation#withTag}, or an empty string
 * @param operation the value of {@link Obligation#withOperation}, or an empty string
 * @param sourceOffset of the event for which it was recorded. Empty in an outcome of release 0.3.0
 * @param sourceEventId of that event. Empty if release 0.3.0 has recorded the obligation
 */
public record SettledObligation(
    String id,
    String idempotencyKey,
    String processorId,
    String provider,
    String target,
    String tag,
    String operation,
    Optional<Long> sourceOffset,
    Optional<String> sourceEventId) {
  /** A value that release 0.3.0 has stored in a state is read without these components. */
  public SettledObligation {
    operation = Objects.requireNonNullElse(operation, "");
    sourceOffset = Objects.requireNonNullElse(sourceOffset, Optional.empty());
    sourceEventId = Objects.requireNonNullElse(sourceEventId, Optional.empty());
  }

  /** Creates an obligation without an operation and a source event. */
  public SettledObligation(
      String id,
      String idempotencyKey,
      String processorId,
      String provider,
      String target,
      String tag) {
    this(
        id,
        idempotencyKey,
        processorId,
        provider,
        target,
        tag,
        "",
        Optional.empty(),
        Optional.empty());
  }
}
