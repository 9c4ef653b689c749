package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts payloads and the data of events and timers. It implements {@code sdk.Json}. */
public final class DataCodec {
  private static final ObjectMapper MAPPER = JsonMappers.createDataMapper();
  private static final JsonFactory UNLIMITED_FACTORY = JsonMappers.createUnlimitedFactory();
  private static final JsonFactory STORED_FACTORY =
      UNLIMITED_FACTORY
          .rebuild()
          .streamReadConstraints(
              UNLIMITED_FACTORY
                  .streamReadConstraints()
                  .rebuild()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .build();
  private static final ObjectReader UNIQUE_KEY_READER =
      MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
  private static final ObjectWriter PAYLOAD_WRITER = MAPPER.writer();
  private static final ObjectWriter DATA_WRITER =
      MAPPER.writer().with(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8.mappedFeature());

  private DataCodec() {}

  public static byte[] encode(String description, @Nullable Object value) {
    byte[] json = SortPass.writeSorted(() -> writeValue(description, PAYLOAD_WRITER, value));
    checkSyntax(description, json);
    return json;
  }

  public static byte[] encodeData(String description, @Nullable Object value) {
    byte[] json = SortPass.writeSorted(() -> writeValue(description, DATA_WRITER, value));
    checkSyntax(description, json, MAPPER.getFactory());
    ValueComparison.checkData(description, value, object -> copyValue(description, object));
    return json;
  }

  public static JsonNode decodeTree(String description, byte[] json) {
    return parseTree(description, json, MAPPER.getFactory());
  }

  public static JsonNode decodeStoredTree(String description, byte[] json) {
    try (JsonParser parser = STORED_FACTORY.createParser(json)) {
      return json.length == 0 ? NullNode.getInstance() : new JsonTrees(parser, json).readDocument();
    } catch (IOException e) {
      throw createMismatch(description, JsonNode.class, e);
    }
  }

  /** Reads what this process has written, whose numbers and keys can have any length. */
  static JsonNode decodeOwnTree(String description, byte[] json) {
    return parseTree(description, json, UNLIMITED_FACTORY);
  }

  private static JsonNode parseTree(String description, byte[] json, JsonFactory factory) {
    try (JsonParser parser = factory.createParser(json)) {
      return json.length == 0 ? NullNode.getInstance() : new JsonTrees(parser, null).readDocument();
    } catch (IOException e) {
      throw createMismatch(description, JsonNode.class, e);
    }
  }

  public static <T> T decode(String description, byte[] json, Class<T> type) {
    if (json.length == 0) {
      return requireValue(description, null, type);
    }
    try {
      return requireValue(description, UNIQUE_KEY_READER.readValue(json, type), type);
    } catch (IOException e) {
      // Jackson itself repeats a key, for a type id that is also a property. The tree refuses only
      // a repeated key with another value.
      JsonNode tree = decodeTree(description, json);
      if (!RepeatedKeyNode.occursIn(tree)) {
        throw createMismatch(description, type, e);
      }
      return convertRepeatedKeys(description, json, tree, type);
    }
  }

  public static <T> T convert(String description, JsonNode tree, Class<T> type) {
    try {
      return RepeatedKeyNode.occursIn(tree)
          ? convertRepeatedKeys(description, RepeatedKeyNode.writeOriginal(tree), tree, type)
          : requireValue(description, MAPPER.treeToValue(tree, type), type);
    } catch (IOException e) {
      throw createMismatch(description, type, e);
    }
  }

  /** A property can need the second copy of its key, but a record that is complete refuses it. */
  private static <T> T convertRepeatedKeys(
      String description, byte[] json, JsonNode tree, Class<T> type) {
    try {
      return requireValue(description, MAPPER.readValue(json, type), type);
    } catch (InvalidDefinitionException failure) {
      try {
        T value = requireValue(description, MAPPER.treeToValue(tree, type), type);
        // This throws if another property has lost its value, and so differs from its type id.
        var unused = encode(description, value);
        return value;
      } catch (JsonProcessingException e) {
        failure.addSuppressed(e);
        throw createMismatch(description, type, failure);
      }
    } catch (IOException e) {
      throw createMismatch(description, type, e);
    }
  }

  static byte[] writeValue(String description, ObjectWriter writer, @Nullable Object value) {
    try {
      return writer.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          description + formatField(e) + ": cannot be converted to JSON: " + e.getMessage(), e);
    }
  }

