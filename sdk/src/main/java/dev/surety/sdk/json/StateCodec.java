package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Converts the state values of one declared type. It stores only what it can read back equal. */
public final class StateCodec {
  private static final ObjectMapper MAPPER = JsonMappers.createStateMapper();
  private static final Map<Type, StateCodec> CODECS = new ConcurrentHashMap<>();

  private final Type type;
  private final JavaType javaType;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final boolean isLossless;
  private final RecordCopier.@Nullable Copier copier;

  private StateCodec(Type type) {
    this.type = type;
    javaType = MAPPER.constructType(type);
    reader = MAPPER.readerFor(javaType);
    writer = MAPPER.writerFor(javaType);
    isLossless = isLossless(javaType);
    copier = isLossless ? null : RecordCopier.createCopier(type);
  }

  public static StateCodec forType(Type type) {
    StateCodec codec = CODECS.get(type);
    return codec != null ? codec : CODECS.computeIfAbsent(type, StateCodec::new);
  }

  public byte[] encodeValue(String description, Object value) {
    byte[] json = DataCodec.writeValue(description, selectWriter(value.getClass()), value);
    if (!isLossless) {
      ValueComparison.checkState(description, value, readBackValue(description, value, json));
    }
    return json;
  }

  public Object decodeValue(String description, byte[] json) {
    try {
      return DataCodec.requireValue(description, reader.readValue(json), type);
    } catch (IOException e) {
      throw DataCodec.createMismatch(description, type, e);
    }
  }

  private Object readBackValue(String description, Object value, byte[] json) {
    if (copier == null) {
      return decodeValue(description, json);
    }
    try {
      return copier.copyValue(value);
    } catch (ReflectiveOperationException | ClassCastException | IllegalArgumentException e) {
      return decodeValue(description, json); // Jackson's error names the field.
    }
  }

  /** Writes the properties of {@code valueClass}, with the type arguments of the declared type. */
  private ObjectWriter selectWriter(Class<?> valueClass) {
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
        : ValueComparison.isLosslessScalar(type.getRawClass());
  }
}
