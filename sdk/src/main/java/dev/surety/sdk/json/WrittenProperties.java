package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The properties that a class's serializer writes. A class with its own format has none. */
final class WrittenProperties {
  /** {@code isOnlyWritten} holds for a type id, and for a name that the class ignores in input. */
  record Property(
      PropertyWriter writer, String internalName, AnnotatedMember accessor, boolean isOnlyWritten) {
    /** Returns whether this property has the same JSON in both objects. */
    boolean hasSameJson(Object owner, Object ownerCopy) {
      return DataCodec.haveSameJson(new Member(writer, owner), new Member(writer, ownerCopy));
    }

    /** Returns whether this property's annotations drop {@code nested} from its values. */
    boolean ignoresProperty(Property nested) {
      String name = nested.writer.getName();
      JsonIgnoreProperties ignored = accessor.getAnnotation(JsonIgnoreProperties.class);
      JsonIncludeProperties included = accessor.getAnnotation(JsonIncludeProperties.class);
      return TypeIds.isTypeId(accessor, name)
          || (ignored != null && List.of(ignored.value()).contains(name))
          || (included != null && !List.of(included.value()).contains(name));
    }
  }

  /** It is written as an object with one property of {@code owner}. */
  @JsonSerialize(using = MemberSerializer.class)
  private record Member(PropertyWriter writer, Object owner) {}

  private static final class MemberSerializer extends JsonSerializer<Member> {
    @Override
    public void serialize(Member member, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeStartObject(member.owner());
      try {
        member.writer().serializeAsField(member.owner(), json, provider);
      } catch (Exception e) {
        throw JsonMappingException.wrapWithPath(e, member.owner(), member.writer().getName());
      }
      json.writeEndObject();
    }
  }

  private static final ClassValue<List<Property>> PROPERTIES =
      new ClassValue<>() {
        @Override
        protected List<Property> computeValue(Class<?> type) {
          List<Property> properties = new ArrayList<>();
          Map<String, PropertyWriter> writers = findWriters(DataCodec.getMapper(), type);
          BeanDescription bean = DataCodec.describeWrittenClass(type);
          Set<String> ignoredNames =
              JsonIgnoreProperties.Value.from(
                      bean.getClassAnnotations().get(JsonIgnoreProperties.class))
                  .findIgnoredForDeserialization();
          for (BeanPropertyDefinition each : bean.findProperties()) {
            PropertyWriter writer = writers == null ? null : writers.get(each.getName());
            if (each.couldSerialize() && writer != null) {
              properties.add(
                  new Property(
                      writer,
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

  static boolean hasProperties(Class<?> type) {
    return !PROPERTIES.get(type).isEmpty();
  }

  /** It serves reading, so it uses the mapper that refuses no class of stored JSON. */
  static boolean hasProperty(Class<?> type, String name) {
    Map<String, PropertyWriter> writers = findWriters(DataCodec.getPayloadMapper(), type);
    return DataCodec.describeWrittenClass(type).findProperties().stream()
            .anyMatch(each -> each.couldSerialize() && each.getName().equals(name))
        && (writers == null || writers.containsKey(name));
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

  /** Returns null if the class has no valid serializer. It may still have one for state. */
  private static @Nullable Map<String, PropertyWriter> findWriters(
      ObjectMapper mapper, Class<?> type) {
    try {
      Map<String, PropertyWriter> writers = new HashMap<>();
      mapper
          .getSerializerProviderInstance()
          .findValueSerializer(type)
          .properties()
          .forEachRemaining(writer -> writers.put(writer.getName(), writer));
      return writers;
    } catch (JsonMappingException e) {
      return null;
    }
  }
}
