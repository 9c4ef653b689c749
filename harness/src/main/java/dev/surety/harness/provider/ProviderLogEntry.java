package dev.surety.harness.provider;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * One request that a mock received, one change that it made, or both at once. The order of the log
 * is the order in which the mocks acted.
 */
public record ProviderLogEntry(
    long timeMicros, String provider, Call call, Result result, Effect effect) {

  /** The request that arrived at this time. */
  public enum Call {
    SEND,
    PREPARE,
    LOOKUP,
    ABORT,
    /** No request: an earlier one was committed at this time. */
    NONE
  }

  /** What the mock did at this time. */
  public enum Result {
    /** The effect happened. A deduplicated repeat is RECEIVED instead. */
    APPLIED,
    DECLINED,
    INVALID,
    /** The key was barred. */
    ABORTED,
    THROTTLED,
    /** Refused by an outage. */
    UNAVAILABLE,
    /** An admitted send was dropped, because it outlived request_lifetime. */
    DISCARDED,
    /** Admitted, with no change at this time. */
    RECEIVED
  }

  private static final Call[] CALLS = Call.values();
  private static final Result[] RESULTS = Result.values();
  private static final int FIXED_BYTES = 4 * Long.BYTES + 2 + 4 * Short.BYTES;

  public boolean isRequest() {
    return call != Call.NONE;
  }

  public boolean isEffect() {
    return result == Result.APPLIED;
  }

  /** Returns false if the entry names a stream without {@code streamPrefix}. */
  public boolean belongsTo(String streamPrefix) {
    return effect.stream().isEmpty() || effect.stream().startsWith(streamPrefix);
  }

  /** Returns the binary form, whose first eight bytes are the time. */
  @SuppressWarnings("EnumOrdinal") // A log is read by the build that wrote it.
  byte[] encode() {
    byte[][] texts = {
      encodeText(provider),
      encodeText(effect.key()),
      encodeText(effect.stream()),
      encodeText(effect.eventId())
    };
    int textBytes = texts[0].length + texts[1].length + texts[2].length + texts[3].length;
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + textBytes);
    buffer.putLong(timeMicros).put((byte) call.ordinal()).put((byte) result.ordinal());
    for (byte[] text : texts) {
      buffer.putShort((short) text.length).put(text);
    }
    buffer.putLong(effect.eventCount()).putLong(effect.bodyHash()).putLong(effect.contentHash());
    return buffer.array();
  }

  /** Throws BufferUnderflowException if {@code buffer} ends within the entry. */
  static ProviderLogEntry decode(ByteBuffer buffer) {
    long timeMicros = buffer.getLong();
    Call call = CALLS[buffer.get()];
    Result result = RESULTS[buffer.get()];
    String provider = decodeText(buffer);
    Effect effect =
        new Effect(
            decodeText(buffer),
            decodeText(buffer),
            decodeText(buffer),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong());
    return new ProviderLogEntry(timeMicros, provider, call, result, effect);
  }

  private static byte[] encodeText(String text) {
    return text.substring(0, Math.min(text.length(), 8_000)).getBytes(StandardCharsets.UTF_8);
  }

  private static String decodeText(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.getShort()];
    buffer.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