  static <T> T requireValue(String description, @Nullable T value, Type type) {
    if (value == null) {
      throw new IllegalArgumentException(
          description + ": expected " + type.getTypeName() + ", actual no value");
    }
    return value;
  }

  static IllegalArgumentException createMismatch(String description, Type type, IOException cause) {
    return new IllegalArgumentException(
        "%s%s: expected JSON for %s: %s"
            .formatted(description, formatField(cause), type.getTypeName(), cause.getMessage()),
        cause);
  }

  /**
   * Requires one unambiguous JSON value. A custom serializer can write anything, and Jackson writes
   * an unpaired surrogate in a key but does not read it.
   */
  static void checkSyntax(String description, byte[] json) {
    checkSyntax(description, json, UNLIMITED_FACTORY);
  }

  private static void checkSyntax(String description, byte[] json, JsonFactory factory) {
    try (JsonParser parser = factory.createParser(json)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      if (parser.nextToken() != null && parser.skipChildren().nextToken() == null) {
        return;
      }
    } catch (IOException e) {
      // The tree accepts a repeated key with the same value, and names the field of any other
      // error.
      var unused = parseTree(description, json, factory);
      return;
    }
    throw new IllegalArgumentException(description + ": expected exactly one JSON value");
  }

  /** Returns whether the JSON of {@code value} is {@code tree}, however its numbers are spelled. */
  static boolean isWrittenAs(@Nullable Object value, JsonNode tree) {
    return decodeTree("field", encode("field", value)).equals(ValueComparison::compareLeaves, tree);
  }

  /** Returns whether the JSON of {@code copy} has content under a key that {@code value} omits. */
  static boolean hasAdditionalContent(Object value, Object copy) {
    JsonNode written = encodeProperties(value);
    return encodeProperties(copy)
        .propertyStream()
        .anyMatch(member -> !written.hasNonNull(member.getKey()) && !isEmpty(member.getValue()));
  }

  /** Returns the JSON of {@code owner}, without the wrapper of its type id. */
  static JsonNode encodeProperties(Object owner) {
    return TypeIds.removeWrapper(owner.getClass(), decodeOwnTree("field", encode("field", owner)));
  }

  /** Returns whether the JSON of {@code value} is null, or an empty string, array or object. */
  static boolean isWrittenEmpty(@Nullable Object value) {
    try {
      return isEmpty(decodeOwnTree("field", writeValue("field", PAYLOAD_WRITER, value)));
    } catch (IllegalArgumentException needsSerializerOfProperty) {
      return false;
    }
  }

  private static boolean isEmpty(JsonNode tree) {
    return tree.isNull() || (tree.isContainerNode() ? tree.isEmpty() : tree.asText().isEmpty());
  }

  static ObjectMapper getMapper() {
    return MAPPER;
  }

  static BeanDescription describeWrittenClass(Class<?> type) {
    return MAPPER.getSerializationConfig().introspect(MAPPER.constructType(type));
  }

  /** Returns null if the class is write-only. Its data is then read as a tree or another class. */
  private static @Nullable Object copyValue(String description, Object value) {
    try {
      return MAPPER.readValue(MAPPER.writeValueAsBytes(value), value.getClass());
    } catch (IOException e) {
      if (e instanceof InvalidDefinitionException failure && TypeIds.isMissing(failure)) {
        throw new IllegalArgumentException(
            "%s%s: would be changed by its conversion to JSON: %s"
                .formatted(
                    description,
                    formatField(e),
                    TypeIds.describeMissingId(failure.getType().getRawClass())),
            e);
      }
      return null;
    }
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
