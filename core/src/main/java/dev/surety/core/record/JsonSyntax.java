package dev.surety.core.record;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * Checks the grammar of RFC 8259 on bytes, without the encoding. The leader checks every state
 * value that a worker sends, and a parser would first convert it to characters. Each method takes
 * the index of a token's first byte, and returns the index after the token or {@link #INVALID}.
 */
final class JsonSyntax {
  /** Jackson's default, with which readers parse the value. */
  private static final int MAX_DEPTH = 1000;

  private static final int INVALID = -1;
  private static final int END = 0;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final ByteBuffer bytes;
  private final int length;

  private JsonSyntax(ByteBuffer json) {
    bytes = json.slice().order(ByteOrder.LITTLE_ENDIAN);
    length = bytes.limit();
  }

  static boolean isOneValue(ByteBuffer json) {
    var syntax = new JsonSyntax(json);
    int index = syntax.skipValue(syntax.skipWhitespace(0), 0);
    return index != INVALID && syntax.skipWhitespace(index) == syntax.length;
  }

  private int skipValue(int index, int depth) {
    return switch (getByte(index)) {
      case '"' -> skipString(index);
      case '{' -> skipContainer(index, '}', depth + 1);
      case '[' -> skipContainer(index, ']', depth + 1);
      case 't' -> skipLiteral(index, "true");
      case 'f' -> skipLiteral(index, "false");
      case 'n' -> skipLiteral(index, "null");
      default -> skipNumber(index);
    };
  }

  private int skipContainer(int start, char closingByte, int depth) {
    if (depth > MAX_DEPTH) {
      return INVALID;
    }
    int index = skipWhitespace(start + 1);
    if (getByte(index) == closingByte) {
      return index + 1;
    }
    while (true) {
      index = closingByte == '}' ? skipName(index) : index;
      index = index == INVALID ? INVALID : skipValue(index, depth);
      if (index == INVALID) {
        return INVALID;
      }
      index = skipWhitespace(index);
      if (getByte(index) != ',') {
        return getByte(index) == closingByte ? index + 1 : INVALID;
      }
      index = skipWhitespace(index + 1);
    }
  }

  /** Includes the colon and the whitespace around it. */
  private int skipName(int start) {
    int index = getByte(start) == '"' ? skipString(start) : INVALID;
    if (index == INVALID) {
      return INVALID;
    }
    index = skipWhitespace(index);
    return getByte(index) == ':' ? skipWhitespace(index + 1) : INVALID;
  }

  private int skipString(int start) {
    int index = start + 1;
    while (index != INVALID) {
      index = skipUnescapedBytes(index);
      int next = getByte(index);
      if (next != '\\') {
        return next == '"' ? index + 1 : INVALID;
      }
      index = skipEscape(index);
    }
    return INVALID;
  }

  /** Stops at a quote, a backslash, a control character or the end. */
  private int skipUnescapedBytes(int start) {
    int index = start;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      long word = bytes.getLong(index);
      // A subtraction sets the high bit of an ASCII byte only if that or a lower byte matches.
      long matches =
          (((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                  | (word - LOW_BITS * ' '))
              & ~word
              & HIGH_BITS;
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (getByte(index) >= ' ' && getByte(index) != '"' && getByte(index) != '\\') {
      index++;
    }
    return index;
  }

  private int skipEscape(int start) {
    if (getByte(start + 1) != 'u') {
      return "\"\\/bfnrt".indexOf(getByte(start + 1)) >= 0 ? start + 2 : INVALID;
    }
    int end = start + "\\uXXXX".length();
    for (int index = start + 2; index < end; index++) {
      if (!HexFormat.isHexDigit(getByte(index))) {
        return INVALID;
      }
    }
    return end;
  }

  private int skipNumber(int start) {
    int index = getByte(start) == '-' ? start + 1 : start;
    index = getByte(index) == '0' ? index + 1 : skipDigits(index);
    if (index != INVALID && getByte(index) == '.') {
      index = skipDigits(index + 1);
    }
    if (index != INVALID && (getByte(index) == 'e' || getByte(index) == 'E')) {
      boolean hasSign = getByte(index + 1) == '+' || getByte(index + 1) == '-';
      index = skipDigits(index + (hasSign ? 2 : 1));
    }
    return index;
  }

  private int skipDigits(int start) {
    int index = start;
    while (getByte(index) >= '0' && getByte(index) <= '9') {
      index++;
    }
    return index > start ? index : INVALID;
  }

  private int skipLiteral(int start, String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (getByte(start + index) != literal.charAt(index)) {
        return INVALID;
      }
    }
    return start + literal.length();
  }

  private int skipWhitespace(int start) {
    int index = start;
    for (int next; (next = getByte(index)) <= ' '; index++) {
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        break;
      }
    }
    return index;
  }

  /** Returns {@link #END}, which no token may contain, beyond the last byte. */
  private int getByte(int index) {
    return index < length ? Byte.toUnsignedInt(bytes.get(index)) : END;
  }
}
