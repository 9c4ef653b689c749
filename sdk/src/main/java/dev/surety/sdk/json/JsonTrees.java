package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Parses JSON into a tree. It keeps every digit and sign, and refuses a key with two values. */
final class JsonTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Jackson writes at most 1,000 levels of a tree. */
  private static final int MAX_STORED_DEPTH = 900;

  private final JsonParser parser;
  private final byte @Nullable [] storedJson;

  /**
   * @param storedJson the parser's input, if a value that a tree cannot hold is to stay text
   */
  JsonTrees(JsonParser parser, byte @Nullable [] storedJson) {
    this.parser = parser;
    this.storedJson = storedJson;
  }

  JsonNode readDocument() throws IOException {
    try {
      JsonNode tree = parser.nextToken() == null ? null : readValue();
      if (tree == null || parser.nextToken() != null) {
        throw JsonMappingException.from(parser, "expected exactly one JSON value");
      }
      return tree;
    } catch (NumberFormatException e) {
      throw JsonMappingException.from(parser, e.getMessage(), e);
    }
  }

  private JsonNode readValue() throws IOException {
    if (storedJson != null
        && parser.currentToken().isStructStart()
        && parser.getParsingContext().getNestingDepth() > MAX_STORED_DEPTH) {
      int start = (int) parser.currentTokenLocation().getByteOffset();
      int end = (int) parser.skipChildren().currentLocation().getByteOffset();
      return NODES.rawValueNode(new RawValue(new String(storedJson, start, end - start, UTF_8)));
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject();
      case START_ARRAY -> readArray();
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> readInteger();
      case VALUE_NUMBER_FLOAT -> readDecimal();
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.booleanNode(parser.getBooleanValue());
    };
  }

  private JsonNode readObject() throws IOException {
    ObjectNode object = NODES.objectNode();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      try {
        JsonNode value = readValue();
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

  private JsonNode readArray() throws IOException {
    ArrayNode array = NODES.arrayNode();
    try {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readValue());
      }
      return array;
    } catch (JsonProcessingException e) {
      throw JsonMappingException.wrapWithPath(e, array, array.size());
    }
  }

  private JsonNode readInteger() throws IOException {
    return switch (parser.getNumberType()) {
      case INT -> NODES.numberNode(parser.getIntValue());
      case LONG -> NODES.numberNode(parser.getLongValue());
      default -> NODES.numberNode(parser.getBigIntegerValue());
    };
  }

  private JsonNode readDecimal() throws IOException {
    BigDecimal value;
    try {
      value = parser.getDecimalValue();
    } catch (JsonProcessingException | NumberFormatException e) {
      if (storedJson == null) {
        throw e;
      }
      return NODES.rawValueNode(new RawValue(parser.getText()));
    }
    // BigDecimal has no negative zero.
    return value.signum() == 0 && parser.getText().startsWith("-")
        ? NODES.numberNode(-0.0)
        : NODES.numberNode(value);
  }
}
