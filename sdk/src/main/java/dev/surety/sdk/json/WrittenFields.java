package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says which fields of a class reach its JSON. It serves values that are not read back. */
final class WrittenFields {
  private static final ClassValue<WrittenFields> INSTANCES =
      new ClassValue<>() {
        @Override
        protected WrittenFields computeValue(Class<?> type) {
          return new WrittenFields(type);
        }
      };

  private static final Map<Class<?>, Object> ZEROS =
      Stream.<Object>of(
              "",
              false,
              (char) 0,
              (byte) 0,
              (short) 0,
              0,
              0L,
              0f,
              0d,
              BigInteger.ZERO,
              BigDecimal.ZERO)
          .collect(Collectors.toUnmodifiableMap(Object::getClass, zero -> zero));

  private final boolean choosesFormat;
  private final Set<String> fieldNames = new HashSet<>();
  private final Set<ValueField> unlinkedFields = new HashSet<>();

  /** The accessors that have no field of their own name. */
  private final List<AnnotatedMember> otherAccessors = new ArrayList<>();

  /** The same accessors, by the names of their properties. */
  private final Map<String, AnnotatedMember> otherAccessorsByName = new HashMap<>();

  /** Those of the accessors whose properties are also read. */
  private final List<AnnotatedMember> settableAccessors = new ArrayList<>();

  private final Set<ValueField> fieldsOfSettableProperties = ConcurrentHashMap.newKeySet();

  private WrittenFields(Class<?> type) {
    BeanDescription bean = DataCodec.describeWrittenClass(type);
    choosesFormat =
        bean.findJsonValueAccessor() != null || JsonSerializable.class.isAssignableFrom(type);
    List<String> declaredNames =
        ValueFields.getFields(type).stream().map(field -> field.field().getName()).toList();
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (property.couldSerialize() && declaredNames.contains(property.getInternalName())) {
        fieldNames.add(property.getInternalName());
      } else if (property.couldSerialize()) {
        otherAccessors.add(property.getAccessor());
        if (property.couldDeserialize()) {
          settableAccessors.add(property.getAccessor());
        }
        otherAccessorsByName.put(
            property.getInternalName().toLowerCase(Locale.ROOT), property.getAccessor());
      }
    }
    for (ValueField field : ValueFields.getFields(type)) {
      if (AccessorNames.findUnlinkedProperty(bean, field).isPresent()) {
        unlinkedFields.add(field);
      }
    }
    if (bean.findAnyGetter() != null) {
      otherAccessors.add(bean.findAnyGetter());
    }
    otherAccessors.forEach(accessor -> accessor.fixAccess(false));
  }

  static WrittenFields forType(Class<?> type) {
    return INSTANCES.get(type);
  }

  /** Returns whether the class writes itself, so that its fields say nothing of its JSON. */
  boolean choosesFormat() {
    return choosesFormat;
  }

  /** Returns whether {@code field} is written only under a key that sets nothing. */
  boolean isUnlinked(ValueField field) {
    return unlinkedFields.contains(field);
  }

  /**
   * Returns whether {@code field} is a property, or an accessor returns its very object. A constant
   * or a scalar other than a time proves nothing, since another accessor can have the same one by
   * chance.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean isWritten(Object owner, ValueField field) {
    Object value = field.readValue(owner);
    return field.isExposed()
        || fieldNames.contains(field.field().getName())
        || hasGetterWithoutAffix(owner, field)
        || (value != null
            && !(value instanceof Enum)
            && (value instanceof Temporal || !ValueKinds.isLosslessScalar(value.getClass()))
            && otherAccessors.stream().anyMatch(accessor -> accessor.getValue(owner) == value));
  }

  /** Returns whether {@link #changesSettableProperty} can test a field with {@code value}. */
  static boolean isScalar(Object value) {
    return value instanceof Enum || ZEROS.containsKey(value.getClass());
  }

  /**
   * Returns whether a property of another name depends on {@code field}, which holds a scalar other
   * than zero. It changes the field of {@code copy} for the duration of the call.
   */
  boolean changesSettableProperty(Object copy, ValueField field) {
    if (fieldsOfSettableProperties.contains(field)) {
      return true;
    }
    Object value = field.readValue(copy);
    List<String> properties = readSettableProperties(copy);
    try {
      field.writeValue(copy, value == null ? null : ZEROS.get(value.getClass()));
      if (properties.equals(readSettableProperties(copy))) {
        return false;
      }
    } catch (IllegalArgumentException expected) {
      // A getter that rejects the changed value depends on it too.
    } finally {
      field.writeValue(copy, value);
    }
    fieldsOfSettableProperties.add(field);
    return true;
  }

  /** Returns their JSON, because a getter can return a new array, which equals no other. */
  private List<String> readSettableProperties(Object owner) {
    return settableAccessors.stream()
        .map(accessor -> formatProperty(accessor.getValue(owner)))
        .toList();
  }

  private static String formatProperty(@Nullable Object value) {
    try {
      return DataCodec.getPayloadMapper().writeValueAsString(value);
    } catch (JsonProcessingException needsItsOwnSerializer) {
      return String.valueOf(value);
    }
  }

  /** Returns whether a getter has the value of a field such as name_, _name or mName. */
  private boolean hasGetterWithoutAffix(Object owner, ValueField field) {
    String name = field.field().getName().replaceAll("^m(?=[_A-Z])|_", "");
    AnnotatedMember getter = otherAccessorsByName.get(name.toLowerCase(Locale.ROOT));
    return getter != null && Objects.equals(getter.getValue(owner), field.readValue(owner));
  }
}
