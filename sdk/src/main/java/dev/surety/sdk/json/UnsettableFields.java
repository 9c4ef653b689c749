package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses data for a field that Jackson cannot set. Its key would count as unknown, and the field
 * would silently keep its initial value.
 */
final class UnsettableFields extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
    if (!(ExactDeserializers.unwrapDeserializer(deserializer) instanceof BeanDeserializer binding)
        || bean.isRecordType()
        || binding.getValueInstantiator().canCreateUsingDelegate()) {
      return deserializer;
    }
    List<ValueField> fields = new ArrayList<>(ValueFields.getFields(bean.getBeanClass()));
    Set<String> boundKeys = new HashSet<>();
    Set<String> ownKeys = new HashSet<>();
    boolean hasAnySetter = bean.findAnySetterAccessor() != null;
    boolean hasOtherMutator = hasAnySetter;
    boolean canCompute = false;
    for (BeanPropertyDefinition property : bean.findProperties()) {
      ownKeys.add(property.getName());
      if (binding.findProperty(property.getName()) != null) {
        boundKeys.add(property.getName());
        canCompute |= property.hasConstructorParameter() || property.hasSetter();
        hasOtherMutator |=
            !fields.removeIf(field -> field.field().getName().equals(property.getInternalName()));
      }
    }
    fields.removeIf(ValueField::isReadOnly);
    if (hasAnySetter) {
      fields.removeIf(UnsettableFields::canCollectKeys);
    }
    return fields.isEmpty()
        ? deserializer
        : new CheckingDeserializer(
            deserializer,
            new Check(fields, boundKeys, ownKeys, hasOtherMutator || canCompute, hasAnySetter));
  }

  private static boolean canCollectKeys(ValueField field) {
    Class<?> type = field.field().getType();
    return Map.class.isAssignableFrom(type) || JsonNode.class.isAssignableFrom(type);
  }

  /**
   * @param boundKeys the keys that set a property
   * @param ownKeys the keys of all properties, also those that are only written
   * @param hasOtherMutator whether a setter or constructor may set or compute the fields
   */
  private record Check(
      List<ValueField> fields,
      Set<String> boundKeys,
      Set<String> ownKeys,
      boolean hasOtherMutator,
      boolean hasAnySetter) {
    boolean isLost(ValueField field, Object bean, JsonNode input) {
      Object value = field.readValue(bean);
      if (hasAnySetter && value instanceof Collection<?> elements && !elements.isEmpty()) {
        return false; // The any-setter has collected the key.
      }
      boolean isStated = false;
      // The class's own JSON omits the field while it is 0, and must be read back.
      boolean isOwnJson = !boundKeys.isEmpty();
      for (var member : input.properties()) {
        isOwnJson &= ownKeys.contains(member.getKey());
        if (!boundKeys.contains(member.getKey())
            && ValueFields.isNameOf(member.getKey(), field.field())) {
          isStated = true;
          if (!member.getValue().isNull() && !DataCodec.isWrittenAs(value, member.getValue())) {
            return true;
          }
        }
      }
      return !isStated
          && !isOwnJson
          && !hasOtherMutator
          && isRequired(field)
          && ValueFields.isZero(value);
    }

    /** A private field without a getter may be the class's own bookkeeping. */
    private static boolean isRequired(ValueField valueField) {
      Field field = valueField.field();
      return field.getType().isPrimitive()
          && (valueField.hasAccessor() || !Modifier.isPrivate(field.getModifiers()))
          && !RequiredPrimitives.isOptional(field);
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Check check;

    CheckingDeserializer(JsonDeserializer<?> delegate, Check check) {
      super(delegate);
      this.check = check;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, check);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      TokenBuffer tokens = context.bufferForInputBuffering(parser).deserialize(parser, context);
      JsonNode input = context.readTree(tokens.asParserOnFirstToken());
      Object bean = _delegatee.deserialize(tokens.asParserOnFirstToken(), context);
      for (ValueField field : check.fields()) {
        if (input.isObject()
            && handledType().isInstance(bean)
            && check.isLost(field, bean, input)) {
          var error =
              JsonMappingException.from(
                  parser,
                  "it is not a JSON property. Annotate it with @JsonProperty to read it, or with @JsonIgnore");
          throw JsonMappingException.wrapWithPath(error, handledType(), field.field().getName());
        }
      }
      return bean;
    }
  }
}
