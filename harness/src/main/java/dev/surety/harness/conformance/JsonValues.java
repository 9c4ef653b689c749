package dev.surety.harness.conformance;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Map;

/** JSON trees that are equal whatever the order of their keys and the spelling of their numbers. */
final class JsonValues {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private JsonValues() {}

  /** Parses a literal of the suite, whose strings may have single quotes. */
  static JsonNode parseLiteral(String text) {
    try {
      return normalizeTree(
          MAPPER.reader().with(JsonReadFeature.ALLOW_SINGLE_QUOTES).readTree(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ByteString encodeLiteral(String text) {
    return ByteString.copyFromUtf8(parseLiteral(text).toString());
  }

  /** Parses a value that the worker has sent. */
  static JsonNode parseValue(ByteString json) {
    try {
      return normalizeTree(MAPPER.readTree(json.newInput()));
    } catch (IOException e) {
      throw new RuleViolation(
          Rule.RESULT_FORMAT,
          "expected one JSON value, actual " + Rule.abridgeText(json.toStringUtf8()));
    }
  }

  static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Returns a copy with sorted keys, in which each number is a decimal in its shortest form. */
  static JsonNode normalizeTree(JsonNode tree) {
    if (tree.isNumber()) {
      BigDecimal number = tree.decimalValue().stripTrailingZeros();
      return new DecimalNode(number.scale() < 0 ? number.setScale(0) : number);
    }
    if (tree.isArray()) {
      ArrayNode array = MAPPER.createArrayNode();
      tree.forEach(element -> array.add(normalizeTree(element)));
      return array;
    }
    if (tree.isObject()) {
      ObjectNode object = createObject();
      tree.propertyStream()
          .sorted(Map.Entry.comparingByKey())
          .forEach(field -> object.set(field.getKey(), normalizeTree(field.getValue())));
      return object;
    }
    return tree;
  }
}
