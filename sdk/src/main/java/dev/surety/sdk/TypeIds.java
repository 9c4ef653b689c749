package dev.surety.sdk;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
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

  private static boolean hasCustomFormat(JsonMappingException.Reference step) {
    if (step.getFrom() == null || step.getFieldName() == null) {
      return false;
    }
    Class<?> owner = step.getFrom() instanceof Class<?> type ? type : step.getFrom().getClass();
    String name =
        Json.describeWrittenClass(owner).findProperties().stream()
            .filter(property -> property.getName().equals(step.getFieldName()))
            .map(BeanPropertyDefinition::getInternalName)
            .findAny()
            .orElse(step.getFieldName());
    return ValueFields.getFields(owner).stream()
        .anyMatch(field -> field.hasCustomFormat() && ValueFields.isNameOf(name, field.field()));
  }
}
