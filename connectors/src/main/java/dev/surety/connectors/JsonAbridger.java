package dev.surety.connectors;

import dev.surety.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Set;

/**
 * Shortens a JSON text that arrives in chunks: drops whitespace, and truncates each string and
 * nested array to a length at which a result that contains it is still too long for a short result.
 * Once half of the output's limit is used, that also applies to every array, and every object
 * except the root.
 */
final class JsonAbridger {
  private static final int MAX_STRING_LENGTH = 2 * Limits.MAX_SHORT_RESULT_BYTES;
  private static final int UNICODE_ESCAPE_DIGIT_COUNT = 4;
  private static final Set<Byte> BYTE_ORDER_MARK = Set.of((byte) 0xEF, (byte) 0xBB, (byte) 0xBF);

  /** A deeper text is no readable JSON, and its values count as parts of the last one. */
  private static final int MAX_DEPTH = 1_024;

  /** Where each open array or object starts in the output. */
  private final int[] startIndexes = new int[MAX_DEPTH];

  private long depth;

  /** The depth of the array or object whose remaining values are dropped, or 0. */
  private long cutDepth;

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
      if (inString ? scanStringByte(next) && cutDepth == 0 : scanStructureByte(next)) {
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
    if (next == '{' || next == '[') {
      if (depth < MAX_DEPTH) {
        startIndexes[(int) depth] = output.writerIndex();
      }
      depth++;
    } else if (next == '}' || next == ']') {
      cutDepth = depth-- == cutDepth ? 0 : cutDepth;
    } else if (next == ',' && cutDepth == 0 && isContainerFull()) {
      cutDepth = depth;
    }
    return !isOtherText && cutDepth == 0;
  }

  private boolean isContainerFull() {
    if (depth < 1 || depth > MAX_DEPTH) {
      return false;
    }
    int startIndex = startIndexes[(int) depth - 1];
    // A lookup searches the list of a page, whose entries can have long strings.
    boolean isNestedArray = output.getByte(startIndex) == '[' && depth > 2;
    boolean isRootObject = output.getByte(startIndex) == '{' && depth == 1;
    return output.writerIndex() - startIndex > MAX_STRING_LENGTH
        && (isNestedArray
            || (!isRootObject && output.writerIndex() > ActiveCall.MAX_RESPONSE_BYTES / 2));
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
