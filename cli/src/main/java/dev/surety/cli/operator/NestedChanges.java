package dev.surety.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.sdk.Json;
import java.util.Map;
import java.util.stream.Stream;

/** Shows a change of a structured setting, such as {@code operations}, by the keys that differ. */
final class NestedChanges {
  private NestedChanges() {}

  /** Returns {@code change} itself unless both of its values are JSON objects. */
  static Stream<JsonNode> splitChange(JsonNode change) {
    JsonNode from = parseValue(change.path("from"));
    JsonNode to = parseValue(change.path("to"));
    return from.isObject() && to.isObject() && !from.equals(to)
        ? listDifferences(change, change.path("key").asText(), from, to)
        : Stream.of(change);
  }

  private static Stream<JsonNode> listDifferences(
      JsonNode change, String key, JsonNode from, JsonNode to) {
    if (from.equals(to)) {
      return Stream.empty();
    }
    if (from.isObject() && to.isObject()) {
      return Stream.concat(from.propertyStream(), to.propertyStream())
          .map(Map.Entry::getKey)
          .distinct()
          .flatMap(
              name -> listDifferences(change, key + '.' + name, from.path(name), to.path(name)));
    }
    ObjectNode row = change.deepCopy();
    return Stream.of(
        row.put("change", from.isMissingNode() ? "add" : to.isMissingNode() ? "remove" : "replace")
            .put("key", key)
            .put("from", from.isMissingNode() ? null : from.toString())
            .put("to", to.isMissingNode() ? null : to.toString()));
  }

  private static JsonNode parseValue(JsonNode value) {
    try {
      return value.asText().startsWith("{")
          ? Json.decodeTree("value", value.asText().getBytes(UTF_8))
          : value;
    } catch (IllegalArgumentException e) {
      return value; // A plain setting can start with a brace too.
    }
  }
}
