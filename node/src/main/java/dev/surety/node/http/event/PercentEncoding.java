package dev.surety.node.http.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.net.URLEncoder;
import java.util.HexFormat;

/** Percent-encoding of UTF-8 text. The JDK's decoder replaces invalid bytes, which merges names. */
public final class PercentEncoding {
  private PercentEncoding() {}

  public static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Decodes {@code octets}, in which each char is one byte of a request. "+" stays "+". */
  public static String decodeText(String field, String octets) {
    if (isPlainAscii(octets)) {
      return octets;
    }
    byte[] bytes = new byte[octets.length()];
    int byteCount = 0;
    for (int index = 0; index < octets.length(); index++) {
      int octet = octets.charAt(index);
      if (octet == '%') {
        if (index + 2 >= octets.length()
            || !HexFormat.isHexDigit(octets.charAt(index + 1))
            || !HexFormat.isHexDigit(octets.charAt(index + 2))) {
          throw Refusals.createInvalid(
              field, "expected two hexadecimal digits after \"%\" at index " + index);
        }
        octet = HexFormat.fromHexDigits(octets, index + 1, index + 3);
        index += 2;
      }
      bytes[byteCount++] = (byte) octet;
    }
    ByteString text = ByteString.copyFrom(bytes, 0, byteCount);
    if (!text.isValidUtf8()) {
      throw Refusals.createInvalid(field, "expected percent-encoded UTF-8");
    }
    return text.toStringUtf8();
  }

  private static boolean isPlainAscii(String octets) {
    for (int index = 0; index < octets.length(); index++) {
      if (octets.charAt(index) == '%' || octets.charAt(index) >= 0x80) {
        return false;
      }
    }
    return true;
  }
}
