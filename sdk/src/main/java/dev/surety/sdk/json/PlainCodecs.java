package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.sdk.json.PlainRecordCodec.Property;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a {@link PlainCodec} for records of lossless scalars, enums, lists and such records, and
 * in a state also maps with string keys, if nothing customizes their JSON but property names:
 * Jackson then only writes each accessor's result, and passes what it reads to the canonical
 * constructor.
 */
final class PlainCodecs {
  /** Jackson would convert any other scalar, which gains nothing if that is the whole state. */
  private static final Set<Type> ROOT_SCALARS =
      Set.of(String.class, Long.class, Integer.class, Boolean.class);

  private final ObjectMapper mapper;
  private final boolean isState;

  private PlainCodecs(ObjectMapper mapper, boolean isState) {
    this.mapper = mapper;
    this.isState = isState;
  }

  /**
   * Returns null if {@code type} needs Jackson. The codec reads only what it writes, and writes
   * only what it reads back equal. {@code mapper} converts its uncommon scalars.
   */
  static @Nullable PlainCodec createStateCodec(Type type, ObjectMapper mapper) {
    return new PlainCodecs(mapper, /* isState= */ true).createRootCodec(type);
  }

  /**
   * Like {@link #createStateCodec}, for event data and payloads. They may contain trees, fields may
   * be unknown, missing or in any order, and nothing is read back.
   */
  static @Nullable PlainCodec createDataCodec(Class<?> type, ObjectMapper mapper) {
    return new PlainCodecs(mapper, /* isState= */ false).createRootCodec(type);
  }

  private @Nullable PlainCodec createRootCodec(Type type) {
    try {
      boolean isSupported =
          !(type instanceof Class<?> rawType)
              || rawType.isRecord()
              || (isState && (rawType.isEnum() || ROOT_SCALARS.contains(type)));
      return isSupported ? createCodec(type, Set.of()) : null;
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  private @Nullable PlainCodec createCodec(Type type, Set<Type> ancestors)
      throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      PlainCodec elementCodec = createCodec(generic.getActualTypeArguments()[0], ancestors);
      return elementCodec == null ? null : new PlainListCodec(elementCodec);
    }
    if (isState
        && type instanceof ParameterizedType generic
        && generic.getRawType().equals(Map.class)
        && generic.getActualTypeArguments()[0].equals(String.class)) {
      PlainCodec valueCodec = createCodec(generic.getActualTypeArguments()[1], ancestors);
      return valueCodec == null ? null : new PlainMapCodec(valueCodec);
    }
    if (!(type instanceof Class<?> rawType)) {
      return null;
    }
    if (rawType.isEnum()) {
      return hasDefaultNames(rawType) ? new PlainEnumCodec(rawType) : null;
    }
    if (ValueKinds.isLosslessScalar(rawType)) {
      return new PlainScalarCodec(rawType, mapper);
    }
    if (rawType == JsonNode.class && !isState) {
      return new PlainTreeCodec(mapper);
    }
    // The JSON of a recursive type can exceed the parser's nesting limit.
    return rawType.isRecord() && !ancestors.contains(type) && !ValueFields.isOpaque(rawType)
        ? createRecordCodec(rawType, ancestors)
        : null;
  }

  private @Nullable PlainCodec createRecordCodec(Class<?> type, Set<Type> ancestors)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    List<Method> accessors = Stream.of(components).map(RecordComponent::getAccessor).toList();
    if (components.length == 0
        || components.length > PlainRecordCodec.MAX_PROPERTY_COUNT
        || !hasDefaultBinding(type, constructor, accessors)) {
      return null;
    }
    Set<Type> path = new HashSet<>(ancestors);
    path.add(type);
    var properties = new Property[components.length];
    for (int index = 0; index < properties.length; index++) {
      PlainCodec codec = createCodec(components[index].getGenericType(), path);
      Method accessor = accessors.get(index);
      JsonProperty annotation = accessor.getAnnotation(JsonProperty.class);
      String name =
          annotation == null || annotation.value().isEmpty()
              ? accessor.getName()
              : annotation.value();
      var prefix = new JsonCursor(new byte[0]);
      prefix.writeByte(index == 0 ? '{' : ',');
      if (codec == null || !prefix.writeAsciiString(name)) {
        return null;
      }
      prefix.writeByte(':');
      properties[index] =
          new Property(
              name,
              prefix.copyWrittenBytes(),
              annotation != null
                  && (annotation.required() || annotation.isRequired() == OptBoolean.TRUE),
              codec);
    }
    RecordAccess access = RecordAccess.find(type);
    return access == null
        ? null
        : new PlainRecordCodec(access, properties, isState ? null : new PlainTreeCodec(mapper));
  }

  /** A constant with a body has a class of its own, which can have annotations too. */
  private static boolean hasDefaultNames(Class<?> type) {
    List<AnnotatedElement> elements = new ArrayList<>(List.of(type.getDeclaredFields()));
    elements.addAll(List.of(type.getDeclaredMethods()));
    elements.addAll(List.of(type.getDeclaredConstructors()));
    elements.add(type);
    return Modifier.isFinal(type.getModifiers())
        && type.getInterfaces().length == 0
        && elements.stream().allMatch(element -> element.getAnnotations().length == 0);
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
          || (property != null && property.index() != JsonProperty.INDEX_UNKNOWN)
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
}
