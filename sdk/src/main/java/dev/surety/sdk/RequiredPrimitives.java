package dev.surety.sdk;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses an object that omits a primitive field or setter of its class, which would silently be 0
 * or false. Jackson itself does that only for the parameters of a constructor.
 */
final class RequiredPrimitives extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The required properties that the object being read has not set yet. */
  private record Missing(List<BeanPropertyDefinition> properties) {}

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition definition : bean.findProperties()) {
      SettableBeanProperty property = builder.findProperty(definition.getFullName());
      if (property != null && property.getType().isPrimitive() && isRequired(bean, definition)) {
        definition.getAccessor().fixAccess(false);
        builder.addOrReplaceProperty(new TrackedProperty(property, definition), true);
      }
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
    List<BeanPropertyDefinition> required = new ArrayList<>();
    if (deserializer instanceof BeanDeserializer beanDeserializer) {
      beanDeserializer
          .properties()
          .forEachRemaining(
              property -> {
                if (property instanceof TrackedProperty tracked) {
                  required.add(tracked.definition);
                }
              });
    }
    return required.isEmpty() ? deserializer : new CheckingDeserializer(deserializer, required);
  }

  private static boolean isRequired(BeanDescription bean, BeanPropertyDefinition property) {
    JsonInclude.Value inclusion =
        bean.findPropertyInclusion(JsonInclude.Value.empty())
            .withOverrides(property.findInclusion());
    return !property.hasConstructorParameter()
        && property.getAccessor() != null
        && inclusion.getValueInclusion() != JsonInclude.Include.NON_DEFAULT;
  }

  private static boolean isZero(AnnotatedMember accessor, Object bean) {
    Object value = accessor.getValue(bean);
    return value instanceof Number number
        ? number.doubleValue() == 0
        : value instanceof Boolean flag
            ? !flag
            : value instanceof Character character && character == 0;
  }

  private static final class TrackedProperty extends SettableBeanProperty.Delegating {
    private static final long serialVersionUID = 1;

    private final transient BeanPropertyDefinition definition;

    TrackedProperty(SettableBeanProperty delegate, BeanPropertyDefinition definition) {
      super(delegate);
      this.definition = definition;
    }

    @Override
    protected SettableBeanProperty withDelegate(SettableBeanProperty newDelegate) {
      return new TrackedProperty(newDelegate, definition);
    }

    @Override
    public SettableBeanProperty withValueDeserializer(JsonDeserializer<?> deserializer) {
      return super.withValueDeserializer(new TrackingDeserializer(deserializer, definition));
    }
  }

  /** Sees a value also if Jackson buffers it until the object's constructor has run. */
  private static final class TrackingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient BeanPropertyDefinition definition;

    TrackingDeserializer(JsonDeserializer<?> delegate, BeanPropertyDefinition definition) {
      super(delegate);
      this.definition = definition;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new TrackingDeserializer(delegate, definition);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (context.getAttribute(Missing.class) instanceof Missing missing) {
        missing.properties().remove(definition);
      }
      return _delegatee.deserialize(parser, context);
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient List<BeanPropertyDefinition> required;

    CheckingDeserializer(JsonDeserializer<?> delegate, List<BeanPropertyDefinition> required) {
      super(delegate);
      this.required = required;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, required);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object outer = context.getAttribute(Missing.class);
      var missing = new Missing(new ArrayList<>(required));
      context.setAttribute(Missing.class, missing);
      Object bean = _delegatee.deserialize(parser, context);
      context.setAttribute(Missing.class, outer);
      for (BeanPropertyDefinition property : missing.properties()) {
        // Any other value is a default that the class has chosen.
        if (isZero(property.getAccessor(), bean)) {
          var error =
              JsonMappingException.from(
                  parser,
                  "the primitive is missing. If it is optional, use a boxed type or @JsonInclude(NON_DEFAULT)");
          throw JsonMappingException.wrapWithPath(error, handledType(), property.getName());
        }
      }
      return bean;
    }
  }
}
