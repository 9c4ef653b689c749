package dev.surety.protocol;

/** Makes untrusted text safe for a terminal or a log. */
public final class TerminalText {
  private TerminalText() {}

  /** Replaces control, format and separator characters with their JSON escapes. */
  public static String neutralizeText(String text) {
    if (isPrintableAscii(text)) {
      return text;
    }
    var result = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint -> {
              if (isUnsafe(codePoint)) {
                for (char unit : Character.toChars(codePoint)) {
                  result.append("\\u%04x".formatted((int) unit));
                }
              } else {
                result.appendCodePoint(codePoint);
              }
            });
    return result.toString();
  }

  private static boolean isPrintableAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
        return false;
      }
    }
    return true;
  }

  private static boolean isUnsafe(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.CONTROL
        || type == Character.FORMAT
        || type == Character.SURROGATE
        || type == Character.LINE_SEPARATOR
        || type == Character.PARAGRAPH_SEPARATOR;
  }
}
