package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Refuses an object that gives one property two values, under its name and a {@link JsonAlias}. */
final class AliasDeserializer extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final transient Map<String, String> namesByAlias;

  private AliasDeserializer(JsonDeserializer<?> delegate, Map<String, String> namesByAlias) {
    super(delegate);
    this.namesByAlias = namesByAlias;
  }

  /** Returns {@code deserializer} itself if {@code bean} has no alias. */
  static JsonDeserializer<?> wrapDeserializer(
      BeanDescription bean, JsonDeserializer<?> deserializer) {
    Map<String, String> namesByAlias = mapAliasesToNames(bean);
    return namesByAlias.isEmpty()
        ? deserializer
        : new AliasDeserializer(deserializer, namesByAlias);
  }

  static Map<String, String> mapAliasesToNames(BeanDescription bean) {
    Map<String, String> namesByAlias = new HashMap<>();
    for (BeanPropertyDefinition property : bean.findProperties()) {
      AnnotatedMember member = property.getPrimaryMember();
      if (member != null && member.hasAnnotation(JsonAlias.class)) {
        for (String alias : member.getAnnotation(JsonAlias.class).value()) {
          namesByAlias.put(alias, property.getName());
        }
      }
    }
    return namesByAlias;
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new AliasDeserializer(delegate, namesByAlias);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    TokenBuffer tokens = context.bufferForInputBuffering(parser).deserialize(parser, context);
    Map<String, JsonNode> valuesByName = new HashMap<>();
    for (var member : context.readTree(tokens.asParserOnFirstToken()).properties()) {
      String name = namesByAlias.getOrDefault(member.getKey(), member.getKey());
      JsonNode previous = valuesByName.put(name, member.getValue());
      if (previous != null && !previous.equals(member.getValue())) {
        var conflict = JsonMappingException.from(parser, "it has another value under an alias");
        throw JsonMappingException.wrapWithPath(conflict, handledType(), name);
      }
    }
    return _delegatee.deserialize(tokens.asParserOnFirstToken(), context);
  }
}
