package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JavaType;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Finds, once for each of the user's classes, the fields that make up its values. */
final class ValueFields extends ClassValue<List<ValueFields.ValueField>> {
  /**
   * An instance field that is neither transient nor ignored by an annotation.
   *
   * @param isExposed whether it is public, annotated as a property or has an accessor
   * @param hasAccessor whether a method has its name, even one that Jackson does not use
   * @param hasCustomFormat whether an annotation chooses its JSON
   * @param isReadOnly whether an annotation says that input does not set it
   */
  record ValueField(
      Field field,
      boolean isExposed,
      boolean hasAccessor,
      boolean hasCustomFormat,
      boolean isReadOnly) {
    @Nullable Object readValue(Object owner) {
      try {
        return field.get(owner);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(field + ": is not accessible", e);
      }
    }

    void writeValue(Object owner, @Nullable Object value) {
      try {
        field.set(owner, value);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(field + ": is not writable", e);
      }
    }
  }

  private static final ValueFields INSTANCE = new ValueFields();

  private ValueFields() {}

  static List<ValueField> getFields(Class<?> type) {
    return INSTANCE.get(type);
  }

  /** Returns whether {@code type} belongs to the JDK, or to a module that hides its fields. */
  static boolean isOpaque(Class<?> type) {
    Module module = type.getModule();
    return module.isNamed()
        && (module.getName().startsWith("java.")
            || !module.isOpen(type.getPackageName(), ValueFields.class.getModule()));
  }

  /** Returns the type within all arrays and JDK containers. A user's can be its own content. */
  static JavaType getElementType(JavaType type) {
    return type.getContentType() != null && (type.isArrayType() || isOpaque(type.getRawClass()))
        ? getElementType(type.getContentType())
        : type;
  }

  /** Returns whether {@code value} is the initial value of a primitive field. */
  static boolean isZero(@Nullable Object value) {
    return value instanceof Number number
        ? number.doubleValue() == 0
        : value instanceof Boolean flag
            ? !flag
            : value instanceof Character character && character == 0;
  }

  /** Returns whether {@code key} names {@code field}, or the property of a getter of its name. */
  static boolean isNameOf(String key, Field field) {
    return containsName(new String[] {key, "is" + key}, field.getName());
  }

  @Override
  protected List<ValueField> computeValue(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    List<Method> methods = new ArrayList<>();
    List<Annotation> classAnnotations = new ArrayList<>();
    collectMembers(type, fields, methods, classAnnotations);
    List<ValueField> result = new ArrayList<>();
    for (Field field : fields) {
      if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) != 0
          || field.isSynthetic()) {
        continue;
      }
      boolean isExposed =
          Modifier.isPublic(field.getModifiers()) || field.isAnnotationPresent(JsonProperty.class);
      List<Annotation> annotations = new ArrayList<>(List.of(field.getAnnotations()));
      boolean hasAccessor = false;
      for (Method method : methods) {
        if (isAccessor(method, field.getName())) {
          hasAccessor = true;
          isExposed |=
              Modifier.isPublic(method.getModifiers())
                  && (type.isRecord() || isGetter(method, field.getName()));
          Collections.addAll(annotations, method.getAnnotations());
        }
      }
      boolean isIgnored = field.getType().isAnnotationPresent(JsonIgnoreType.class);
      boolean hasCustomFormat = false;
      boolean isReadOnly = false;
      for (Annotation annotation : classAnnotations) {
        isIgnored |= ignoresField(annotation, field.getName());
        hasCustomFormat |= FormatAnnotations.formatsClass(annotation, type);
      }
      for (Annotation annotation : annotations) {
        isIgnored |= ignoresField(annotation, field.getName());
        hasCustomFormat |= FormatAnnotations.formatsField(annotation, field);
        isReadOnly |=
            annotation instanceof JsonProperty property
                && property.access() == JsonProperty.Access.READ_ONLY;
      }
      if (!isIgnored) {
        field.setAccessible(true);
        result.add(new ValueField(field, isExposed, hasAccessor, hasCustomFormat, isReadOnly));
      }
    }
    return List.copyOf(result);
  }

  private static void collectMembers(
      @Nullable Class<?> type,
      List<Field> fields,
      List<Method> methods,
      List<Annotation> annotations) {
    if (type == null || isOpaque(type)) {
      return;
    }
    Collections.addAll(fields, type.getDeclaredFields());
    Collections.addAll(methods, type.getDeclaredMethods());
    Collections.addAll(annotations, type.getDeclaredAnnotations());
    collectMembers(type.getSuperclass(), fields, methods, annotations);
    for (Class<?> supertype : type.getInterfaces()) {
      collectMembers(supertype, fields, methods, annotations);
    }
  }

  private static boolean isAccessor(Method method, String fieldName) {
    String name = method.getName();
    int prefixLength = name.length() - fieldName.length();
    return name.regionMatches(true, prefixLength, fieldName, 0, fieldName.length())
        && List.of("", "get", "is", "set").contains(name.substring(0, prefixLength));
  }

  /** {@code isbn()} is no getter, and {@code getaway()} is not that of the field "getaway". */
  private static boolean isGetter(Method accessor, String fieldName) {
    String name = accessor.getName();
    return name.startsWith("is")
        ? List.of(boolean.class, Boolean.class, AtomicBoolean.class)
            .contains(accessor.getReturnType())
        : name.startsWith("get") && name.length() > fieldName.length();
  }

  private static boolean ignoresField(Annotation annotation, String fieldName) {
    return (annotation instanceof JsonIgnore ignore && ignore.value())
        || (annotation instanceof JsonIgnoreProperties ignored
            && containsName(ignored.value(), fieldName))
        || (annotation instanceof JsonIncludeProperties included
            && !containsName(included.value(), fieldName));
  }

  /** {@code propertyNames} may follow a naming strategy, such as snake case. */
  private static boolean containsName(String[] propertyNames, String fieldName) {
    return List.of(propertyNames).stream()
        .anyMatch(
            name ->
                name.equals(fieldName) || name.replaceAll("[-_.]", "").equalsIgnoreCase(fieldName));
  }
}
