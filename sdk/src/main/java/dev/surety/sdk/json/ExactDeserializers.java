package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.EnumDeserializer;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.type.ReferenceType;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes Jackson refuse each scalar, array element and map key that {@link Coercions} finds lossy.
 */
final class ExactDeserializers extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
    if (unwrapDeserializer(deserializer) instanceof BeanDeserializerBase) {
      return AliasDeserializer.wrapDeserializer(bean, deserializer);
    }
    return Coercions.canBeLossy(bean.getBeanClass())
        ? new ScalarDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public JsonDeserializer<?> modifyReferenceDeserializer(
      DeserializationConfig config,
      ReferenceType type,
      BeanDescription bean,
      JsonDeserializer<?> deserializer) {
    return modifyDeserializer(config, bean, deserializer);
  }

  @Override
  public JsonDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription bean,
      JsonDeserializer<?> deserializer) {
    return deserializer instanceof EnumDeserializer
        ? new ScalarDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription bean,
      JsonDeserializer<?> deserializer) {
    return type.getContentType().isPrimitive()
        ? new PrimitiveArrayDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription bean,
      JsonDeserializer<?> deserializer) {
    return isConvertedKey(type.getKeyType())
        ? new KeyTrackingDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    if (!isConvertedKey(type)) {
      return deserializer;
    }
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) throws IOException {
        Object key = deserializer.deserializeKey(text, context);
        if (key == null || !Coercions.isExact(text, key)) {
          throw context.weirdKeyException(
              type.getRawClass(), text, "the type cannot hold it exactly");
        }
        if (!addKey(context, text, key)) {
          throw context.weirdKeyException(
              type.getRawClass(), text, "an earlier key has the same value");
        }
        return key;
      }
    };
  }

  /** Returns Jackson's own deserializer, which the binding's checks may have wrapped. */
  static JsonDeserializer<?> unwrapDeserializer(JsonDeserializer<?> deserializer) {
    return deserializer instanceof DelegatingDeserializer
        ? unwrapDeserializer(deserializer.getDelegatee())
        : deserializer;
  }

  private static boolean isConvertedKey(JavaType type) {
    return !type.isTypeOrSuperTypeOf(String.class) && ValueFields.isOpaque(type.getRawClass());
  }

  /** Returns false if the current map had {@code key} before, in a spelling other than text. */
  private static boolean addKey(DeserializationContext context, String text, Object key) {
    if (!(context.getAttribute(KeySpellings.class) instanceof KeySpellings spellings)) {
      return true;
    }
    String previous = spellings.textsByKey().put(key, text);
    return previous == null || previous.equals(text);
  }

  private record KeySpellings(Map<Object, String> textsByKey) {}

  /** Gives each map its own spellings. A parser cannot hold them, since input may be buffered. */
  private static final class KeyTrackingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    KeyTrackingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new KeyTrackingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return deserialize(parser, context, null);
    }

    @Override
    public Object deserialize(
        JsonParser parser, DeserializationContext context, @Nullable Object map)
        throws IOException {
      Object outer = context.getAttribute(KeySpellings.class);
      context.setAttribute(KeySpellings.class, new KeySpellings(new HashMap<>()));
      Object result =
          map == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, map);
      context.setAttribute(KeySpellings.class, outer);
      return result;
    }
  }

  private static final class ScalarDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    ScalarDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new ScalarDeserializer(delegate);
    }

    /** The format of a time or an enum says how to read it. */
    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty property) throws JsonMappingException {
      JsonDeserializer<?> checked = super.createContextual(context, property);
      if (!Enum.class.isAssignableFrom(handledType())
          && !Temporal.class.isAssignableFrom(handledType())
          && handledType() != Duration.class) {
        return checked;
      }
      JsonFormat.Value format = findFormatOverrides(context, property, handledType());
      return format.hasPattern() || format.getShape().isNumeric()
          ? checked.getDelegatee()
          : checked;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      JsonToken token = parser.currentToken();
      Object value = _delegatee.deserialize(parser, context);
      boolean isCheckedByParser =
          token.isNumeric()
              ? value instanceof Long || value instanceof Integer || value instanceof BigDecimal
              : token != JsonToken.VALUE_STRING
                  && (value != null || token != JsonToken.START_ARRAY);
      if (!isCheckedByParser
          && (value == null
              ? !handledType().isEnum()
              : (value instanceof Character && token.isNumeric())
                  || !Coercions.isExact(parser.getText(), value))) {
        throw InvalidFormatException.from(
            parser,
            "expected a value that %s holds exactly, actual \"%s\""
                .formatted(handledType().getSimpleName(), parser.getText()),
            parser.getText(),
            handledType());
      }
      return value;
    }
  }

  /** Jackson's own parses the elements without their deserializer. */
  private static final class PrimitiveArrayDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    PrimitiveArrayDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new PrimitiveArrayDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartArrayToken()) {
        return _delegatee.deserialize(parser, context);
      }
      Class<?> elementType = handledType().getComponentType();
      JsonDeserializer<?> deserializer =
          context.findRootValueDeserializer(context.constructType(elementType));
      List<Object> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(deserializer.deserialize(parser, context));
      }
      Object array = Array.newInstance(elementType, elements.size());
      for (int index = 0; index < elements.size(); index++) {
        Array.set(array, index, elements.get(index));
      }
      return array;
    }
  }
}
