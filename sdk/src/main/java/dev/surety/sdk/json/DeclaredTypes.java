package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a subtype without a type id in an object that has no copy to be compared with. */
final class DeclaredTypes {
  /** The types of a class's properties, by field name, unless an annotation can name a subtype. */
  private static final ClassValue<Map<String, JavaType>> PROPERTY_TYPES =
      new ClassValue<>() {
        @Override
        protected Map<String, JavaType> computeValue(Class<?> type) {
          Map<String, JavaType> types = new HashMap<>();
          for (BeanPropertyDefinition property :
              DataCodec.describeWrittenClass(type).findProperties()) {
            AnnotatedMember accessor = property.getAccessor();
            if (accessor != null && !hasBindingAnnotation(accessor)) {
              types.put(property.getInternalName(), accessor.getType());
            }
          }
          return types;
        }
      };

  private static final ClassValue<Boolean> HAS_CUSTOM_BINDING =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          BeanDescription bean = DataCodec.describeWrittenClass(type);
          return hasBindingAnnotation(bean.getClassInfo())
              || bean.getFactoryMethods().stream()
                  .anyMatch(factory -> factory.hasAnnotation(JsonCreator.class))
              || WrittenFields.forType(type).choosesFormat();
        }
      };

  private DeclaredTypes() {}

  /** Returns the declared supertype of a value in {@code field} whose JSON has no type id. */
  static @Nullable Class<?> findTypeWithoutId(Object owner, ValueField field) {
    JavaType type = PROPERTY_TYPES.get(owner.getClass()).get(field.field().getName());
    // A type variable's bound is not the declared type, and a getter may convert its field.
    return type == null
            || owner.getClass().getTypeParameters().length > 0
            || !type.getRawClass().isAssignableFrom(field.field().getType())
        ? null
        : findTypeWithoutId(type, field.readValue(owner));
  }

  private static @Nullable Class<?> findTypeWithoutId(JavaType type, @Nullable Object value) {
    if (value == null || value instanceof Enum) {
      return null;
    }
    JavaType contentType = type.getContentType();
    if (contentType == null) {
      return !type.hasRawClass(value.getClass())
              && hasDefaultBinding(type.getRawClass())
              && hasDefaultBinding(value.getClass())
          ? type.getRawClass()
          : null;
    }
    Collection<?> elements =
        value instanceof Map<?, ?> map ? map.values() : ValueKinds.findElements(value);
    if (elements == null || !(type.isArrayType() || ValueFields.isOpaque(type.getRawClass()))) {
      return null;
    }
    return elements.stream()
        .<Class<?>>flatMap(element -> Stream.ofNullable(findTypeWithoutId(contentType, element)))
        .findAny()
        .orElse(null);
  }

  private static boolean hasDefaultBinding(Class<?> type) {
    return !ValueFields.isOpaque(type) && !HAS_CUSTOM_BINDING.get(type);
  }

  private static boolean hasBindingAnnotation(Annotated element) {
    return Stream.of(JsonTypeInfo.class, JsonSerialize.class, JsonDeserialize.class)
        .anyMatch(element::hasAnnotation);
  }
}
