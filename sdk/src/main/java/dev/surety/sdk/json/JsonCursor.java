package dev.surety.sdk.json;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in JSON without whitespace, for a {@link PlainCodec}. Unexpected input throws. */
final class JsonCursor {
  /** Every integer with this many digits fits a long. */
  private static final int MAX_DIGIT_COUNT = 18;

  /** Below Jackson's limit. */
  private static final int MAX_NAME_LENGTH = 1024;

  private byte[] bytes;
  private int position;

  /** Reads {@code bytes}, or writes to them and replaces them when they are full. */
  JsonCursor(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Throws unless {@code isExpected}. */
  static void require(boolean isExpected) {
    if (!isExpected) {
      throw new MismatchException();
    }
  }

  boolean isAtEnd() {
    return position == bytes.length;
  }

  byte[] getBuffer() {
    return bytes;
  }

  byte[] copyWrittenBytes() {
    return Arrays.copyOf(bytes, position);
  }

  byte peekByte() {
    return bytes[position];
  }

  /** Returns whether the next byte is {@code expected}, and then skips it. */
  boolean skipByte(char expected) {
    boolean matches = bytes[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  void expectByte(char expected) {
    if (bytes[position++] != expected) {
      throw new MismatchException();
    }
  }

  void expectBytes(byte[] expected) {
    byte[] input = bytes;
    int start = position;
    for (int index = 0; index < expected.length; index++) {
      if (input[start + index] != expected[index]) {
        throw new MismatchException();
      }
    }
    position = start + expected.length;
  }

  /** Returns null and reads nothing unless a string of ASCII without escapes follows. */
  @SuppressWarnings("deprecation") // This constructor is right for ASCII, and the cheapest.
  @Nullable String readAsciiString() {
    byte[] input = bytes;
    int start = position + 1;
    int end = start;
    if (input[position] != '"') {
      return null;
    }
    for (byte next; (next = input[end]) != '"'; end++) {
      if (next < ' ' || next == '\\') {
        return null;
      }
    }
    position = end + 1;
    return new String(input, /* hibyte= */ 0, start, end - start);
  }

  /** Reads a field's name and its colon. */
  String readName() {
    String name = readAsciiString();
    if (name == null || name.length() > MAX_NAME_LENGTH) {
      throw new MismatchException();
    }
    expectByte(':');
    return name;
  }

  /** Returns null and reads nothing unless a short integer follows. */
  @Nullable Long readInteger() {
    byte[] input = bytes;
    boolean isNegative = input[position] == '-';
    int start = isNegative ? position + 1 : position;
    int end = start;
    long value = 0;
    for (byte next; end < input.length && (next = input[end]) >= '0' && next <= '9'; end++) {
      value = 10 * value + (next - '0');
    }
    if (end == start
        || end - start > MAX_DIGIT_COUNT
        || (input[start] == '0' && end > position + 1)
        || !isEndOfScalar(end)) {
      return null;
    }
    position = end;
    return isNegative ? -value : value;
  }

  /** Returns the bytes of the next string, number or boolean, which may be invalid. */
  byte[] readScalar() {
    int start = position;
    if (skipByte('"')) {
      while (!skipByte('"')) {
        position += peekByte() == '\\' ? 2 : 1;
      }
    } else {
      while (!isEndOfScalar(position)) {
        position++;
      }
    }
    return Arrays.copyOfRange(bytes, start, position);
  }

  private boolean isEndOfScalar(int index) {
    return index == bytes.length
        || bytes[index] == ','
        || bytes[index] == '}'
        || bytes[index] == ']';
  }

  void writeByte(char value) {
    reserveBytes(1);
    bytes[position++] = (byte) value;
  }

  void writeBytes(byte[] values) {
    reserveBytes(values.length);
    System.arraycopy(values, 0, bytes, position, values.length);
    position += values.length;
  }

  /** Returns false and writes nothing unless {@code text} is ASCII that needs no escape. */
  boolean writeAsciiString(String text) {
    int length = text.length();
    reserveBytes(length + 2);
    byte[] output = bytes;
    int start = position + 1;
    for (int index = 0; index < length; index++) {
      char next = text.charAt(index);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        return false;
      }
      output[start + index] = (byte) next;
    }
    output[position] = '"';
    output[start + length] = '"';
    position += length + 2;
    return true;
  }

  void writeLong(long value) {
    reserveBytes(MAX_DIGIT_COUNT + 2);
    position = NumberOutput.outputLong(value, bytes, position);
  }

  private void reserveBytes(int count) {
    if (bytes.length - position < count) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, position + count));
    }
  }

  /** Has no stack trace, because it only passes the input to Jackson. */
  private static final class MismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MismatchException() {
      super("Unexpected JSON", null, false, false);
    }
  }
}
