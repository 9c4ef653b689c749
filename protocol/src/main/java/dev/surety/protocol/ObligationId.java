package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;

/** The position of an obligation's record. Its text form is URL-safe and lets any node route. */
public record ObligationId(String stream, long offset) {
  /** Throws IllegalArgumentException if {@code text} is not the text form of an id. */
  public static ObligationId parse(String text) {
    int separatorIndex = text.indexOf('.');
    if (separatorIndex <= 0) {
      throw new IllegalArgumentException("obligation id: expected STREAM_BASE64URL.OFFSET");
    }
    byte[] stream = Base64.getUrlDecoder().decode(text.substring(0, separatorIndex));
    return new ObligationId(
        new String(stream, UTF_8), Long.parseLong(text.substring(separatorIndex + 1)));
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(stream.getBytes(UTF_8))
        + '.'
        + offset;
  }
}
