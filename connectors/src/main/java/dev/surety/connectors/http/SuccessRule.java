package dev.surety.connectors.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.ProviderResponse;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The value of the setting {@code success}: which 2xx response to a send proves the effect. */
public sealed interface SuccessRule {
  /** Whether {@code response}, which has a 2xx status, has the declared form. */
  boolean matches(ProviderResponse response);

  /** Only a protocol document proves the effect. */
  record Protocol() implements SuccessRule {
    @Override
    public boolean matches(ProviderResponse response) {
      return false;
    }
  }

  record Statuses(Set<Integer> statuses) implements SuccessRule {
    @Override
    public boolean matches(ProviderResponse response) {
      return statuses.contains(response.getStatus());
    }
  }

  /** The body has one of {@code values} at {@code pointer}, with the same JSON type. */
  record Field(JsonPointer pointer, List<JsonNode> values) implements SuccessRule {
    @Override
    public boolean matches(ProviderResponse response) {
      return containsValue(values, response.getJson().at(pointer));
    }
  }

  /** The JSON types must match, but 1 equals 1.0. */
  static boolean containsValue(List<JsonNode> values, JsonNode actual) {
    return values.stream()
        .anyMatch(
            value ->
                (value.isNumber() && actual.isNumber())
                    ? value.decimalValue().compareTo(actual.decimalValue()) == 0
                    : value.equals(actual));
  }

  /** Throws {@link IllegalArgumentException}. */
  static JsonPointer parsePointer(String text) {
    if (!text.isEmpty() && !text.matches("(/([^~/]|~[01])*+)*+")) {
      throw new IllegalArgumentException(
          "expected a JSON pointer such as /ok, actual \"" + text + '"');
    }
    return JsonPointer.compile(text);
  }

  /** Parses {@code protocol} or a JSON object. Throws {@link IllegalArgumentException}. */
  static SuccessRule parse(String text) {
    if (text.equals("protocol")) {
      return new Protocol();
    }
    if (text.startsWith("{")) {
      JsonNode rule = Json.decodeTree("success", text.getBytes(UTF_8));
      if (rule.size() == 1 && rule.has("statuses")) {
        return new Statuses(
            readList(rule, "statuses", SuccessRule::isSuccessStatus, "statuses from 200 to 299")
                .stream()
                .map(JsonNode::intValue)
                .collect(Collectors.toUnmodifiableSet()));
      }
      if (rule.size() == 2 && rule.has("pointer") && rule.has("values")) {
        return new Field(
            readPointer(rule.get("pointer")),
            readList(rule, "values", JsonNode::isValueNode, "strings, numbers, booleans or null"));
      }
    }
    throw new IllegalArgumentException(
        "has none of the three forms. " + ReplyDeclarations.SUCCESS_REMEDY);
  }

  private static boolean isSuccessStatus(JsonNode status) {
    return status.isIntegralNumber() && status.canConvertToInt() && status.intValue() / 100 == 2;
  }

  private static JsonPointer readPointer(JsonNode pointer) {
    try {
      return parsePointer(pointer.isTextual() ? pointer.textValue() : pointer.toString());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("pointer: " + e.getMessage(), e);
    }
  }

  private static List<JsonNode> readList(
      JsonNode rule, String key, Predicate<JsonNode> isValid, String expected) {
    JsonNode list = rule.get(key);
    if (!list.isArray() || list.isEmpty() || !list.valueStream().allMatch(isValid)) {
      throw new IllegalArgumentException(
          "%s: expected a non-empty list of %s, actual %s".formatted(key, expected, list));
    }
    return list.valueStream().toList();
  }
}
