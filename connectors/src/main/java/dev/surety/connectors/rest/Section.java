package dev.surety.connectors.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.http.SuccessRule;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.InvalidSettingException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A value within a structured setting. Its errors are InvalidSettingExceptions with its path. */
record Section(String path, JsonNode value) {
  static Section parseSetting(String json) {
    try {
      return new Section("", Json.decodeTree("value", json.getBytes(UTF_8)));
    } catch (IllegalArgumentException e) {
      throw new InvalidSettingException("expected a mapping");
    }
  }

  boolean isPresent() {
    return !value.isMissingNode();
  }

  Section getChild(String key) {
    return new Section(path.isEmpty() ? key : path + '.' + key, value.path(key));
  }

  Section requireChild(String key, String remedy) {
    Section child = getChild(key);
    if (!child.isPresent()) {
      throw child.createError("is required. " + remedy);
    }
    return child;
  }

  /** Returns no key if the value is absent. */
  List<String> listKeys() {
    if (isPresent() && !value.isObject()) {
      throw createError("expected a mapping");
    }
    return value.propertyStream().map(entry -> entry.getKey()).toList();
  }

  void rejectUnknownKeys(List<String> knownKeys) {
    for (String key : listKeys()) {
      if (!knownKeys.contains(key)) {
        throw getChild(key).createError("unknown key, expected one of " + new TreeSet<>(knownKeys));
      }
    }
  }

  /** Returns the elements of a list, a single value by itself, or nothing if it is absent. */
  List<Section> listElements() {
    if (!value.isArray()) {
      return isPresent() ? List.of(this) : List.of();
    }
    if (value.isEmpty()) {
      throw createError("expected at least one element");
    }
    return IntStream.range(0, value.size())
        .mapToObj(index -> new Section(path + '[' + index + ']', value.get(index)))
        .toList();
  }

  /** Adds the path to an IllegalArgumentException of {@code parser}. */
  <T> Optional<T> parseText(Function<String, T> parser) {
    if (!isPresent()) {
      return Optional.empty();
    }
    if (!value.isValueNode() || value.isNull()) {
      throw createError("expected text. Quote a value that starts with \"{\"");
    }
    try {
      return Optional.of(parser.apply(value.asText()));
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  Optional<JsonPointer> parsePointer() {
    return parseText(SuccessRule::parsePointer);
  }

  boolean parseFlag() {
    if (isPresent() && !value.isBoolean()) {
      throw createError("expected true or false, actual " + value);
    }
    return value.booleanValue();
  }

  InvalidSettingException createError(String problem) {
    return new InvalidSettingException(path.isEmpty() ? problem : path + ": " + problem);
  }
}
