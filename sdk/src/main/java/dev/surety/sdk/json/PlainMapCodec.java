package dev.surety.sdk.json;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link PlainCodec} of a map with string keys in a state. */
final class PlainMapCodec extends PlainCodec {
  private static final Class<?> SINGLE_ENTRY_CLASS = Map.of(0, 0).getClass();
  private static final Class<?> IMMUTABLE_CLASS = Map.of().getClass();

  private final PlainCodec valueCodec;

  PlainMapCodec(PlainCodec valueCodec) {
    this.valueCodec = valueCodec;
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws Throwable {
    JsonCursor.require(hasOrdinaryClass(value));
    Map<?, ?> map = (Map<?, ?>) value;
    Map<String, @Nullable Object> copy = LinkedHashMap.newLinkedHashMap(map.size());
    output.writeByte('{');
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      String key = (String) entry.getKey();
      if (!copy.isEmpty()) {
        output.writeByte(',');
      }
      JsonCursor.require(output.writeAsciiString(key));
      output.writeByte(':');
      copy.put(key, valueCodec.writeNullable(entry.getValue(), output));
    }
    output.writeByte('}');
    return copy;
  }

  @Override
  Object readValue(JsonCursor input) throws Throwable {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    input.expectByte('{');
    for (boolean hasNext = input.peekByte() != '}'; hasNext; hasNext = input.skipByte(',')) {
      int expectedSize = map.size() + 1;
      map.put(input.readName(), valueCodec.readNullable(input));
      JsonCursor.require(map.size() == expectedSize);
    }
    input.expectByte('}');
    return map;
  }

  @Override
  boolean areEqual(Object value, Object copy) throws Throwable {
    Map<?, ?> map = (Map<?, ?>) value;
    Map<?, ?> mapCopy = (Map<?, ?>) copy;
    if (!hasOrdinaryClass(value)
        || !hasOrdinaryClass(copy)
        || map.size() != mapCopy.size()
        || ValueKinds.losesOrderOrBound(value, copy)) {
      return false;
    }
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      Object valueCopy = mapCopy.get(entry.getKey());
      if ((valueCopy == null && !mapCopy.containsKey(entry.getKey()))
          || !valueCodec.areNullablesEqual(entry.getValue(), valueCopy)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Any other map can be sorted or compare keys in its own way, and so can the map behind a view.
   */
  private static boolean hasOrdinaryClass(Object map) {
    Class<?> type = map.getClass();
    return type == LinkedHashMap.class
        || type == HashMap.class
        || type == SINGLE_ENTRY_CLASS
        || type == IMMUTABLE_CLASS;
  }
}
