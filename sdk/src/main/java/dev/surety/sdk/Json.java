package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.json.DataCodec;
import org.jspecify.annotations.Nullable;

/**
 * The JSON binding of processors, connectors, the client and the test kit, with Jackson and its
 * annotations. Properties have their Java names, unknown ones are ignored, and {@code java.time}
 * values are ISO 8601 text. A value that would be read back changed is an error, and so is input
 * that its Java type cannot hold exactly.
 *
 * <p>Each method throws an IllegalArgumentException whose message starts with {@code description}
 * and names the field.
 */
public final class Json {
  private Json() {}

  /** Encodes a value that is not read back, such as a payload: only its Jackson properties. */
  public static byte[] encode(String description, @Nullable Object value) {
    return DataCodec.encode(description, value);
  }

  /** Encodes the data of an event or timer, and checks that its own class reads it back equal. */
  public static byte[] encodeData(String description, @Nullable Object value) {
    return DataCodec.encodeData(description, value);
  }

  /** Returns a null node for empty input. */
  public static JsonNode decodeTree(String description, byte[] json) {
    return DataCodec.decodeTree(description, json);
  }

  /**
   * Reads a node's response, which has values of any size. A number that BigDecimal cannot hold, or
   * a value that is nested over 900 deep, is a raw value node with its text.
   */
  public static JsonNode decodeStoredTree(String description, byte[] json) {
    return DataCodec.decodeStoredTree(description, json);
  }

  /** Fails for empty input and for the JSON value {@code null}. */
  public static <T> T decode(String description, byte[] json, Class<T> type) {
    return DataCodec.decode(description, json, type);
  }

  public static <T> T convert(String description, JsonNode tree, Class<T> type) {
    return DataCodec.convert(description, tree, type);
  }
}
