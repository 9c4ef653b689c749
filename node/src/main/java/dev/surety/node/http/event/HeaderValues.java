package dev.surety.node.http.event;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.regex.Pattern;

/**
 * Decodes the {@code ce-} headers of the CloudEvents HTTP binding. The binding requires
 * percent-encoding, but official SDKs send values without it. A value that cannot be the result of
 * percent-encoding is therefore taken as it is.
 */
final class HeaderValues {
  private static final Pattern QUOTED_STRING =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"", Pattern.DOTALL);
  private static final Pattern QUOTED_PAIR = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  private HeaderValues() {}

  static String decodeValue(String headerName, String header) {
    String octets =
        QUOTED_STRING.matcher(header).matches()
            ? QUOTED_PAIR.matcher(header.substring(1, header.length() - 1)).replaceAll("$1")
            : header;
    if (octets.contains("%") && !LITERAL_PERCENT.matcher(octets).find()) {
      String decoded = PercentEncoding.decodeText(headerName, octets);
      boolean requiresUri = headerName.equals("ce-source") || headerName.equals("ce-dataschema");
      if (!requiresUri || isUri(decoded)) {
        return decoded;
      }
    }
    return PercentEncoding.decodeText(headerName, octets.replace("%", "%25"));
  }

  private static boolean isUri(String text) {
    try {
      var unused = new URI(text);
      return true;
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
