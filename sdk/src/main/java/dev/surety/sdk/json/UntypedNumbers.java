package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.jsontype.impl.AsExistingPropertyTypeSerializer;
import com.fasterxml.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.NumberSerializers;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the class of a Long or Double that state declares as Object or Number, which Jackson would
 * read as an Integer or BigDecimal. They are written with a lower-case exponent, {@code 5e0} and
 * {@code 1.5e0}: the same JSON numbers, in a spelling that no Java number has otherwise.
 */
final class UntypedNumbers {
  private static final String ZERO_EXPONENT = "e0";

  private UntypedNumbers() {}

  static SimpleModule createModule() {
    return new SimpleModule("untyped-numbers")
        .addSerializer(Long.class, new LongSerializer())
        .addSerializer(Double.class, new DoubleSerializer())
        .addDeserializer(Number.class, new NumberDeserializer());
  }

  /** Makes Jackson call {@code serializeWithType} where the declared type is Object or Number. */
  static StdTypeResolverBuilder createTyping() {
    return new StdTypeResolverBuilder() {
      @Override
      public StdTypeResolverBuilder withDefaultImpl(Class<?> defaultImpl) {
        return this;
      }

      @Override
      public @Nullable TypeSerializer buildTypeSerializer(
          SerializationConfig config, JavaType type, Collection<NamedType> subtypes) {
        return type.isJavaLangObject() || type.hasRawClass(Number.class) ? new NoTypeId() : null;
      }

      @Override
      public @Nullable TypeDeserializer buildTypeDeserializer(
          DeserializationConfig config, JavaType type, Collection<NamedType> subtypes) {
        return null;
      }
    };
  }

  /** Writes no type id, so that stored state never names a class to instantiate. */
  private static final class NoTypeId extends AsExistingPropertyTypeSerializer {
    NoTypeId() {
      super(null, null, null);
    }

    @Override
    public NoTypeId forProperty(BeanProperty property) {
      return this;
    }

    @Override
    protected void _generateTypeId(WritableTypeId typeId) {}
  }

  private static final class LongSerializer extends NumberSerializers.LongSerializer {
    private static final long serialVersionUID = 1;

    LongSerializer() {
      super(Long.class);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator json, SerializerProvider provider, TypeSerializer typing)
        throws IOException {
      long number = (Long) value;
      if (typing instanceof NoTypeId && number == (int) number) {
        json.writeNumber(number + ZERO_EXPONENT);
      } else {
        super.serializeWithType(value, json, provider, typing);
      }
    }
  }

  private static final class DoubleSerializer extends NumberSerializers.DoubleSerializer {
    private static final long serialVersionUID = 1;

    DoubleSerializer() {
      super(Double.class);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator json, SerializerProvider provider, TypeSerializer typing)
        throws IOException {
      if (typing instanceof NoTypeId && Double.isFinite((Double) value)) {
        String text = value.toString();
        json.writeNumber(text.contains("E") ? text.replace('E', 'e') : text + ZERO_EXPONENT);
      } else {
        super.serializeWithType(value, json, provider, typing);
      }
    }
  }

  /** Jackson also uses the deserializer of Number for a number that is declared as Object. */
  private static final class NumberDeserializer extends StdScalarDeserializer<Number> {
    private static final long serialVersionUID = 1;

    NumberDeserializer() {
      super(Number.class);
    }

    @Override
    public Number deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      String text = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? parser.getText() : "";
      if (text.contains("e") && text.contains(".")) {
        return Double.valueOf(text);
      }
      if (text.endsWith(ZERO_EXPONENT)) {
        return Long.valueOf(text.substring(0, text.length() - ZERO_EXPONENT.length()));
      }
      return (Number) NumberDeserializers.NumberDeserializer.instance.deserialize(parser, context);
    }

    @Override
    public Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer typing)
        throws IOException {
      return NumberDeserializers.NumberDeserializer.instance.deserializeWithType(
          parser, context, typing);
    }
  }
}
