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
 *
 * <p>For state and for the data of events and timers, {@code @JsonInclude} omits nothing but a
 * null. These values are refused when they are written:
 *
 * <ul>
 *   <li>A private field without a getter, once it differs from its initial value, or if it holds
 *       what a clock can give: a date, a time, an integer other than 0 or computed text. Annotate
 *       it with {@code @JsonProperty}, or with {@code @JsonIgnore} to drop it.
 *   <li>A null that is omitted or skipped, in a field with an initial value. Use
 *       {@code @JsonInclude(ALWAYS)}, and no {@code Nulls.SKIP}.
 *   <li>A subclass where its supertype is declared. Annotate the supertype with
 *       {@code @JsonTypeInfo} and {@code @JsonSubTypes}.
 *   <li>A primitive that is a {@code @JsonIdentityInfo} id, is in a non-static inner class, or is
 *       under {@code allowSetters}. Use a boxed type.
 *   <li>A class that cannot read its own JSON, as with {@code @JsonRawValue} or a serializer
 *       without a deserializer. Add the deserializer, or use a {@code JsonNode}.
 * </ul>
 *
 * <p>A field that the JSON lacks, such as a transient one or an omitted null, gets the reader's
 * initial value, so keep that value constant.
 *
 * <p>Other programs read event data too, so it differs from state in four ways. A class that
 * Jackson cannot construct is only written. A format or an annotation may drop a part of a value.
 * What is declared as {@code Object} comes back as maps, lists, strings and numbers. A null {@code
 * Optional} or {@code JsonNode} may come back as an empty one or a null node. A payload is never
 * read back, so {@code @JsonInclude} applies to it in full.
 *
 * <p>Reading fails for a fraction in an integer, an overflow, a time of day in a {@code LocalDate},
 * a key with two different values, data for a field that Jackson cannot set, and a missing
 * primitive without {@code @JsonInclude(NON_DEFAULT)}. The string "500" is read as 500, and a
 * number for an {@code Instant} as epoch seconds.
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
