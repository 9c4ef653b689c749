package dev.surety.connectors;

import dev.surety.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Set;

/**
 * Shortens a JSON text that arrives in chunks: drops whitespace, and truncates each string to a
 * length at which a result that contains it is still too long for a short result.
 */
final class JsonAbridger {
  private static final int MAX_STRING_LENGTH = 2 * Limits.MAX_SHORT_RESULT_BYTES;
  private static final int UNICODE_ESCAPE_DIGIT_COUNT = 4;
  private static final Set<Byte> BYTE_ORDER_MARK = Set.of((byte) 0xEF, (byte) 0xBB, (byte) 0xBF);

  private final ByteBuf output = Unpooled.buffer();
  private boolean isOtherText;
  private boolean inString;
  private boolean afterBackslash;
  private int remainingDigitCount;
  private long stringLength;

  /** Returns the text so far, which is empty unless it starts as an object or an array. */
  ByteBuf appendChunk(ByteBuf chunk) {
    for (int index = chunk.readerIndex(); index < chunk.writerIndex() && !isOtherText; index++) {
      byte next = chunk.getByte(index);
      if (inString ? scanStringByte(next) : scanStructureByte(next)) {
        output.writeByte(next);
      }
    }
    return output;
  }

  /** Returns whether to keep {@code next}. */
  private boolean scanStructureByte(byte next) {
    if (next == ' ' || next == '\t' || next == '\r' || next == '\n') {
      return false;
    }
    if (!output.isReadable() && BYTE_ORDER_MARK.contains(next)) {
      return false;
    }
    isOtherText = !output.isReadable() && next != '{' && next != '[';
    inString = next == '"';
    stringLength = 0;
    return !isOtherText;
  }

  /** Returns whether to keep {@code next}. An escape sequence is kept or dropped whole. */
  private boolean scanStringByte(byte next) {
    if (afterBackslash) {
      afterBackslash = false;
      remainingDigitCount = next == 'u' ? UNICODE_ESCAPE_DIGIT_COUNT : 0;
    } else if (remainingDigitCount > 0) {
      remainingDigitCount--;
    } else {
      afterBackslash = next == '\\';
      inString = next != '"';
      stringLength += (next & 0xC0) == 0x80 ? 0 : 1; // A UTF-8 sequence is kept or dropped whole.
    }
    return !inString || stringLength <= MAX_STRING_LENGTH;
  }
}
