package dev.surety.sdk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts event data, state values and payloads, with Jackson and its annotations. Properties have
 * their Java names, unknown ones are ignored, and {@code java.time} values are ISO 8601 text. A
 * number is never invented or truncated: a missing primitive component of a record is an error, and
 * so is a fraction for an integer.
 *
 * <p>Each method throws an IllegalArgumentException whose message starts with {@code description}.
 */
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .addModule(new Jdk8Module())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
          .build();

  private Json() {}

  public static byte[] encode(String description, Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          description + ": cannot be converted to JSON: " + e.getMessage(), e);
    }
  }

  /** Returns a null node for empty input. */
  public static JsonNode decodeTree(String description, byte[] json) {
    return json.length == 0 ? NullNode.getInstance() : decode(description, json, JsonNode.class);
  }

  public static <T> T convert(String description, JsonNode tree, Class<T> type) {
    try {
      return requireValue(description, MAPPER.treeToValue(tree, type), type);
    } catch (JsonProcessingException e) {
      throw createMismatch(description, type, e);
    }
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // Each caller holds the Type of T.
  static <T> T decode(String description, byte[] json, Type type) {
    try {
      T value = json.length == 0 ? null : MAPPER.readValue(json, MAPPER.constructType(type));
      return requireValue(description, value, type);
    } catch (IOException e) {
      throw createMismatch(description, type, e);
    }
  }

  private static <T> T requireValue(String description, @Nullable T value, Type type) {
    if (value == null) {
      throw new IllegalArgumentException(
          description + ": expected " + type.getTypeName() + ", actual no value");
    }
    return value;
  }

  private static IllegalArgumentException createMismatch(
      String description, Type type, IOException cause) {
    return new IllegalArgumentException(
        "%s%s: expected JSON for %s: %s"
            .formatted(description, formatField(cause), type.getTypeName(), cause.getMessage()),
        cause);
  }

  /** Jackson names the field only on a second line, which a table of failures does not show. */
  private static String formatField(IOException cause) {
    if (!(cause instanceof JsonMappingException mismatch) || mismatch.getPath().isEmpty()) {
      return "";
    }
    return mismatch.getPath().stream()
        .map(step -> Objects.toString(step.getFieldName(), Integer.toString(step.getIndex())))
        .collect(Collectors.joining(".", ", field \"", "\""));
  }
}
