package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.Converter;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;

/** Tells the annotations that can drop a part of a value from those that only look like them. */
final class FormatAnnotations {
  private FormatAnnotations() {}

  /** Returns whether an annotation of {@code type} or a supertype formats all of its fields. */
  static boolean formatsClass(Annotation annotation, Class<?> type) {
    return switch (annotation) {
      case JsonSerialize serialize -> changesSerializer(serialize, type);
      case JsonFormat format ->
          format.shape().isNumeric() || format.shape() == JsonFormat.Shape.STRING || !isBean(type);
      default -> false;
    };
  }

  /** Returns whether an annotation of {@code field} or of an accessor formats its value. */
  static boolean formatsField(Annotation annotation, Field field) {
    Class<?> type = field.getType();
    return switch (annotation) {
      case JsonSerialize serialize ->
          changesSerializer(serialize, Modifier.isFinal(type.getModifiers()) ? type : Void.class);
      case JsonFormat format ->
          !isBean(
              ValueFields.getElementType(
                      DataCodec.getMapper().constructType(field.getGenericType()))
                  .getRawClass());
      case JsonProperty property ->
          property.access() == JsonProperty.Access.READ_ONLY
              || property.access() == JsonProperty.Access.WRITE_ONLY;
      default -> annotation instanceof JsonRawValue;
    };
  }

  /** Writing a value as {@code valueClass}, which is its exact class, changes nothing. */
  private static boolean changesSerializer(JsonSerialize serialize, Class<?> valueClass) {
    return (serialize.as() != Void.class && serialize.as() != valueClass)
        || serialize.keyAs() != Void.class
        || serialize.contentAs() != Void.class
        || serialize.typing() == JsonSerialize.Typing.STATIC
        || serialize.converter() != Converter.None.class
        || serialize.contentConverter() != Converter.None.class
        || Stream.of(
                serialize.using(),
                serialize.contentUsing(),
                serialize.keyUsing(),
                serialize.nullsUsing())
            .anyMatch(serializer -> serializer != JsonSerializer.None.class);
  }

  /** JsonFormat does not reach the properties of a class that is written by them. */
  private static boolean isBean(Class<?> type) {
    return !ValueFields.isOpaque(type)
        && Stream.of(Enum.class, Number.class, JsonSerializable.class)
            .noneMatch(supertype -> supertype.isAssignableFrom(type))
        && !DataCodec.getMapper().constructType(type).isContainerType()
        && DataCodec.describeWrittenClass(type).findJsonValueAccessor() == null;
  }
}
