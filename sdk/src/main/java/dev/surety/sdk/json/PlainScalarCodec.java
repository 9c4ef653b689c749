package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.util.Objects;

/** Converts plain strings and integers itself, and passes each other scalar to Jackson. */
final class PlainScalarCodec extends PlainCodec {
  private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};

  private final Class<?> type;
  private final ObjectMapper mapper;

  PlainScalarCodec(Class<?> type, ObjectMapper mapper) {
    this.type = MethodType.methodType(type).wrap().returnType();
    this.mapper = mapper;
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws JsonProcessingException {
    if (value.getClass() != type) {
      throw new ClassCastException(value.getClass().getName());
    } else if (type == Long.class || type == Integer.class) {
      output.writeLong(((Number) value).longValue());
    } else if (type == Boolean.class) {
      output.writeBytes((Boolean) value ? TRUE : FALSE);
    } else if (type != String.class || !output.writeAsciiString((String) value)) {
      output.writeBytes(mapper.writeValueAsBytes(value));
    }
    return value;
  }

  @Override
  Object readValue(JsonCursor input) throws IOException {
    Object value = null;
    if (type == String.class) {
      value = input.readAsciiString();
    } else if (type == Long.class) {
      value = input.readInteger();
    } else if (type == Integer.class) {
      Long number = input.readInteger();
      value = number == null ? null : Integer.valueOf(Math.toIntExact(number));
    } else if (type == Boolean.class) {
      boolean isTrue = input.peekByte() == TRUE[0];
      input.expectBytes(isTrue ? TRUE : FALSE);
      value = isTrue;
    }
    return value != null
        ? value
        : Objects.requireNonNull(mapper.readValue(input.readScalar(), type));
  }
}
