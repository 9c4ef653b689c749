package dev.surety.harness.provider;

import dev.surety.harness.digest.Digests;

/**
 * What a request says about the effect that it concerns. A text that the request does not carry is
 * empty, and such a number is zero.
 *
 * @param key the obligation's idempotency key, exactly as its record has it
 * @param eventId the payload's event_id, or the whole request for a {@link PlatformMock}
 * @param eventCount the payload's event_count
 * @param bodyHash a digest of the bytes, which must be the same in every send of the key
 * @param contentHash {@link #hashContent} of the request
 */
public record Effect(
    String key, String stream, String eventId, long eventCount, long bodyHash, long contentHash) {

  /** For a request that has no body, such as a lookup. */
  public static Effect ofKey(String key) {
    return new Effect(key, "", "", 0, 0, 0);
  }

  /** For a send in a vendor's format, which does not carry the stream or the event. */
  public static Effect ofBody(String key, byte[] body) {
    return new Effect(key, "", "", 0, Digests.hashBytes(body), 0);
  }

  public static long hashContent(String stream, String target, long payloadHash) {
    return Digests.combine(Digests.hashTexts(stream, target), payloadHash);
  }
}
