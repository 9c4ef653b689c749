package dev.surety.sdk;

/**
 * The obligation that an {@link Outcome} belongs to.
 *
 * @param processorId the processor that recorded it, which may be any processor of the stream
 * @param tag the value of {@link Obligation#withTag}, or an empty string
 */
public record SettledObligation(
    String id,
    String idempotencyKey,
    String processorId,
    String provider,
    String target,
    String tag) {}
