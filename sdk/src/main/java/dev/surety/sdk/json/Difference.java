package dev.surety.sdk.json;

import org.jspecify.annotations.Nullable;

/**
 * Where and why a value differs from the copy that was read back from its JSON.
 *
 * @param cause has no values, because it is stored in the stream and a field may hold a secret
 */
record Difference(String path, String cause) {
  static final Difference KEY_WITHOUT_TEXT =
      new Difference(
          "", "a key is written as its hash code. Give its class toString() or @JsonKey");
  static final Difference OTHER_VALUE = new Difference("", "it is read back with another value");
  static final Difference OTHER_SIZE = new Difference("", "it is read back with another size");
  static final Difference NULL_WITH_DEFAULT =
      new Difference(
          "",
          "a null is read back as another value. Store no null, or use @JsonInclude(ALWAYS) and no @JsonSetter(nulls = SKIP) or AS_EMPTY");
  static final Difference OTHER_ORDER =
      new Difference(
          "",
          "it is read back in insertion order and without a capacity. Use a map in insertion order and an unbounded queue, and reorder or bound them in your code");
  static final Difference UNSORTED_COPY =
      new Difference(
          "",
          "it is sorted, and is read back unsorted. Declare it as SortedMap or SortedSet, or store a LinkedHashMap or LinkedHashSet");
  static final Difference NULL_OPTIONAL =
      new Difference("", "a null Optional is read back as an empty one. Use Optional.empty()");
  static final Difference LOST_VALUE =
      new Difference(
          "",
          "it is read back as null. It needs a setter, constructor parameter or builder method of its name");
  static final Difference OTHER_JSON =
      new Difference(
          "",
          "it is read back as a value with other JSON. It needs a setter or constructor parameter, and a deserializer for its format");
  static final Difference NO_PROPERTY =
      new Difference(
          "",
          "it is not a JSON property. Annotate it with @JsonProperty to keep it, or with @JsonIgnore to drop it");
  static final Difference UNWRITTEN_TIME =
      new Difference(
          "",
          "it is not a JSON property, so each reader computes it again, possibly from a clock or its environment. Annotate it with @JsonProperty to keep it, or with @JsonIgnore if it is constant or derived");

  static Difference describeClasses(Object value, Object copy) {
    return new Difference(
        "",
        "a %s is read back as %s. Declare its exact type, or use @JsonTypeInfo"
            .formatted(value.getClass().getName(), copy.getClass().getName()));
  }

  static @Nullable Difference prependPath(@Nullable Object step, @Nullable Difference difference) {
    return difference == null
        ? null
        : new Difference(
            step + (difference.path.isEmpty() ? "" : ".") + difference.path, difference.cause);
  }

  static void throwDifference(String description, @Nullable Difference difference) {
    if (difference != null) {
      String field = difference.path.isEmpty() ? "" : ", field \"" + difference.path + '"';
      throw new IllegalArgumentException(
          description
              + field
              + ": would be changed by its conversion to JSON: "
              + difference.cause);
    }
  }
}
