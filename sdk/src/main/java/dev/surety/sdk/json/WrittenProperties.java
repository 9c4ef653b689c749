package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The properties that a class's serializer writes. A class with its own format has none. */
final class WrittenProperties {
  /** {@code isOnlyWritten} holds for a type id, and for a name that the class ignores in input. */
  record Property(
      String name, String internalName, AnnotatedMember accessor, boolean isOnlyWritten) {
    /** Returns whether the accessor has content in {@code owner} that it lacks in the copy. */
    boolean isLost(Object owner, Object ownerCopy) {
      Object value = accessor.getValue(owner);
      if (isOnlyWritten || value == null || DataCodec.isWrittenEmpty(value)) {
        return false;
      }
      try {
        // A getter can compute its field lazily, or supply a default.
        Object copy = accessor.getValue(ownerCopy);
        return ValueComparison.isLosslessScalar(value.getClass())
            ? !value.equals(copy)
            : DataCodec.isWrittenEmpty(copy);
      } catch (IllegalArgumentException getterFailure) {
        return true;
      }
    }

    /** Returns whether a map with entries can be missing under this property's name. */
    boolean mayOmitMap() {
      JsonInclude inclusion = accessor.getAnnotation(JsonInclude.class);
      return accessor.hasAnnotation(JsonAnyGetter.class)
          || (inclusion != null && inclusion.content() != JsonInclude.Include.ALWAYS);
    }

    /** Returns whether this property's annotations drop {@code nested} from its values. */
    boolean ignoresProperty(Property nested) {
      JsonIgnoreProperties ignored = accessor.getAnnotation(JsonIgnoreProperties.class);
      JsonIncludeProperties included = accessor.getAnnotation(JsonIncludeProperties.class);
      return TypeIds.isTypeId(accessor, nested.name)
          || (ignored != null && List.of(ignored.value()).contains(nested.name))
          || (included != null && !List.of(included.value()).contains(nested.name));
    }
  }

  private static final ClassValue<List<Property>> PROPERTIES =
      new ClassValue<>() {
        @Override
        protected List<Property> computeValue(Class<?> type) {
          List<Property> properties = new ArrayList<>();
          Set<String> names = findWrittenNames(type);
          BeanDescription bean = DataCodec.describeWrittenClass(type);
          Set<String> ignoredNames =
              JsonIgnoreProperties.Value.from(
                      bean.getClassAnnotations().get(JsonIgnoreProperties.class))
                  .findIgnoredForDeserialization();
          for (BeanPropertyDefinition each : bean.findProperties()) {
            if (each.couldSerialize() && (names == null || names.contains(each.getName()))) {
              each.getAccessor().fixAccess(false);
              properties.add(
                  new Property(
                      each.getName(),
                      each.getInternalName(),
                      each.getAccessor(),
                      TypeIds.isTypeId(bean.getClassInfo(), each.getName())
                          || ignoredNames.contains(each.getName())));
            }
          }
          return List.copyOf(properties);
        }
      };

  private WrittenProperties() {}

  static boolean hasProperty(Class<?> type, String name) {
    return PROPERTIES.get(type).stream().anyMatch(property -> property.name.equals(name));
  }

  /** If {@code field} has another name than its getter, any property of {@code type} counts. */
  static boolean ignoresProperty(Class<?> type, ValueField field, Property nested) {
    Property enclosing = findProperty(type, field);
    return enclosing != null
        ? enclosing.ignoresProperty(nested)
        : PROPERTIES.get(type).stream().anyMatch(property -> property.ignoresProperty(nested));
  }

  static @Nullable Property findProperty(Class<?> type, ValueField field) {
    List<Property> properties = PROPERTIES.get(type);
    return properties.stream()
        .filter(property -> property.internalName.equals(field.field().getName()))
        .findFirst()
        .or(
            () ->
                properties.stream()
                    .filter(property -> ValueFields.isNameOf(property.internalName, field.field()))
                    .findFirst())
        .orElse(null);
  }

  /**
   * Returns null if the class has no valid serializer for data. It may still have one for state.
   */
  private static @Nullable Set<String> findWrittenNames(Class<?> type) {
    try {
      Set<String> names = new HashSet<>();
      DataCodec.getMapper()
          .getSerializerProviderInstance()
          .findValueSerializer(type)
          .properties()
          .forEachRemaining(writer -> names.add(writer.getName()));
      return names;
    } catch (JsonMappingException e) {
      return null;
    }
  }
}
