package dev.surety.sdk.json;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link PlainCodec} of a record. */
final class PlainRecordCodec extends PlainCodec {
  static final int MAX_PROPERTY_COUNT = Long.SIZE;

  /**
   * @param prefix the JSON between the previous value and this one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Property(String name, byte[] prefix, boolean isRequired, PlainCodec codec) {}

  private final RecordAccess access;
  private final Property[] properties;
  private final @Nullable PlainCodec unknownFieldCodec;
  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** One bit for each property, by index. */
  private long requiredBits;

  /**
   * @param unknownFieldCodec null for a state
   */
  PlainRecordCodec(
      RecordAccess access, Property[] properties, @Nullable PlainCodec unknownFieldCodec) {
    this.access = access;
    this.properties = properties;
    this.unknownFieldCodec = unknownFieldCodec;
    for (int index = 0; index < properties.length; index++) {
      indexesByName.put(properties[index].name, index);
      requiredBits |= properties[index].isRequired ? 1L << index : 0;
    }
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws Throwable {
    @Nullable Object[] arguments = access.callAccessors(value);
    for (int index = 0; index < arguments.length; index++) {
      Property property = properties[index];
      output.writeBytes(property.prefix);
      arguments[index] = property.codec.writeNullable(arguments[index], output);
    }
    output.writeByte('}');
    return unknownFieldCodec == null ? access.construct(arguments) : value;
  }

  @Override
  Object readValue(JsonCursor input) throws Throwable {
    @Nullable Object[] arguments = new Object[properties.length];
    if (unknownFieldCodec == null) {
      for (int index = 0; index < arguments.length; index++) {
        input.expectBytes(properties[index].prefix);
        arguments[index] = properties[index].codec.readNullable(input);
      }
    } else {
      readAnyFields(input, unknownFieldCodec, arguments);
    }
    input.expectByte('}');
    return access.construct(arguments);
  }

  @Override
  boolean areEqual(Object value, Object copy) throws Throwable {
    if (access.haveIdenticalFields(value, copy)) {
      return true;
    }
    @Nullable Object[] fields = access.readFields(value);
    @Nullable Object[] copiedFields = access.readFields(copy);
    for (int index = 0; index < fields.length; index++) {
      if (!properties[index].codec.areNullablesEqual(fields[index], copiedFields[index])) {
        return false;
      }
    }
    return true;
  }

  /** Stops before the closing brace. A repeated name or a missing required one is a mismatch. */
  private void readAnyFields(JsonCursor input, PlainCodec otherCodec, @Nullable Object[] arguments)
      throws Throwable {
    long readBits = 0;
    Set<String> unknownNames = new HashSet<>();
    input.expectByte('{');
    for (boolean hasNext = input.peekByte() != '}'; hasNext; hasNext = input.skipByte(',')) {
      String name = input.readName();
      Integer index = indexesByName.get(name);
      JsonCursor.require(index == null ? unknownNames.add(name) : (readBits & 1L << index) == 0);
      if (index == null) {
        var unused = otherCodec.readNullable(input);
      } else {
        readBits |= 1L << index;
        arguments[index] = properties[index].codec.readNullable(input);
      }
    }
    JsonCursor.require((readBits & requiredBits) == requiredBits);
  }
}
