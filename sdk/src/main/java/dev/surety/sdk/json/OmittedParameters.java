package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Supplies 0 or false for an ignored primitive component, which its record does not write. */
final class OmittedParameters extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    ValueInstantiator instantiator = builder.getValueInstantiator();
    if (instantiator == null || !instantiator.canCreateFromObjectWith()) {
      return builder;
    }
    Set<Integer> ignoredIndexes = new HashSet<>();
    for (SettableBeanProperty parameter : instantiator.getFromObjectArguments(config)) {
      if (parameter != null
          && !parameter.isRequired()
          && isIgnoredPrimitive(bean.getBeanClass(), parameter)) {
        ignoredIndexes.add(parameter.getCreatorIndex());
      }
    }
    if (!ignoredIndexes.isEmpty()) {
      builder.setValueInstantiator(new CompletingInstantiator(instantiator, ignoredIndexes));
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

  private static final class CompletingInstantiator extends ValueInstantiator.Delegating {
    private static final long serialVersionUID = 1;

    private final transient Set<Integer> ignoredIndexes;

    CompletingInstantiator(ValueInstantiator delegate, Set<Integer> ignoredIndexes) {
      super(delegate);
      this.ignoredIndexes = ignoredIndexes;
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
        if (ignoredIndexes.contains(parameter.getCreatorIndex())
            && !buffer.hasParameter(parameter)) {
          Object zero = ClassUtil.defaultValue(parameter.getType().getRawClass());
          var unused = buffer.assignParameter(parameter, zero);
        }
      }
      return super.createFromObjectWith(context, parameters, buffer);
    }
  }
}
