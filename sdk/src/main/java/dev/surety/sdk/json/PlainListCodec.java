package dev.surety.sdk.json;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link PlainCodec} of a list. */
final class PlainListCodec extends PlainCodec {
  private final PlainCodec elementCodec;

  PlainListCodec(PlainCodec elementCodec) {
    this.elementCodec = elementCodec;
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws Throwable {
    // The annotations or fields of the user's own list class could matter.
    JsonCursor.require(isJdkObject(value));
    Object[] elements = ((List<?>) value).toArray();
    List<@Nullable Object> copy = new ArrayList<>(elements.length);
    output.writeByte('[');
    for (int index = 0; index < elements.length; index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      copy.add(elementCodec.writeNullable(elements[index], output));
    }
    output.writeByte(']');
    return copy;
  }

  @Override
  Object readValue(JsonCursor input) throws Throwable {
    List<@Nullable Object> list = new ArrayList<>();
    input.expectByte('[');
    if (!input.skipByte(']')) {
      do {
        list.add(elementCodec.readNullable(input));
      } while (input.skipByte(','));
      input.expectByte(']');
    }
    return list;
  }

  @Override
  boolean areEqual(Object value, Object copy) throws Throwable {
    Object[] elements = ((List<?>) value).toArray();
    Object[] copies = ((List<?>) copy).toArray();
    boolean areEqual = elements.length == copies.length && isJdkObject(value);
    for (int index = 0; areEqual && index < elements.length; index++) {
      areEqual = elementCodec.areNullablesEqual(elements[index], copies[index]);
    }
    return areEqual;
  }

  private static boolean isJdkObject(Object value) {
    return value.getClass().getClassLoader() == null;
  }
}
