package dev.surety.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The traceparent header of W3C Trace Context. */
public record Traceparent(String traceId, long spanId, int flags) {
  public static final String NAME = "traceparent";
  public static final String STATE_NAME = "tracestate";
  public static final int SAMPLED_FLAG = 1;

  private static final Pattern FORMAT =
      Pattern.compile("(?!ff)[0-9a-f]{2}-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

  public static boolean isValid(String text) {
    return !text.isEmpty() && FORMAT.matcher(text).matches();
  }

  /** Returns null unless {@code text} is valid, and its trace is being recorded. */
  public static @Nullable Traceparent parseSampled(String text) {
    int flags = isValid(text) ? HexFormat.fromHexDigits(text, 53, 55) : 0;
    return (flags & SAMPLED_FLAG) == 0
        ? null
        : new Traceparent(
            text.substring(3, 35), HexFormat.fromHexDigitsToLong(text, 36, 52), flags);
  }

  /**
   * Returns the context of the span that {@code seed} and {@code number} identify in this trace.
   * Results are stored, so the derivation, which is the finalizer of SplitMix64, can never change.
   */
  public Traceparent deriveSpan(long seed, long number) {
    long id = mixBits(mixBits(seed) + number);
    return new Traceparent(traceId, id == 0 ? 1 : id, flags);
  }

  public String formatHeader() {
    HexFormat hex = HexFormat.of();
    return "00-" + traceId + '-' + hex.toHexDigits(spanId) + '-' + hex.toHexDigits((byte) flags);
  }

  private static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
