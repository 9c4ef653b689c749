package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** How much work it takes to find the fields that a state type lacks, in ascending order. */
enum StateShape {
  /** Scalars, JSON trees, and collections and maps of them, which drop no field. */
  WITHOUT_CLASSES,
  /** Records with the default binding, for which Jackson reports every unknown field. */
  PLAIN_RECORDS,
  /** Only writing the decoded value shows what its classes have kept. */
  CUSTOM;

  static StateShape classifyType(JavaType type, TypeFactory types) {
    return classifyType(type, types, new HashSet<>());
  }

  private static StateShape classifyType(
      JavaType type, TypeFactory types, Set<Class<?>> ancestors) {
    Class<?> rawClass = type.getRawClass();
    if (rawClass.isArray() || rawClass.getName().startsWith("java.")) {
      StateShape shape =
          type.hasContentType()
              ? classifyType(type.getContentType(), types, ancestors)
              : WITHOUT_CLASSES;
      for (JavaType argument : type.getBindings().getTypeParameters()) {
        boolean isClassified =
            argument.equals(type.getContentType()) || argument.equals(type.getKeyType());
        shape = isClassified ? shape : shape.combineWith(classifyType(argument, types, ancestors));
      }
      return shape;
    }
    if (rawClass.isPrimitive() || rawClass.isEnum() || JsonNode.class.isAssignableFrom(rawClass)) {
      return WITHOUT_CLASSES;
    }
    if (!rawClass.isRecord() || hasCustomBinding(rawClass) || !ancestors.add(rawClass)) {
      return CUSTOM;
    }
    StateShape shape = PLAIN_RECORDS;
    for (RecordComponent component : rawClass.getRecordComponents()) {
      JavaType componentType =
          types.resolveMemberType(component.getGenericType(), type.getBindings());
      shape = shape.combineWith(classifyType(componentType, types, ancestors));
    }
    ancestors.remove(rawClass);
    return shape;
  }

  private StateShape combineWith(StateShape other) {
    return compareTo(other) >= 0 ? this : other;
  }

  private static boolean hasCustomBinding(Class<?> recordClass) {
    List<AnnotatedElement> elements = new ArrayList<>();
    for (Class<?> type : ClassUtil.findRawSuperTypes(recordClass, Record.class, true)) {
      elements.add(type);
      elements.addAll(List.of(type.getDeclaredFields()));
      elements.addAll(List.of(type.getDeclaredMethods()));
      for (var constructor : type.getDeclaredConstructors()) {
        elements.add(constructor);
        elements.addAll(List.of(constructor.getParameters()));
      }
    }
    for (AnnotatedElement element : elements) {
      for (Annotation annotation : element.getAnnotations()) {
        if (isCustomBinding(annotation)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isCustomBinding(Annotation annotation) {
    if (annotation instanceof JsonProperty property) {
      return property.access() != JsonProperty.Access.AUTO;
    }
    Class<?> type = annotation.annotationType();
    return type != JsonInclude.class
        && (type.isAnnotationPresent(JacksonAnnotation.class)
            || type.isAnnotationPresent(JacksonAnnotationsInside.class));
  }
}
