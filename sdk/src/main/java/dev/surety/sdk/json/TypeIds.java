package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;

/** Tells data that has lost its subtype from data whose class has chosen to be write-only. */
final class TypeIds {
  private TypeIds() {}

  /**
   * Whether reading failed at a property of the user's own abstract type, in the default format.
   */
  static boolean isMissing(InvalidDefinitionException failure) {
    JavaType type = failure.getType();
    return type != null
        && type.isAbstract()
        && !type.isContainerType()
        && !failure.getPath().isEmpty()
        && !ValueFields.isOpaque(type.getRawClass())
        && !WrittenFields.forType(type.getRawClass()).choosesFormat()
        && !type.getRawClass().isAnnotationPresent(JsonSerialize.class)
        && failure.getPath().stream().noneMatch(TypeIds::hasCustomFormat);
  }

  /** Returns whether {@code element} makes the property {@code name} a type id. */
  static boolean isTypeId(Annotated element, String name) {
    JsonTypeInfo typeInfo = element.getAnnotation(JsonTypeInfo.class);
    return typeInfo != null
        && name.equals(
            typeInfo.property().isEmpty()
                ? typeInfo.use().getDefaultPropertyName()
                : typeInfo.property());
  }

  static String describeMissingId(Class<?> declaredType) {
    return "it has no type id. Declare its exact type, or annotate %s with @JsonTypeInfo"
        .formatted(declaredType.getName());
  }

  private static boolean hasCustomFormat(JsonMappingException.Reference step) {
    if (step.getFrom() == null || step.getFieldName() == null) {
      return false;
    }
    Class<?> owner = step.getFrom() instanceof Class<?> type ? type : step.getFrom().getClass();
    String name =
        DataCodec.describeWrittenClass(owner).findProperties().stream()
            .filter(property -> property.getName().equals(step.getFieldName()))
            .map(BeanPropertyDefinition::getInternalName)
            .findAny()
            .orElse(step.getFieldName());
    return ValueFields.getFields(owner).stream()
        .anyMatch(field -> field.hasCustomFormat() && ValueFields.isNameOf(name, field.field()));
  }
}
