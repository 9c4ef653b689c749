package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a {@link PlainCodec} for records of lossless scalars, lists and such records, if nothing
 * customizes their JSON but property names: Jackson then only writes each accessor's result, and
 * passes what it reads to the canonical constructor.
 */
final class PlainCodecs {
  private static final MethodType GETTER_TYPE = MethodType.genericMethodType(1);

  private PlainCodecs() {}

  /** Returns null if {@code type} needs Jackson. {@code mapper} converts its uncommon scalars. */
  static @Nullable PlainCodec createCodec(Type type, ObjectMapper mapper) {
    try {
      return type instanceof Class<?> rawType && !rawType.isRecord()
          ? null
          : createCodec(type, mapper, Set.of());
    } catch (ReflectiveOperationException | JsonProcessingException e) {
      return null;
    }
  }

  private static @Nullable PlainCodec createCodec(
      Type type, ObjectMapper mapper, Set<Type> ancestors)
      throws ReflectiveOperationException, JsonProcessingException {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      PlainCodec elementCodec = createCodec(generic.getActualTypeArguments()[0], mapper, ancestors);
      return elementCodec == null ? null : new ListCodec(elementCodec);
    }
    if (!(type instanceof Class<?> rawType)) {
      return null;
    }
    if (ValueComparison.isLosslessScalar(rawType)) {
      return new ScalarCodec(rawType, mapper);
    }
    // The JSON of a recursive type can exceed the parser's nesting limit.
    return rawType.isRecord() && !ancestors.contains(type) && !ValueFields.isOpaque(rawType)
        ? createRecordCodec(rawType, mapper, ancestors)
        : null;
  }

  private static @Nullable PlainCodec createRecordCodec(
      Class<?> type, ObjectMapper mapper, Set<Type> ancestors)
      throws ReflectiveOperationException, JsonProcessingException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    List<Method> accessors = Stream.of(components).map(RecordComponent::getAccessor).toList();
    if (components.length == 0 || !hasDefaultBinding(type, constructor, accessors)) {
      return null;
    }
    Set<Type> path = new HashSet<>(ancestors);
    path.add(type);
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    var properties = new Property[components.length];
    for (int index = 0; index < properties.length; index++) {
      PlainCodec codec = createCodec(components[index].getGenericType(), mapper, path);
      if (codec == null) {
        return null;
      }
      Method accessor = accessors.get(index);
      JsonProperty annotation = accessor.getAnnotation(JsonProperty.class);
      String name =
          annotation == null || annotation.value().isEmpty()
              ? accessor.getName()
              : annotation.value();
      String prefix = (index == 0 ? "{" : ",") + mapper.writeValueAsString(name) + ":";
      properties[index] =
          new Property(
              prefix.getBytes(StandardCharsets.UTF_8),
              codec,
              lookup.unreflect(accessor).asType(GETTER_TYPE),
              lookup
                  .unreflectGetter(type.getDeclaredField(accessor.getName()))
                  .asType(GETTER_TYPE));
    }
    return new RecordCodec(
        lookup
            .unreflectConstructor(constructor)
            .asFixedArity()
            .asType(MethodType.genericMethodType(properties.length))
            .asSpreader(Object[].class, properties.length),
        properties);
  }

  private static boolean hasDefaultBinding(
      Class<?> type, Constructor<?> constructor, List<Method> accessors)
      throws NoSuchFieldException {
    Set<String> propertyNames = new HashSet<>();
    for (int index = 0; index < accessors.size(); index++) {
      Method accessor = accessors.get(index);
      String name = accessor.getName();
      Annotation[] annotations = accessor.getAnnotations();
      JsonProperty property = accessor.getAnnotation(JsonProperty.class);
      boolean isRenamed =
          property != null && !property.value().isEmpty() && !property.value().equals(name);
      if (annotations.length != (property == null ? 0 : 1)
          || (property != null && property.access() != JsonProperty.Access.AUTO)
          || !Arrays.equals(annotations, constructor.getParameterAnnotations()[index])
          || !Arrays.equals(annotations, type.getDeclaredField(name).getAnnotations())
          || !propertyNames.add(name)
          || (property != null && isRenamed && !propertyNames.add(property.value()))) {
        return false;
      }
    }
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().matches("(get|is|set).+")
          || (method.getAnnotations().length > 0 && !accessors.contains(method))
          || Stream.of(method.getParameterAnnotations()).anyMatch(each -> each.length > 0)) {
        return false;
      }
    }
    return type.getAnnotations().length == 0
        && type.getInterfaces().length == 0
        && type.getDeclaredConstructors().length == 1
        && constructor.getAnnotations().length == 0;
  }

  /**
   * @param prefix the JSON between the previous value and this one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Property(
      byte[] prefix, PlainCodec codec, MethodHandle accessor, MethodHandle fieldGetter) {}

  private static final class RecordCodec extends PlainCodec {
    private final MethodHandle constructor;
    private final Property[] properties;

    RecordCodec(MethodHandle constructor, Property[] properties) {
      this.constructor = constructor;
      this.properties = properties;
    }

    @Override
    Object writeValue(Object value, JsonCursor output) throws Throwable {
      @Nullable Object[] arguments = new Object[properties.length];
      for (int index = 0; index < arguments.length; index++) {
        Property property = properties[index];
        output.writeBytes(property.prefix);
        arguments[index] =
            property.codec.writeNullable((Object) property.accessor.invokeExact(value), output);
      }
      output.writeByte('}');
      return (Object) constructor.invokeExact(arguments);
    }

    @Override
    Object readValue(JsonCursor input) throws Throwable {
      @Nullable Object[] arguments = new Object[properties.length];
      for (int index = 0; index < arguments.length; index++) {
        input.expectBytes(properties[index].prefix);
        arguments[index] = properties[index].codec.readNullable(input);
      }
      input.expectByte('}');
      return (Object) constructor.invokeExact(arguments);
    }

    @Override
    boolean areEqual(Object value, Object copy) throws Throwable {
      for (Property property : properties) {
        if (!property.codec.areNullablesEqual(
            (Object) property.fieldGetter.invokeExact(value),
            (Object) property.fieldGetter.invokeExact(copy))) {
          return false;
        }
      }
      return true;
    }
  }

  private static final class ListCodec extends PlainCodec {
    private final PlainCodec elementCodec;

    ListCodec(PlainCodec elementCodec) {
      this.elementCodec = elementCodec;
    }

    @Override
    Object writeValue(Object value, JsonCursor output) throws Throwable {
      // The annotations or fields of the user's own list class could matter.
      if (!isJdkObject(value)) {
        throw new ClassCastException(value.getClass().getName());
      }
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

  /** Converts plain strings and integers itself, and passes each other scalar to Jackson. */
  private static final class ScalarCodec extends PlainCodec {
    private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
    private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};

    private final Class<?> type;
    private final ObjectMapper mapper;

    ScalarCodec(Class<?> type, ObjectMapper mapper) {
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
        value = input.readNaturalNumber();
      } else if (type == Integer.class) {
        Long number = input.readNaturalNumber();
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
}
