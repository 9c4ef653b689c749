package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** The optional header with which a node detects an HTTP request that was corrupted in transit. */
public final class RequestChecksum {
  public static final String HEADER = "surety-checksum";

  private RequestChecksum() {}

  /**
   * Returns the CRC-32C of {@code target} and {@code body}, as 8 hexadecimal digits. The target is
   * decoded, because a proxy may encode it differently.
   *
   * @throws IllegalArgumentException if {@code target} has an invalid escape
   */
  public static String computeChecksum(String target, byte[] body) {
    var checksum = new CRC32C();
    checksum.update(URLDecoder.decode(target.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1));
    checksum.update(body);
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
