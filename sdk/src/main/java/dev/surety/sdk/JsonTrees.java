package dev.surety.sdk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;

/** Parses JSON into a tree. It keeps every digit and sign, and refuses a key with two values. */
final class JsonTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonTrees() {}

  static JsonNode readDocument(JsonParser parser) throws IOException {
    try {
      JsonNode tree = parser.nextToken() == null ? null : readValue(parser);
      if (tree == null || parser.nextToken() != null) {
        throw JsonMappingException.from(parser, "expected exactly one JSON value");
      }
      return tree;
    } catch (NumberFormatException e) {
      throw JsonMappingException.from(parser, e.getMessage(), e);
    }
  }

  private static JsonNode readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser);
      case START_ARRAY -> readArray(parser);
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> readInteger(parser);
      case VALUE_NUMBER_FLOAT -> readDecimal(parser);
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.booleanNode(parser.getBooleanValue());
    };
  }

  private static JsonNode readObject(JsonParser parser) throws IOException {
    ObjectNode object = NODES.objectNode();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      try {
        JsonNode value = readValue(parser);
        JsonNode previous = object.replace(key, value);
        if (previous != null && !previous.equals(value)) {
          throw JsonMappingException.from(parser, "the key occurs twice, with different values");
        }
        if (previous != null) {
          object = RepeatedKeyNode.markKey(object, key);
        }
      } catch (JsonProcessingException | NumberFormatException e) {
        throw JsonMappingException.wrapWithPath(e, object, key);
      }
    }
    return object;
  }

  private static JsonNode readArray(JsonParser parser) throws IOException {
    ArrayNode array = NODES.arrayNode();
    try {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readValue(parser));
      }
      return array;
    } catch (JsonProcessingException e) {
      throw JsonMappingException.wrapWithPath(e, array, array.size());
    }
  }

  private static JsonNode readInteger(JsonParser parser) throws IOException {
    return switch (parser.getNumberType()) {
      case INT -> NODES.numberNode(parser.getIntValue());
      case LONG -> NODES.numberNode(parser.getLongValue());
      default -> NODES.numberNode(parser.getBigIntegerValue());
    };
  }

  private static JsonNode readDecimal(JsonParser parser) throws IOException {
    BigDecimal value = parser.getDecimalValue();
    // BigDecimal has no negative zero.
    return value.signum() == 0 && parser.getText().startsWith("-")
        ? NODES.numberNode(-0.0)
        : NODES.numberNode(value);
  }
}
