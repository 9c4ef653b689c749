package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Converts the state values of one declared type. It stores only what it can read back equal. */
public final class StateCodec {
  private static final ObjectMapper MAPPER = JsonMappers.createStateMapper();
  private static final Map<Type, StateCodec> CODECS = new ConcurrentHashMap<>();
  private static final ClassValue<Map<String, String>> NAMES_BY_ALIAS =
      new ClassValue<>() {
        @Override
        protected Map<String, String> computeValue(Class<?> type) {
          return AliasDeserializer.mapAliasesToNames(
              MAPPER.getDeserializationConfig().introspect(MAPPER.constructType(type)));
        }
      };

  /** Few states need this mapper, so it is created on first use. */
  private static final class MarkReading {
    static final ObjectMapper MAPPER = JsonMappers.createStateMapper(SortedMarks.createModule());
  }

  private record Binding(ObjectReader reader, ObjectReader strictReader, ObjectWriter writer) {}

  private final Type type;
  private final JavaType javaType;
  private final StateShape shape;
  private final boolean isLossless;
  private final @Nullable PlainCodec plainCodec;

  /**
   * Created on first use, because Jackson takes tens of milliseconds to inspect its first types.
   */
  private volatile @Nullable Binding binding;

  private StateCodec(Type type) {
    this.type = type;
    javaType = MAPPER.constructType(type);
    shape = StateShape.classifyType(javaType, MAPPER.getTypeFactory());
    isLossless = isLossless(javaType);
    plainCodec = PlainCodecs.createStateCodec(type, MAPPER);
  }

  public static StateCodec forType(Type type) {
    StateCodec codec = CODECS.get(type);
    return codec != null ? codec : CODECS.computeIfAbsent(type, StateCodec::new);
  }

  public byte[] encodeValue(String description, Object value) {
    byte[] json = plainCodec == null ? null : plainCodec.tryEncodeValue(value);
    if (json == null) {
      json = DataCodec.writeValue(description, selectWriter(value.getClass()), value);
      if (!isLossless
          && ValueComparison.checkState(description, value, decodeValue(description, json))) {
        json = SortedMarks.writeValue(selectWriter(value.getClass()), value, SortedMarks::isSorted);
        ValueComparison.checkMarkedState(description, value, decodeValue(description, json));
      }
    }
    return json;
  }

  public Object decodeValue(String description, byte[] json) {
    Object value = tryDecodePlainValue(json);
    try {
      return value != null
          ? value
          : DataCodec.requireValue(description, selectReader(json, false).readValue(json), type);
    } catch (IOException e) {
      throw DataCodec.createMismatch(description, type, e);
    }
  }

  /** Returns false if the type holds no class that could lack a stored field. */
  public boolean mayLackFields() {
    return shape != StateShape.WITHOUT_CLASSES;
  }

  /** Returns the decoded value if decoding alone proves that it has every field, or else null. */
  public @Nullable Object decodeCompleteValue(byte[] json) {
    Object value = tryDecodePlainValue(json);
    try {
      return value != null || shape == StateShape.CUSTOM
          ? value
          : selectReader(json, true).readValue(json);
    } catch (IOException e) {
      return null; // decodeValue reports any error but an unknown field.
    }
  }

  /** Encodes a value that {@link #decodeValue} has returned, without reading it back. */
  public byte[] encodeDecodedValue(String description, Object value) {
    return DataCodec.writeValue(description, selectWriter(value.getClass()), value);
  }

  /** Like {@link #encodeDecodedValue}, and reports the Java object of each object and array. */
  public byte[] traceValue(Object value, BiConsumer<JsonPointer, Object> onContainer) {
    var output = new ByteArrayOutputStream();
    ObjectWriter valueWriter = selectWriter(value.getClass());
    try (var generator = new ContainerRecorder(valueWriter.createGenerator(output), onContainer)) {
      valueWriter.writeValue(generator, value);
    } catch (IOException e) {
      throw new IllegalArgumentException(type.getTypeName() + ": cannot be converted to JSON", e);
    }
    return output.toByteArray();
  }

  /** Returns the name of the property of {@code type} that {@code alias} stands for, or null. */
  public static @Nullable String findAliasedName(Class<?> type, String alias) {
    return NAMES_BY_ALIAS.get(type).get(alias);
  }

  private @Nullable Object tryDecodePlainValue(byte[] json) {
    return plainCodec == null ? null : plainCodec.tryDecodeValue(json);
  }

  private ObjectReader selectReader(byte[] json, boolean isStrict) {
    if (!SortedMarks.containsMark(json)) {
      return isStrict ? getBinding().strictReader : getBinding().reader;
    }
    ObjectReader reader =
        MarkReading.MAPPER.readerFor(javaType).withAttribute(SortedMarks.class, json);
    return isStrict ? reader.with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES) : reader;
  }

  private Binding getBinding() {
    Binding current = binding;
    if (current == null) {
      ObjectReader reader = MAPPER.readerFor(javaType);
      current =
          new Binding(
              reader,
              reader.with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES),
              MAPPER.writerFor(javaType));
      binding = current;
    }
    return current;
  }

  /** Writes the properties of {@code valueClass}, with the type arguments of the declared type. */
  private ObjectWriter selectWriter(Class<?> valueClass) {
    ObjectWriter writer = getBinding().writer;
    if (javaType.isTypeOrSuperTypeOf(Number.class) && Number.class.isAssignableFrom(valueClass)) {
      return writer.forType(Number.class);
    }
    return javaType.hasRawClass(valueClass) || javaType.isPrimitive() || javaType.isContainerType()
        ? writer
        : writer.forType(
            MAPPER.getTypeFactory().constructSpecializedType(javaType, valueClass, true));
  }

  /**
   * No class of the user's qualifies: a constructor or accessor can change any single value. Nor
   * does a set, which can have a comparator.
   */
  private static boolean isLossless(JavaType type) {
    return (type.isArrayType() || type.hasRawClass(List.class))
        ? isLossless(type.getContentType())
        : ValueKinds.isLosslessScalar(type.getRawClass());
  }
}
