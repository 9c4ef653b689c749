package dev.surety.sdk.json;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The {@link PlainCodec} of an enum that is written as the names of its constants. */
final class PlainEnumCodec extends PlainCodec {
  private final Class<?> type;
  private final Map<String, Object> constantsByName = new HashMap<>();

  PlainEnumCodec(Class<?> type) {
    this.type = type;
    for (Object constant : type.getEnumConstants()) {
      constantsByName.put(((Enum<?>) constant).name(), constant);
    }
  }

  @Override
  Object writeValue(Object value, JsonCursor output) {
    JsonCursor.require(type.isInstance(value) && output.writeAsciiString(((Enum<?>) value).name()));
    return value;
  }

  @Override
  Object readValue(JsonCursor input) {
    Object constant = constantsByName.get(input.readAsciiString());
    JsonCursor.require(constant != null);
    return Objects.requireNonNull(constant);
  }
}
