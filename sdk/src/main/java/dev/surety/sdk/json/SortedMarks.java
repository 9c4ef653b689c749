package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Records in a state value that a {@code Map} or a {@code Set} is sorted, so that it stays so after
 * a read. The mark is a tab after the opening bracket, which every other reader of JSON ignores.
 */
public final class SortedMarks {
  private static final char MARK = '\t';
  private static final Class<?> SYNCHRONIZED_MAP_CLASS =
      Collections.synchronizedMap(Map.of()).getClass();
  private static final Class<?> SYNCHRONIZED_SET_CLASS =
      Collections.synchronizedSet(Set.of()).getClass();

  private SortedMarks() {}

  /** Whether {@code container} keeps the elements that are added to it in an order of their own. */
  public static boolean isSorted(@Nullable Object container) {
    return switch (container) {
      case Map<?, ?> map ->
          map instanceof SortedMap
              || map instanceof EnumMap
              || (map.getClass() == SYNCHRONIZED_MAP_CLASS && isSorted(map.keySet()));
      case Set<?> set ->
          set instanceof SortedSet
              || set instanceof EnumSet
              || (set.getClass() == SYNCHRONIZED_SET_CLASS
                  && set.spliterator().hasCharacteristics(Spliterator.SORTED));
      case null, default -> false;
    };
  }

  /** A string has no unescaped tab. */
  public static boolean containsMark(byte[] json) {
    for (byte each : json) {
      if (each == MARK) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the current token of {@code parser}, which reads {@code json}, has a mark. */
  public static boolean isMarked(JsonParser parser, byte[] json) {
    // The location is not that of the container if Jackson has buffered its tokens.
    long index = parser.currentTokenLocation().getByteOffset();
    return index >= 0 && index + 1 < json.length && json[(int) index + 1] == MARK;
  }

  /** Writes {@code value}, with a mark in each container that {@code needsMark}. */
  public static byte[] writeValue(ObjectWriter writer, Object value, Predicate<Object> needsMark) {
    var output = new ByteArrayOutputStream();
    try (var generator = new MarkingGenerator(writer.createGenerator(output), needsMark)) {
      writer.writeValue(generator, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Its readers need the bytes that they read as the attribute {@code SortedMarks.class}. */
  static Module createModule() {
    var module = new SimpleModule("sorted-marks");
    module.setDeserializers(new InterfaceDeserializers());
    return module;
  }

  private static final class MarkingGenerator extends JsonGeneratorDelegate {
    private final Predicate<Object> needsMark;

    MarkingGenerator(JsonGenerator delegate, Predicate<Object> needsMark) {
      super(delegate, /* delegateCopyMethods= */ false);
      this.needsMark = needsMark;
    }

    @Override
    public void writeStartObject(Object container) throws IOException {
      super.writeStartObject(container);
      writeMark(container);
    }

    @Override
    public void writeStartObject(Object container, int size) throws IOException {
      writeStartObject(container);
    }

    @Override
    public void writeStartArray(Object container) throws IOException {
      super.writeStartArray(container);
      writeMark(container);
    }

    @Override
    public void writeStartArray(Object container, int size) throws IOException {
      writeStartArray(container);
    }

    private void writeMark(Object container) throws IOException {
      if (needsMark.test(container)) {
        writeRaw(MARK);
      }
    }
  }

  private static final class InterfaceDeserializers extends SimpleDeserializers {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable JsonDeserializer<?> findMapDeserializer(
        MapType type,
        DeserializationConfig config,
        BeanDescription bean,
        KeyDeserializer keys,
        TypeDeserializer valueTypes,
        JsonDeserializer<?> values) {
      return type.hasRawClass(Map.class)
          ? new UnresolvedDeserializer(
              config.getTypeFactory().constructSpecializedType(type, LinkedHashMap.class, true))
          : null;
    }

    @Override
    public @Nullable JsonDeserializer<?> findCollectionDeserializer(
        CollectionType type,
        DeserializationConfig config,
        BeanDescription bean,
        TypeDeserializer elementTypes,
        JsonDeserializer<?> elements) {
      return type.hasRawClass(Set.class)
          ? new UnresolvedDeserializer(
              config.getTypeFactory().constructSpecializedType(type, LinkedHashSet.class, true))
          : null;
    }
  }

  private static final class UnresolvedDeserializer extends JsonDeserializer<Object>
      implements ContextualDeserializer {
    private final JavaType unsortedType;

    UnresolvedDeserializer(JavaType unsortedType) {
      this.unsortedType = unsortedType;
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      return new SortingDeserializer(
          context.findContextualValueDeserializer(unsortedType, property));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return createContextual(context, null).deserialize(parser, context);
    }
  }

  private static final class SortingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    SortingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new SortingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      boolean isMarked = isMarked(parser, (byte[]) context.getAttribute(SortedMarks.class));
      Object container = super.deserialize(parser, context);
      try {
        return switch (container) {
          case Map<?, ?> map when isMarked -> new TreeMap<>(map);
          case Set<?> set when isMarked -> new TreeSet<>(set);
          default -> container;
        };
      } catch (ClassCastException hasNoNaturalOrder) {
        return container; // Another build has stored keys of another class.
      }
    }
  }
}
