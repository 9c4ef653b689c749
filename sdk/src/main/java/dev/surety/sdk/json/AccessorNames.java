package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import dev.surety.sdk.json.ValueFields.ValueField;
import java.util.List;
import java.util.Optional;

/**
 * Finds the getters that Jackson does not link to their fields, and refuses to write one whose name
 * it would truncate: {@code issued()} counts as the is-getter of "sued".
 */
final class AccessorNames extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  /** Returns the only property that writes {@code field}, if it has another name and no mutator. */
  static Optional<BeanPropertyDefinition> findUnlinkedProperty(
      BeanDescription bean, ValueField field) {
    List<BeanPropertyDefinition> written =
        bean.findProperties().stream().filter(BeanPropertyDefinition::couldSerialize).toList();
    if (written.stream().anyMatch(each -> each.getInternalName().equals(field.field().getName()))) {
      return Optional.empty();
    }
    return written.stream()
        .filter(each -> !each.couldDeserialize() && !each.isExplicitlyNamed())
        .filter(each -> ValueFields.isNameOf(each.getInternalName(), field.field()))
        .findFirst();
  }

  @Override
  public List<BeanPropertyWriter> orderProperties(
      SerializationConfig config, BeanDescription bean, List<BeanPropertyWriter> writers) {
    for (ValueField field : ValueFields.getFields(bean.getBeanClass())) {
      String name = field.field().getName();
      BeanPropertyDefinition property = findUnlinkedProperty(bean, field).orElse(null);
      if (property != null
          && name.equals("is" + property.getInternalName())
          && writers.stream().anyMatch(writer -> name.equals(getMemberName(writer)))) {
        throw new IllegalArgumentException(
            "%s.%s() would be written as \"%s\". Annotate it with @JsonProperty(\"%s\")"
                .formatted(bean.getBeanClass().getName(), name, property.getName(), name));
      }
    }
    return writers;
  }

  /** A virtual property can lack a member. */
  private static String getMemberName(BeanPropertyWriter writer) {
    return writer.getMember() == null ? "" : writer.getMember().getName();
  }
}
