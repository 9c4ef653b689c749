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
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts payloads and the data of events and timers. It implements {@code sdk.Json}. */
public final class DataCodec {
  private static final ObjectMapper MAPPER = JsonMappers.createDataMapper();
  private static final ObjectMapper PAYLOAD_MAPPER = JsonMappers.createPayloadMapper();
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
  private static final ObjectReader READER =
      MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
  private static final ObjectReader READ_BACK_READER = READER.withHandler(new MissingCreators());
  private static final ObjectWriter PAYLOAD_WRITER = PAYLOAD_MAPPER.writer();
  private static final ObjectWriter DATA_WRITER =
      MAPPER.writer().with(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8.mappedFeature());

  private static final ClassValue<Optional<PlainCodec>> PLAIN_READERS = cachePlainCodecs(MAPPER);
  private static final ClassValue<Optional<PlainCodec>> PLAIN_WRITERS =
      cachePlainCodecs(PAYLOAD_MAPPER);

  private DataCodec() {}

  private static ClassValue<Optional<PlainCodec>> cachePlainCodecs(ObjectMapper mapper) {
    return new ClassValue<>() {
      @Override
      protected Optional<PlainCodec> computeValue(Class<?> type) {
        return Optional.ofNullable(PlainCodecs.createDataCodec(type, mapper));
      }
    };
  }

  public static byte[] encode(String description, @Nullable Object value) {
    PlainCodec codec = value == null ? null : PLAIN_WRITERS.get(value.getClass()).orElse(null);
    byte[] json = value == null || codec == null ? null : codec.tryEncodeValue(value);
    if (json == null) {
      json = SortPass.writeSorted(() -> writeValue(description, PAYLOAD_WRITER, value));
      checkSyntax(description, json);
    }
    return json;
  }

  @SuppressWarnings("ReferenceEquality") // Only the root object has been written on its own.
  public static byte[] encodeData(String description, @Nullable Object value) {
    byte[] json = writeData(description, value);
    checkSyntax(description, json, MAPPER.getFactory());
    ValueComparison.checkData(
        description,
        value,
        object -> copyValue(description, object, object == value ? json : null));
    return json;
  }

  private static byte[] writeData(String description, @Nullable Object value) {
    return SortPass.writeSorted(() -> writeValue(description, DATA_WRITER, value));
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
    PlainCodec codec = PLAIN_READERS.get(type).orElse(null);
    Object plainValue = codec == null ? null : codec.tryDecodeValue(json);
    if (plainValue != null) {
      return type.cast(plainValue);
    }
    try {
      return requireValue(
          description, json.length == 0 ? null : readValue(description, READER, json, type), type);
    } catch (IOException e) {
      throw createMismatch(description, type, e);
    }
  }

  public static <T> T convert(String description, JsonNode tree, Class<T> type) {
    try {
      T value =
          RepeatedKeyNode.occursIn(tree)
              ? readRepeatedKeys(
                  description, READER, RepeatedKeyNode.writeOriginal(tree), tree, type)
              : MAPPER.treeToValue(tree, type);
      return requireValue(description, value, type);
    } catch (IOException e) {
      throw createMismatch(description, type, e);
    }
  }

  private static <T> @Nullable T readValue(
      String description, ObjectReader reader, byte[] json, Class<T> type) throws IOException {
    try {
      return reader.readValue(json, type);
    } catch (IOException e) {
      // Jackson itself repeats a key, for a type id that is also a property. The tree refuses only
      // a repeated key with another value.
      JsonNode tree = decodeTree(description, json);
      if (!RepeatedKeyNode.occursIn(tree)) {
        throw e;
      }
      return readRepeatedKeys(description, reader, json, tree, type);
    }
  }

  /** A property can need the second copy of its key, but a record that is complete refuses it. */
  private static <T> @Nullable T readRepeatedKeys(
      String description, ObjectReader reader, byte[] json, JsonNode tree, Class<T> type)
      throws IOException {
    try {
      return reader.without(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readValue(json, type);
    } catch (InvalidDefinitionException failure) {
      try {
        T value = MAPPER.treeToValue(tree, type);
        // This throws if another property has lost its value, and so differs from its type id.
        var unused = encode(description, value);
        return value;
      } catch (JsonProcessingException e) {
        failure.addSuppressed(e);
        throw failure;
      }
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
    // Spans export the first line, and Jackson's message quotes the value.
    return new IllegalArgumentException(
        "%s%s: expected JSON for %s\n%s"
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

  /** Returns whether {@code tree} is the JSON of {@code value}, with or without its omissions. */
  static boolean isWrittenAs(@Nullable Object value, JsonNode tree) {
    return decodeTree("field", encode("field", value)).equals(ValueKinds::compareLeaves, tree)
        || writeTree(value).equals(ValueKinds::compareLeaves, tree);
  }

  /** Returns whether both objects are written as the same data, however numbers are spelled. */
  static boolean haveSameJson(Object value, Object copy) {
    try {
      return writeTree(value).equals(ValueKinds::compareLeaves, writeTree(copy));
    } catch (IllegalArgumentException copyCannotBeWritten) {
      return false;
    }
  }

  private static JsonNode writeTree(@Nullable Object value) {
    return decodeOwnTree("field", writeData("field", value));
  }

  static ObjectMapper getPayloadMapper() {
    return PAYLOAD_MAPPER;
  }

  static ObjectMapper getMapper() {
    return MAPPER;
  }

  static BeanDescription describeWrittenClass(Class<?> type) {
    return MAPPER.getSerializationConfig().introspect(MAPPER.constructType(type));
  }

  /**
   * Returns null if the class is write-only. Its data is then read as a tree or another class.
   *
   * @param json the JSON of {@code value}, if it has been written
   */
  private static @Nullable Object copyValue(
      String description, Object value, byte @Nullable [] json) {
    Class<?> type = value.getClass();
    if (type.isAnonymousClass() || (type.isLocalClass() && !type.isRecord() && !type.isEnum())) {
      return null; // Jackson has no creator for an anonymous or local class.
    }
    try {
      return readValue(
          description,
          READ_BACK_READER,
          json != null ? json : MAPPER.writeValueAsBytes(value),
          type);
    } catch (InvalidDefinitionException e) {
      if (TypeIds.isMissing(e)) {
        throw createChange(description, TypeIds.describeMissingId(e.getType().getRawClass()), e);
      }
      return MissingCreators.isCauseOf(e) ? null : handleFailedCopy(description, type, e);
    } catch (IOException e) {
      return handleFailedCopy(description, type, e);
    }
  }

  /** A JDK object, such as a Path, can have an internal class that nobody reads. */
  private static @Nullable Object handleFailedCopy(
      String description, Class<?> type, IOException failure) {
    if (ValueFields.isOpaque(type)) {
      return null;
    }
    String reason =
        failure instanceof JsonProcessingException e ? e.getOriginalMessage() : failure.toString();
    throw createChange(
        description,
        ("%s cannot read its own JSON. Box a primitive that is not both written and read, give a"
                + " custom format a deserializer, or pass a Map or JsonNode. Cause: %s")
            .formatted(type.getName(), reason),
        failure);
  }

  private static IllegalArgumentException createChange(
      String description, String reason, IOException cause) {
    return new IllegalArgumentException(
        description
            + formatField(cause)
            + ": would be changed by its conversion to JSON: "
            + reason,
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
