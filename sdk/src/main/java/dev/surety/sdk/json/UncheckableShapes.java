package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.ObjectIdInfo;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.lang.reflect.Modifier;
import java.util.List;

/** Refuses to write a class in which {@link RequiredPrimitives} cannot track each primitive. */
final class UncheckableShapes extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  static final String INNER_CLASS_REMEDY =
      "is a primitive of an inner class. Make the class static, or use a boxed type";

  static boolean isInnerClass(Class<?> type) {
    return type.isMemberClass() && !Modifier.isStatic(type.getModifiers());
  }

  @Override
  public List<BeanPropertyWriter> orderProperties(
      SerializationConfig config, BeanDescription bean, List<BeanPropertyWriter> writers) {
    ObjectIdInfo objectId = bean.getObjectIdInfo();
    for (BeanPropertyWriter writer : writers) {
      if (writer.getType().isPrimitive() && isInnerClass(bean.getBeanClass())) {
        throw createRefusal(bean, writer.getName(), INNER_CLASS_REMEDY);
      }
      if (writer.getType().isPrimitive()
          && objectId != null
          && objectId.getGeneratorType() == ObjectIdGenerators.PropertyGenerator.class
          && objectId.getPropertyName().hasSimpleName(writer.getName())) {
        throw createRefusal(
            bean, writer.getName(), "is a primitive id of @JsonIdentityInfo. Use a boxed type");
      }
      JsonIgnoreProperties ignored = writer.getAnnotation(JsonIgnoreProperties.class);
      if (ignored != null && ignored.allowSetters()) {
        JavaType type = ValueFields.getElementType(writer.getType());
        for (BeanPropertyDefinition nested : config.introspect(type).findProperties()) {
          if (nested.getRawPrimaryType().isPrimitive()
              && List.of(ignored.value()).contains(nested.getName())) {
            throw createRefusal(
                bean,
                writer.getName() + '.' + nested.getName(),
                "is a primitive under allowSetters. Use a boxed type, or remove allowSetters");
          }
        }
      }
    }
    return writers;
  }

  private static IllegalArgumentException createRefusal(
      BeanDescription bean, String path, String cause) {
    return new IllegalArgumentException(
        "property \"%s\" of %s %s".formatted(path, bean.getBeanClass().getName(), cause));
  }
}
