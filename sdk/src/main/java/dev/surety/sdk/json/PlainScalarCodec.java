package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the usual spellings of scalars itself, and passes each other one to Jackson. */
final class PlainScalarCodec extends PlainCodec {
  private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};

  /** Far below Jackson's limit for a number. */
  private static final int MAX_TEXT_LENGTH = 64;

  /** Jackson writes these types with toString: as a number if they are one, or else in quotes. */
  private static final Map<Class<?>, Function<String, Object>> PARSERS =
      Map.of(
          Double.class, Double::valueOf,
          BigDecimal.class, BigDecimal::new,
          UUID.class, UUID::fromString,
          Instant.class, Instant::parse,
          LocalDate.class, LocalDate::parse);

  private final Class<?> type;
  private final ObjectMapper mapper;
  private final @Nullable Function<String, Object> parser;
  private final boolean isNumber;

  PlainScalarCodec(Class<?> type, ObjectMapper mapper) {
    this.type = MethodType.methodType(type).wrap().returnType();
    this.mapper = mapper;
    parser = PARSERS.get(this.type);
    isNumber = Number.class.isAssignableFrom(this.type);
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws IOException {
    JsonCursor.require(value.getClass() == type);
    if (type == String.class) {
      writeString((String) value, output);
    } else if (type == Long.class || type == Integer.class) {
      output.writeLong(((Number) value).longValue());
    } else if (type == Boolean.class) {
      output.writeBytes((Boolean) value ? TRUE : FALSE);
    } else if (parser == null || !isFinite(value)) {
      output.writeBytes(mapper.writeValueAsBytes(value));
    } else if (isNumber) {
      output.writeBytes(value.toString().getBytes(UTF_8));
    } else {
      writeString(value.toString(), output);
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
    if (value != null) {
      return value;
    }
    byte[] json = input.readScalar();
    value = parser == null ? null : parseOwnSpelling(parser, json);
    return value != null ? value : Objects.requireNonNull(mapper.readValue(json, type));
  }

  private void writeString(String text, JsonCursor output) throws IOException {
    if (output.writeAsciiString(text)) {
      return;
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        output.writeBytes(mapper.writeValueAsBytes(text)); // The mapper decides about escapes.
        return;
      }
    }
    output.writeByte('"');
    output.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    output.writeByte('"');
  }

  /** Returns null unless {@code json} is exactly what {@link #writeValue} writes for the result. */
  private @Nullable Object parseOwnSpelling(Function<String, Object> textParser, byte[] json) {
    int quoteCount = isNumber ? 0 : 1;
    if (json.length > MAX_TEXT_LENGTH || (json[0] == '"') == isNumber) {
      return null;
    }
    String text = new String(json, quoteCount, json.length - 2 * quoteCount, UTF_8);
    try {
      Object value = textParser.apply(text);
      return isFinite(value) && value.toString().equals(text) ? value : null;
    } catch (IllegalArgumentException | DateTimeException e) {
      return null;
    }
  }

  private static boolean isFinite(Object value) {
    return !(value instanceof Double number) || Double.isFinite(number);
  }
}
