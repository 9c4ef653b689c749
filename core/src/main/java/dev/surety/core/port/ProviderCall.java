package dev.surety.core.port;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * One request to a provider.
 *
 * @param provider the pinned definition
 * @param credentialFingerprint no request may be made with other secrets, unless this is 0
 * @param recordedAtMs the obligation's commit time, before which no request for it existed
 * @param handle the prepared or accepted object at the provider, or empty
 * @param pageCursor the cursor that the previous call returned, or empty
 * @param notAfterMs for a send, the attempt's not-after time if the contract has request_lifetime
 * @param sendAges for a lookup, if this leader has timed every open attempt
 * @param checksPayloadFields no open attempt can have sent a payload with an unknown field
 * @param checksNestedFields the same for a field below the top level
 * @param secretDigests of the secrets that the obligation's attempts have sent
 * @param hasUnknownToken an open attempt has sent a token that no reply can be searched for
 * @param leaseEndNs no byte may be written once {@link Clock#getMonotonicNs} has reached this
 * @param tryStartPermit {@link Permit#tryStart}: called at most once, on an open connection and
 *     before the lease check
 */
public record ProviderCall(
    CallKind kind,
    ProviderDefinition provider,
    long credentialFingerprint,
    ObligationId id,
    ObligationRecorded obligation,
    long recordedAtMs,
    String handle,
    String pageCursor,
    OptionalLong notAfterMs,
    Optional<SendAges> sendAges,
    boolean checksPayloadFields,
    boolean checksNestedFields,
    List<Long> secretDigests,
    boolean hasUnknownToken,
    long leaseEndNs,
    BooleanSupplier tryStartPermit) {
  public ProviderCall withObligation(ObligationRecorded newObligation) {
    return new ProviderCall(
        kind,
        provider,
        credentialFingerprint,
        id,
        newObligation,
        recordedAtMs,
        handle,
        pageCursor,
        notAfterMs,
        sendAges,
        checksPayloadFields,
        checksNestedFields,
        secretDigests,
        hasUnknownToken,
        leaseEndNs,
        tryStartPermit);
  }

  /**
   * How long before this call the requests of the open attempts were written, on a monotonic clock.
   *
   * @param minMs the time since the last of their calls ended
   * @param maxMs the time since the first of them was proposed
   */
  public record SendAges(long minMs, long maxMs) {}
}
