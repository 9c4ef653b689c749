package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a missing primitive parameter of a constructor as 0 or false, if its JSON omits that. */
final class OptionalParameter extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final Class<?> type;

  OptionalParameter(JsonDeserializer<?> delegate, Class<?> type) {
    super(delegate);
    this.type = type;
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new OptionalParameter(delegate, type);
  }

  @Override
  public JsonDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) throws JsonMappingException {
    JsonDeserializer<?> delegate =
        context.handleSecondaryContextualization(_delegatee, property, context.constructType(type));
    return property != null && isOptional(property) ? newDelegatingInstance(delegate) : delegate;
  }

  @Override
  public Object getAbsentValue(DeserializationContext context) {
    return ClassUtil.defaultValue(type);
  }

  /** Jackson also describes a boxed type as its primitive, so the property's own type decides. */
  private static boolean isOptional(BeanProperty property) {
    if (!(property.getMember() instanceof AnnotatedParameter parameter)
        || !property.getType().isPrimitive()) {
      return false;
    }
    JsonInclude inclusion = property.getContextAnnotation(JsonInclude.class);
    // Such a class omits the values that this constructor sets, which need not be 0.
    if (isNonDefault(inclusion)
        && Stream.of(parameter.getDeclaringClass().getDeclaredConstructors())
            .anyMatch(constructor -> constructor.getParameterCount() == 0)) {
      return false;
    }
    JsonInclude ownInclusion = property.getAnnotation(JsonInclude.class);
    return isNonDefault(ownInclusion != null ? ownInclusion : inclusion);
  }

  private static boolean isNonDefault(@Nullable JsonInclude inclusion) {
    return inclusion != null && inclusion.value() == JsonInclude.Include.NON_DEFAULT;
  }
}
