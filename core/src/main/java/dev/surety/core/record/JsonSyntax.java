package dev.surety.core.record;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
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
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The text, and then a word of zeros. No token contains one, so no loop tests for the end. */
  private final byte[] bytes;

  private JsonSyntax(ByteString json) {
    bytes = new byte[json.size() + Long.BYTES];
    json.copyTo(bytes, 0);
  }

  static boolean isOneValue(ByteString json) {
    var syntax = new JsonSyntax(json);
    int index = syntax.skipValue(syntax.skipWhitespace(0), 0);
    return index != INVALID && syntax.skipWhitespace(index) == json.size();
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
    for (int index = start; ; index += Long.BYTES) {
      long word = (long) WORDS.get(bytes, index);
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
    while ((char) (bytes[index] - '0') <= 9) {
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

  private int getByte(int index) {
    return Byte.toUnsignedInt(bytes[index]);
  }
}
