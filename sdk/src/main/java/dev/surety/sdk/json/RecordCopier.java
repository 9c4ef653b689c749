package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes what reading a value's JSON would return, without parsing it. This works for records of
 * lossless scalars, lists and such records, if nothing customizes their JSON but property names:
 * Jackson then only passes each accessor's result to the canonical constructor.
 */
final class RecordCopier {
  interface Copier {
    /**
     * Throws if a constructor or an accessor does, or if an element is not of its declared type.
     */
    Object copyValue(Object value) throws ReflectiveOperationException;

    default @Nullable Object copyNullable(@Nullable Object value)
        throws ReflectiveOperationException {
      return value == null ? null : copyValue(value);
    }
  }

  private RecordCopier() {}

  /** Returns null if only parsing can tell how a value of {@code type} is read back. */
  static @Nullable Copier createCopier(Type type) {
    try {
      return createCopier(type, Set.of());
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  private static @Nullable Copier createCopier(Type type, Set<Type> ancestors)
      throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic && generic.getRawType().equals(List.class)) {
      Copier elementCopier = createCopier(generic.getActualTypeArguments()[0], ancestors);
      return elementCopier == null ? null : value -> copyList((List<?>) value, elementCopier);
    }
    if (!(type instanceof Class<?> rawType)) {
      return null;
    }
    if (ValueComparison.isLosslessScalar(rawType)) {
      return value -> {
        if (!rawType.isPrimitive() && value.getClass() != rawType) {
          throw new ClassCastException(value.getClass().getName());
        }
        return value;
      };
    }
    // The JSON of a recursive type can exceed the parser's nesting limit.
    return rawType.isRecord() && !ancestors.contains(type) && !ValueFields.isOpaque(rawType)
        ? createRecordCopier(rawType, ancestors)
        : null;
  }

  private static @Nullable Copier createRecordCopier(Class<?> type, Set<Type> ancestors)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    Method[] accessors =
        Stream.of(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    if (!hasDefaultBinding(type, constructor, List.of(accessors))) {
      return null;
    }
    Set<Type> path = new HashSet<>(ancestors);
    path.add(type);
    var copiers = new Copier[components.length];
    for (int index = 0; index < copiers.length; index++) {
      Copier copier = createCopier(components[index].getGenericType(), path);
      if (copier == null) {
        return null;
      }
      copiers[index] = copier;
      accessors[index].setAccessible(true);
    }
    constructor.setAccessible(true);
    return value -> {
      @Nullable Object[] arguments = new Object[copiers.length];
      for (int index = 0; index < copiers.length; index++) {
        arguments[index] = copiers[index].copyNullable(accessors[index].invoke(value));
      }
      return constructor.newInstance(arguments);
    };
  }

  private static List<@Nullable Object> copyList(List<?> list, Copier elementCopier)
      throws ReflectiveOperationException {
    List<@Nullable Object> copy = new ArrayList<>(list.size());
    for (Object element : list) {
      copy.add(elementCopier.copyNullable(element));
    }
    return copy;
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
}
