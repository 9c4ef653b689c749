package dev.surety.sdk.json;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of a type that needs none of Jackson's features, at a fraction of Jackson's
 * cost in a JVM that has just started. It writes the same bytes as Jackson, and reads JSON without
 * whitespace. Any other input is left to Jackson, which converts it or describes the error. See
 * journal/plain-codec.md.
 */
abstract class PlainCodec {
  static final byte[] NULL = {'n', 'u', 'l', 'l'};

  /** Longer input can exceed Jackson's limit for a string. */
  private static final int MAX_INPUT_BYTES = 16 << 20;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_POOLED_BYTES = 128 << 10;

  /** Shared by all threads, of which there can be thousands. A slot is null while it is in use. */
  private static final AtomicReferenceArray<byte @Nullable []> BUFFERS =
      new AtomicReferenceArray<>(16);

  /**
   * Returns null for a value that is left to Jackson, such as a state that is read back changed.
   */
  final byte @Nullable [] tryEncodeValue(Object value) {
    int slot = (int) (Thread.currentThread().threadId() % BUFFERS.length());
    byte[] pooled = BUFFERS.getAndSet(slot, null);
    byte[] buffer = pooled == null ? new byte[BUFFER_BYTES] : pooled;
    var output = new JsonCursor(buffer);
    try {
      return areNullablesEqual(value, writeValue(value, output)) ? output.copyWrittenBytes() : null;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      return null;
    } finally {
      byte[] grown = output.getBuffer();
      BUFFERS.setRelease(slot, grown.length <= MAX_POOLED_BYTES ? grown : buffer);
    }
  }

  /** Returns null for JSON that is left to Jackson, such as a state with an unknown field. */
  final @Nullable Object tryDecodeValue(byte[] json) {
    if (json.length > MAX_INPUT_BYTES) {
      return null;
    }
    var input = new JsonCursor(json);
    try {
      Object value = readValue(input);
      return input.isAtEnd() ? value : null;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      return null;
    }
  }

  /** Writes {@code value}, and returns for a state what {@link #readValue} would return. */
  abstract Object writeValue(Object value, JsonCursor output) throws Throwable;

  abstract Object readValue(JsonCursor input) throws Throwable;

  /** Returns false if the values differ, or if only {@link ValueComparison} can tell. */
  boolean areEqual(Object value, Object copy) throws Throwable {
    return value.equals(copy);
  }

  final @Nullable Object writeNullable(@Nullable Object value, JsonCursor output) throws Throwable {
    if (value != null) {
      return writeValue(value, output);
    }
    output.writeBytes(NULL);
    return null;
  }

  @Nullable Object readNullable(JsonCursor input) throws Throwable {
    if (input.peekByte() != NULL[0]) {
      return readValue(input);
    }
    input.expectBytes(NULL);
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Also true for two nulls.
  final boolean areNullablesEqual(@Nullable Object value, @Nullable Object copy) throws Throwable {
    return value == copy || (value != null && copy != null && areEqual(value, copy));
  }
}
