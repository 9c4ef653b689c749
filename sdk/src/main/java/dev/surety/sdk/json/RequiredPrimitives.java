package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.ObjectIdReader;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.io.IOException;
import java.lang.reflect.Field;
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

  private final boolean isState;

  RequiredPrimitives(boolean isState) {
    this.isState = isState;
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    Class<?> valueClass =
        builder.getBuildMethod() == null
            ? bean.getBeanClass()
            : builder.getBuildMethod().getRawReturnType();
    for (BeanPropertyDefinition definition : bean.findProperties()) {
      SettableBeanProperty property = builder.findProperty(definition.getFullName());
      if (property != null
          && property.getType().isPrimitive()
          && isRequired(bean, definition)
          && !TypeIds.isTypeId(bean.getClassInfo(), definition.getName())
          && isStored(valueClass, definition)) {
        if (definition.couldSerialize()) {
          definition.getAccessor().fixAccess(false);
        }
        ObjectIdReader ids = builder.getObjectIdReader();
        if (ids == null || !ids.propertyName.hasSimpleName(definition.getName())) {
          builder.addOrReplaceProperty(new TrackedProperty(property, definition), true);
        } else {
          // Jackson reads an object id with this reader, and not through its property.
          var tracker = new TrackingDeserializer(ids.getDeserializer(), definition, true);
          builder.setObjectIdReader(
              ObjectIdReader.construct(
                  ids.getIdType(),
                  ids.propertyName,
                  ids.generator,
                  tracker,
                  ids.idProperty,
                  ids.resolver));
        }
      }
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
    if (bean.getType().isPrimitive()) {
      return new OptionalParameter(deserializer, bean.getBeanClass());
    }
    return listRequired(deserializer).isEmpty()
        ? deserializer
        : new CheckingDeserializer(deserializer);
  }

  private static List<BeanPropertyDefinition> listRequired(JsonDeserializer<?> deserializer) {
    List<BeanPropertyDefinition> required = new ArrayList<>();
    if (ExactDeserializers.unwrapDeserializer(deserializer)
        instanceof BeanDeserializerBase beanDeserializer) {
      beanDeserializer
          .properties()
          .forEachRemaining(
              property -> {
                if (property instanceof TrackedProperty tracked) {
                  required.add(tracked.definition);
                }
              });
      ObjectIdReader ids = beanDeserializer.getObjectIdReader();
      if (ids != null && (Object) ids.getDeserializer() instanceof TrackingDeserializer tracker) {
        required.add(tracker.definition);
      }
    }
    return required;
  }

  /** Returns whether an annotation of {@code field} or of its class lets JSON omit a zero. */
  static boolean isOptional(Field field) {
    JsonInclude inclusion =
        field.isAnnotationPresent(JsonInclude.class)
            ? field.getAnnotation(JsonInclude.class)
            : field.getDeclaringClass().getAnnotation(JsonInclude.class);
    return inclusion != null && inclusion.value() == JsonInclude.Include.NON_DEFAULT;
  }

  /** Jackson also takes a method such as {@code settle(long)} for a property's setter. */
  private boolean isStored(Class<?> valueClass, BeanPropertyDefinition property) {
    if (isState) {
      return WrittenProperties.hasProperty(valueClass, property.getName());
    }
    return property.couldSerialize()
        || !property.hasSetter()
        || property.isExplicitlyIncluded()
        || !property.getSetter().getName().matches("set\\p{Ll}.*")
        || ValueFields.getFields(valueClass).stream()
            .anyMatch(field -> ValueFields.isNameOf(property.getInternalName(), field.field()));
  }

  private boolean isRequired(BeanDescription bean, BeanPropertyDefinition property) {
    if (property.hasConstructorParameter()) {
      return false;
    }
    JsonInclude.Value inclusion = bean.findPropertyInclusion(JsonInclude.Value.empty());
    // For reading, Jackson merges a property's annotations into its setter or field.
    JsonInclude.Value merged =
        JsonInclude.Value.from(property.getPrimaryMember().getAnnotation(JsonInclude.class));
    if (!property.couldSerialize() || mayOmitZero(merged)) {
      inclusion = inclusion.withOverrides(merged);
    }
    if (property.couldSerialize()) {
      inclusion = inclusion.withOverrides(property.findInclusion());
    }
    return !mayOmitZero(inclusion);
  }

  private boolean mayOmitZero(JsonInclude.Value inclusion) {
    return inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT
        || (isState && inclusion.getValueInclusion() == JsonInclude.Include.CUSTOM);
  }

  /**
   * Returns whether {@code bean} has a value for an omitted property that its class has chosen. The
   * property may be a builder's or have no getter, and is then found by the name of its field.
   */
  private static boolean hasDefault(BeanPropertyDefinition property, Object bean) {
    AnnotatedMember accessor = property.getAccessor();
    if (accessor != null && accessor.getDeclaringClass().isInstance(bean)) {
      return !ValueFields.isZero(accessor.getValue(bean));
    }
    for (ValueField field : ValueFields.getFields(bean.getClass())) {
      if (ValueFields.isNameOf(property.getInternalName(), field.field())) {
        return isOptional(field.field()) || !ValueFields.isZero(field.readValue(bean));
      }
    }
    return false;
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
      return super.withValueDeserializer(new TrackingDeserializer(deserializer, definition, false));
    }
  }

  /** Sees a value also if Jackson buffers it until the object's constructor has run. */
  private static final class TrackingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient BeanPropertyDefinition definition;

    /** The deserializer of an object id also reads the references to other objects. */
    private final boolean readsReferences;

    TrackingDeserializer(
        JsonDeserializer<?> delegate, BeanPropertyDefinition definition, boolean readsReferences) {
      super(delegate);
      this.readsReferences = readsReferences;
      this.definition = definition;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new TrackingDeserializer(delegate, definition, readsReferences);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (context.getAttribute(Missing.class) instanceof Missing missing
          && (!readsReferences || definition.getName().equals(parser.currentName()))) {
        missing.properties().remove(definition);
      }
      return _delegatee.deserialize(parser, context);
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient List<BeanPropertyDefinition> required;

    /** An annotation of the enclosing property can remove properties from {@code delegate}. */
    CheckingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
      required = listRequired(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!readsProperties(parser)) {
        return _delegatee.deserialize(parser, context);
      }
      if (UncheckableShapes.isInnerClass(handledType()) && !required.isEmpty()) {
        // Jackson passes the enclosing instance only to a deserializer that is not wrapped.
        throw createError(
            parser, required.getFirst(), "it " + UncheckableShapes.INNER_CLASS_REMEDY);
      }
      Object outer = context.getAttribute(Missing.class);
      var missing = new Missing(new ArrayList<>(required));
      context.setAttribute(Missing.class, missing);
      Object bean = _delegatee.deserialize(parser, context);
      context.setAttribute(Missing.class, outer);
      for (BeanPropertyDefinition property : missing.properties()) {
        if (!hasDefault(property, bean)) {
          throw createError(
              parser,
              property,
              "the primitive is missing. If it is optional, use a boxed type or @JsonInclude(NON_DEFAULT)");
        }
      }
      return bean;
    }

    private JsonMappingException createError(
        JsonParser parser, BeanPropertyDefinition property, String message) {
      return JsonMappingException.wrapWithPath(
          JsonMappingException.from(parser, message), handledType(), property.getName());
    }

    /**
     * A scalar is an object id or a creator's argument, and a delegate's value sets no property.
     */
    private boolean readsProperties(JsonParser parser) {
      JsonToken token = parser.currentToken();
      return (token == null || !token.isScalarValue())
          && ExactDeserializers.unwrapDeserializer(_delegatee) instanceof BeanDeserializerBase bean
          && !bean.getValueInstantiator().canCreateUsingDelegate()
          && !(token == JsonToken.START_ARRAY
              && bean.getValueInstantiator().canCreateUsingArrayDelegate());
    }
  }
}
