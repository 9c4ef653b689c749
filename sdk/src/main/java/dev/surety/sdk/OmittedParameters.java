package dev.surety.sdk;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.introspect.AnnotatedConstructor;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies a missing constructor parameter that its class's own JSON omits: the default that
 * NON_DEFAULT takes from a constructor without parameters, or 0 for an ignored primitive component.
 */
final class OmittedParameters extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    ValueInstantiator instantiator = builder.getValueInstantiator();
    if (instantiator == null || !instantiator.canCreateFromObjectWith()) {
      return builder;
    }
    Map<Integer, Callable<@Nullable Object>> suppliers = new HashMap<>();
    for (SettableBeanProperty parameter : instantiator.getFromObjectArguments(config)) {
      if (parameter == null || parameter.isRequired()) {
        continue;
      }
      Callable<@Nullable Object> supplier =
          isIgnoredPrimitive(bean.getBeanClass(), parameter)
              ? () -> ClassUtil.defaultValue(parameter.getType().getRawClass())
              : findDefaultSupplier(config, bean, parameter);
      if (supplier != null) {
        suppliers.put(parameter.getCreatorIndex(), supplier);
      }
    }
    if (!suppliers.isEmpty()) {
      builder.setValueInstantiator(new CompletingInstantiator(instantiator, suppliers));
    }
    return builder;
  }

  private static boolean isIgnoredPrimitive(Class<?> type, SettableBeanProperty parameter) {
    String name = parameter.getName();
    return type.isRecord()
        && parameter.getType().isPrimitive()
        && Stream.of(type.getDeclaredFields()).anyMatch(field -> ValueFields.isNameOf(name, field))
        && ValueFields.getFields(type).stream()
            .noneMatch(field -> ValueFields.isNameOf(name, field.field()))
        && !WrittenProperties.hasProperty(type, name);
  }

  /** Returns null unless Jackson's writer compares the parameter with a default instance. */
  private static @Nullable Callable<@Nullable Object> findDefaultSupplier(
      DeserializationConfig config, BeanDescription bean, SettableBeanProperty parameter) {
    JsonInclude.Value classInclusion = bean.findPropertyInclusion(JsonInclude.Value.empty());
    AnnotatedConstructor constructor = bean.findDefaultConstructor();
    if (constructor == null || !isNonDefault(classInclusion)) {
      return null;
    }
    Class<?> type = parameter.getType().getRawClass();
    JsonInclude.Value inclusion = config.getDefaultInclusion(type, type, classInclusion);
    for (BeanPropertyDefinition property :
        Json.describeWrittenClass(bean.getBeanClass()).findProperties()) {
      AnnotatedMember accessor = property.getAccessor();
      if (accessor != null
          && property.getName().equals(parameter.getName())
          && type.isAssignableFrom(accessor.getRawType())
          && isNonDefault(inclusion.withOverrides(property.findInclusion()))) {
        constructor.fixAccess(false);
        accessor.fixAccess(false);
        return keepIfConstant(() -> accessor.getValue(constructor.call()));
      }
    }
    return null;
  }

  /**
   * A value that changes between calls, such as a random id, is no default. Each call returns its
   * own instance, because a default can be mutable.
   */
  private static @Nullable Callable<@Nullable Object> keepIfConstant(
      Callable<@Nullable Object> supplier) {
    Object firstValue;
    try {
      firstValue = supplier.call();
    } catch (Exception constructorFailure) {
      return null;
    }
    return () -> {
      Object value = supplier.call();
      return Objects.deepEquals(value, firstValue) ? value : null;
    };
  }

  private static boolean isNonDefault(JsonInclude.Value inclusion) {
    return inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT;
  }

  private static final class CompletingInstantiator extends ValueInstantiator.Delegating {
    private static final long serialVersionUID = 1;

    private final transient Map<Integer, Callable<@Nullable Object>> suppliersByIndex;

    CompletingInstantiator(
        ValueInstantiator delegate, Map<Integer, Callable<@Nullable Object>> suppliersByIndex) {
      super(delegate);
      this.suppliersByIndex = suppliersByIndex;
    }

    // The base class does not forward the next three methods.
    @Override
    public Object createUsingDefaultOrWithoutArguments(DeserializationContext context)
        throws IOException {
      return delegate().createUsingDefaultOrWithoutArguments(context);
    }

    @Override
    public boolean canCreateFromBigInteger() {
      return delegate().canCreateFromBigInteger();
    }

    @Override
    public boolean canCreateFromBigDecimal() {
      return delegate().canCreateFromBigDecimal();
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context,
        SettableBeanProperty[] parameters,
        PropertyValueBuffer buffer)
        throws IOException {
      for (SettableBeanProperty parameter : parameters) {
        var supplier = suppliersByIndex.get(parameter.getCreatorIndex());
        if (supplier != null && !buffer.hasParameter(parameter)) {
          Object value;
          try {
            value = supplier.call();
          } catch (Exception e) {
            throw context.instantiationException(getValueClass(), e);
          }
          if (value != null) {
            var unused = buffer.assignParameter(parameter, value);
          }
        }
      }
      return super.createFromObjectWith(context, parameters, buffer);
    }
  }
}
