package dev.surety.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Array;
import java.util.Collection;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes, for the elements of one set, texts that depend on their values and not on the JVM. It
 * reads fields instead of writing JSON, so that no serializer runs twice or without its context.
 */
final class SortKeys {
  private static final int MAX_PREFIX_LENGTH = 200;

  /** Deeper values do not count, so that a long chain of references cannot overflow the stack. */
  private static final int MAX_DEPTH = 64;

  /** Each object is visited once. One that is still being visited has the empty key. */
  private final IdentityHashMap<Object, String> keys = new IdentityHashMap<>();

  private int depth;

  SortKeys(Collection<?> set) {
    keys.put(set, "");
  }

  String computeKey(@Nullable Object value) {
    if (value == null || depth == MAX_DEPTH) {
      return "";
    }
    String knownKey = keys.putIfAbsent(value, "");
    if (knownKey != null) {
      return knownKey;
    }
    depth++;
    String key = describeValue(value);
    depth--;
    if (key.length() > MAX_PREFIX_LENGTH) {
      key = key.substring(0, MAX_PREFIX_LENGTH) + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
    }
    keys.put(value, key);
    return key;
  }

  /** Constants get the order of an EnumSet, which an unmodifiable view does not declare. */
  @SuppressWarnings("EnumOrdinal")
  private String describeValue(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof Enum<?> constant) {
      return HexFormat.of().toHexDigits(constant.ordinal()) + constant.name();
    }
    if (value instanceof Map<?, ?> map) {
      return joinKeys(map.entrySet().stream().map(this::describeValue).sorted());
    }
    if (value instanceof Map.Entry<?, ?> entry) {
      return joinKeys(Stream.of(computeKey(entry.getKey()), computeKey(entry.getValue())));
    }
    if (value instanceof Collection<?> elements) {
      Stream<String> elementKeys = elements.stream().map(this::computeKey);
      return joinKeys(value instanceof Set ? elementKeys.sorted() : elementKeys);
    }
    if (value instanceof Optional<?> optional) {
      return joinKeys(optional.stream().map(this::computeKey));
    }
    if (type.isArray()) {
      return joinKeys(
          IntStream.range(0, Array.getLength(value))
              .mapToObj(index -> computeKey(Array.get(value, index))));
    }
    if (ValueFields.isOpaque(type)) {
      // The type separates 1 from "1".
      return value + "\0" + type.getName();
    }
    return joinKeys(
            ValueFields.getFields(type).stream().map(field -> computeKey(field.readValue(value))))
        + type.getName();
  }

  private static String joinKeys(Stream<String> keys) {
    return keys.collect(Collectors.joining(",", "[", "]"));
  }
}
