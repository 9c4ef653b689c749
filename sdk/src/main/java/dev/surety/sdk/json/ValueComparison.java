package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.json.ValueFields.ValueField;
import dev.surety.sdk.json.WrittenProperties.Property;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URL;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.UUID;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with the copy that was read back from its JSON. The user's classes are compared
 * field by field, because their {@code equals} may be missing or may leave out a field.
 */
final class ValueComparison {
  private static final Set<Class<?>> LOSSLESS_SCALARS =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          Instant.class,
          LocalDate.class,
          Duration.class);

  /** Its cause has no values, because it is stored in the stream and a field may hold a secret. */
  private record Difference(String path, String cause) {}

  private static final Difference KEY_WITHOUT_TEXT =
      new Difference(
          "", "a key is written as its hash code. Give its class toString() or @JsonKey");
  private static final Difference OTHER_VALUE =
      new Difference("", "it is read back with another value");
  private static final Difference OTHER_SIZE =
      new Difference("", "it is read back with another size");
  private static final Difference NULL_WITH_DEFAULT =
      new Difference(
          "",
          "a null is read back as another value. Store no null, or use @JsonInclude(ALWAYS) and no @JsonSetter(nulls = SKIP) or AS_EMPTY");
  private static final Difference LOST_VALUE =
      new Difference(
          "",
          "it is read back as null. It needs a setter, constructor parameter or builder method of its name");
  private static final Difference OTHER_JSON =
      new Difference(
          "",
          "it is read back as a value with other JSON. It needs a setter or constructor parameter, and a deserializer for its format");
  private static final Difference NO_PROPERTY =
      new Difference(
          "",
          "it is not a JSON property. Annotate it with @JsonProperty to keep it, or with @JsonIgnore to drop it");

  private static final Difference UNWRITTEN_TIME =
      new Difference(
          "",
          "it is not a JSON property, so each reader computes it again, possibly from a clock. Annotate it with @JsonProperty to keep it, or with @JsonIgnore if it is constant or derived");

  /** Null for state. Data has no declared type, so each object in it is copied as its own class. */
  private final @Nullable Function<Object, @Nullable Object> dataCopier;

  /** The objects that are being compared, to end the cycles of back references. */
  private @Nullable Set<Object> ancestors;

  /** The field whose value is being compared, and the class of the object that has it. */
  private @Nullable ValueField enclosingField;

  private @Nullable Class<?> enclosingClass;

  /** Whether a map key or an enclosing format decides the JSON, instead of the properties. */
  private boolean isInsideFormat;

  private ValueComparison(@Nullable Function<Object, @Nullable Object> dataCopier) {
    this.dataCopier = dataCopier;
  }

  /** Returns whether every value of {@code type} is read back equal. */
  static boolean isLosslessScalar(Class<?> type) {
    return type.isPrimitive() || LOSSLESS_SCALARS.contains(type);
  }

  static void checkState(String description, Object value, Object copy) {
    throwDifference(description, new ValueComparison(null).compareValues(value, copy));
  }

  /** {@code copier} returns null for an object that cannot be read back at all. */
  static void checkData(
      String description, @Nullable Object value, Function<Object, @Nullable Object> copier) {
    throwDifference(description, new ValueComparison(copier).compareUntyped(value, copier));
  }

  private static void throwDifference(String description, @Nullable Difference difference) {
    if (difference != null) {
      String field = difference.path.isEmpty() ? "" : ", field \"" + difference.path + '"';
      throw new IllegalArgumentException(
          description
              + field
              + ": would be changed by its conversion to JSON: "
              + difference.cause);
    }
  }

  private @Nullable Difference compareUntyped(
      @Nullable Object value, Function<Object, @Nullable Object> copier) {
    if (value == null || isLosslessScalar(value.getClass()) || value instanceof JsonNode) {
      return null;
    }
    Difference difference = null;
    Collection<?> elements = findElements(value);
    if (value instanceof Map<?, ?> map) {
      for (var entries = map.entrySet().iterator(); difference == null && entries.hasNext(); ) {
        Map.Entry<?, ?> entry = entries.next();
        difference =
            isWrittenAsHashCode(entry.getKey())
                ? KEY_WITHOUT_TEXT
                : prependPath(entry.getKey(), compareUntyped(entry.getValue(), copier));
      }
    } else if (elements != null) {
      Iterator<?> iterator = elements.iterator();
      for (int index = 0; difference == null && iterator.hasNext(); index++) {
        difference = prependPath(index, compareUntyped(iterator.next(), copier));
      }
    } else {
      Object copy = copier.apply(value);
      difference =
          value.getClass().isInstance(copy)
              ? compareValues(value, copy)
              : checkWrittenFields(value, copier);
    }
    return difference;
  }

  private static boolean isWrittenAsHashCode(@Nullable Object key) {
    if (key == null || isLosslessScalar(key.getClass())) {
      return false;
    }
    String defaultText = key.getClass().getName() + '@' + Integer.toHexString(key.hashCode());
    return defaultText.equals(key.toString())
        && DataCodec.decodeTree("key", DataCodec.encode("key", Map.of(key, 0))).has(defaultText);
  }

  /** Checks an object that has no copy: each of its fields must be written, or hold nothing. */
  private @Nullable Difference checkWrittenFields(
      Object value, Function<Object, @Nullable Object> copier) {
    List<ValueField> fields = ValueFields.getFields(value.getClass());
    if (fields.isEmpty()
        || WrittenFields.forType(value.getClass()).choosesFormat()
        || !getAncestors().add(value)) {
      return null;
    }
    Difference difference = null;
    for (int index = 0; difference == null && index < fields.size(); index++) {
      ValueField field = fields.get(index);
      Object fieldValue = field.readValue(value);
      if (!field.hasCustomFormat() && !holdsNothing(fieldValue)) {
        boolean isWritten = WrittenFields.forType(value.getClass()).isWritten(value, field);
        difference =
            prependPath(
                field.field().getName(),
                isWritten ? checkWrittenField(value, field, copier) : NO_PROPERTY);
      }
    }
    getAncestors().remove(value);
    return difference;
  }

  private @Nullable Difference checkWrittenField(
      Object owner, ValueField field, Function<Object, @Nullable Object> copier) {
    Class<?> declaredType = DeclaredTypes.findTypeWithoutId(owner, field);
    return declaredType == null
        ? compareUntyped(field.readValue(owner), copier)
        : new Difference("", TypeIds.describeMissingId(declaredType));
  }

  private boolean holdsNothing(@Nullable Object value) {
    return value == null
        || ValueFields.isZero(value)
        || isLock(value)
        || getAncestors().contains(value)
        || value.equals(Optional.empty())
        || (value instanceof Collection<?> collection && collection.isEmpty())
        || (value instanceof Map<?, ?> map && map.isEmpty());
  }

  @SuppressWarnings("ReferenceEquality") // Also true for two nulls and for shared constants.
  private @Nullable Difference compareValues(@Nullable Object value, @Nullable Object copy) {
    if (value == copy) {
      return null;
    }
    if (value == null || copy == null) {
      return value == null || isNullWrapper(value) ? NULL_WITH_DEFAULT : LOST_VALUE;
    }
    Class<?> type = value.getClass();
    if (type == copy.getClass() && LOSSLESS_SCALARS.contains(type)) {
      return value.equals(copy) ? null : OTHER_VALUE;
    }
    if (value instanceof JsonNode tree && copy instanceof JsonNode treeCopy) {
      return dataCopier != null || tree.equals(ValueComparison::compareLeaves, treeCopy)
          ? null
          : OTHER_VALUE;
    }
    Difference difference =
        (value instanceof Record && type == copy.getClass()) ? null : compareContent(value, copy);
    return difference == null && type == copy.getClass() ? compareFields(value, copy) : difference;
  }

  /** Compares everything but the fields that the user's classes declare. */
  private @Nullable Difference compareContent(Object value, Object copy) {
    if (hasComparator(value) && !hasComparator(copy)) {
      return new Difference("", "it is read back without its comparator");
    }
    if (value instanceof Map<?, ?> map && copy instanceof Map<?, ?> mapCopy) {
      return compareMaps(map, mapCopy, /* writesKeysAsText= */ true);
    }
    if (value instanceof Set<?> set && copy instanceof Set<?> setCopy) {
      return compareMaps(toKeys(set), toKeys(setCopy), /* writesKeysAsText= */ false);
    }
    Collection<?> elements = findElements(value);
    Collection<?> elementCopies = findElements(copy);
    boolean hasSameClass = value.getClass() == copy.getClass();
    if (elements != null
        && elementCopies != null
        && (hasSameClass || haveSameBehavior(value, copy))) {
      return compareSequences(elements, elementCopies);
    }
    if (!hasSameClass) {
      // A property that is declared as Object is read as maps, lists and scalars.
      boolean isUntyped =
          copy instanceof Map || copy instanceof Collection || isLosslessScalar(copy.getClass());
      return dataCopier != null && isUntyped
          ? compareUntyped(value, dataCopier)
          : describeClasses(value, copy);
    }
    boolean isOpaque = value instanceof Enum || ValueFields.isOpaque(value.getClass());
    return !isOpaque || areOpaqueValuesEqual(value, copy) ? null : OTHER_VALUE;
  }

  private @Nullable Difference compareFields(Object value, Object copy) {
    var fields = ValueFields.getFields(value.getClass());
    // A cycle needs a mutable object, so records are not tracked.
    boolean isTracked = !fields.isEmpty() && !(value instanceof Record);
    if (isTracked && !getAncestors().add(value)) {
      return null;
    }
    Difference difference = null;
    for (int index = 0; difference == null && index < fields.size(); index++) {
      ValueField field = fields.get(index);
      difference = compareField(field, value, copy);
    }
    if (isTracked) {
      getAncestors().remove(value);
    }
    return difference;
  }

  private @Nullable Difference compareField(ValueField field, Object owner, Object ownerCopy) {
    Object value = field.readValue(owner);
    Object copy = field.readValue(ownerCopy);
    if (dataCopier != null
        && (field.hasCustomFormat() || (field.isExposed() && (value == null || copy == null)))) {
      return prependPath(field.field().getName(), compareJson(field, owner, ownerCopy));
    }
    Class<?> outerClass = enclosingClass;
    ValueField outerField = enclosingField;
    enclosingClass = owner.getClass();
    enclosingField = field;
    boolean isFormatted =
        field.hasCustomFormat()
            || (!field.isExposed() && WrittenFields.forType(owner.getClass()).choosesFormat());
    Difference difference = compareMember(value, copy, isFormatted);
    enclosingClass = outerClass;
    enclosingField = outerField;
    if (difference == null && !isFormatted && isUnwrittenTime(field, owner, ownerCopy)) {
      return prependPath(field.field().getName(), UNWRITTEN_TIME);
    }
    return prependPath(
        field.field().getName(),
        difference == null || field.isExposed() ? difference : NO_PROPERTY);
  }

  private @Nullable Difference compareMember(
      @Nullable Object value, @Nullable Object copy, boolean isFormatted) {
    boolean wasInsideFormat = isInsideFormat;
    isInsideFormat |= isFormatted;
    Difference difference = compareValues(value, copy);
    isInsideFormat = wasInsideFormat;
    return difference;
  }

  /**
   * An initial value such as {@code LocalDate.now()} or {@code System.currentTimeMillis()} is equal
   * in the copy, but not tomorrow.
   */
  @SuppressWarnings("ReferenceEquality") // The copy shares a constant.
  private boolean isUnwrittenTime(ValueField field, Object owner, Object ownerCopy) {
    if (field.isExposed() || isInsideFormat) {
      return false;
    }
    Object value = field.readValue(owner);
    boolean isShared = value == field.readValue(ownerCopy);
    WrittenFields writtenFields = WrittenFields.forType(owner.getClass());
    if (value instanceof Integer
        || value instanceof Long
        || (value instanceof String && !isShared)) {
      return !ValueFields.isZero(value)
          && !writtenFields.isWritten(owner, field)
          && !writtenFields.changesSettableProperty(ownerCopy, field);
    }
    return !isShared
        && (value instanceof TemporalAccessor || value instanceof Date || value instanceof Calendar)
        && !writtenFields.isWritten(owner, field);
  }

  /**
   * Compares a field of data as its property writes it. Other programs read data too, so its class
   * may choose a format that drops digits, and a getter may replace a null.
   */
  private @Nullable Difference compareJson(ValueField field, Object owner, Object ownerCopy) {
    Object value = field.readValue(owner);
    Object copy = field.readValue(ownerCopy);
    if (field.isReadOnly() || (value == null && (copy == null || isNullWrapper(copy)))) {
      return null;
    }
    // An equal value needs no JSON, which a serializer can vary, as one that encrypts does.
    if (new ValueComparison(null).compareMember(value, copy, /* isFormatted= */ true) == null) {
      return null;
    }
    if (!field.hasCustomFormat() && WrittenFields.forType(owner.getClass()).isUnlinked(field)) {
      return NO_PROPERTY;
    }
    Property property = WrittenProperties.findProperty(owner.getClass(), field);
    // An empty Optional has the JSON of a null.
    boolean isSkippedWrapper = copy == null && isNullWrapper(value);
    boolean isKept =
        property == null
            ? WrittenProperties.hasProperties(owner.getClass())
                || DataCodec.haveSameJson(owner, ownerCopy)
            : property.isOnlyWritten()
                || isIgnoredByOwner(property)
                || (!isSkippedWrapper && property.hasSameJson(owner, ownerCopy));
    if (isKept) {
      return null;
    }
    return value == null || copy == null ? compareValues(value, copy) : OTHER_JSON;
  }

  /** Returns whether {@code value} is the object that its type reads for a JSON null. */
  private static boolean isNullWrapper(@Nullable Object value) {
    return value instanceof JsonNode tree
        ? tree.isNull()
        : Stream.of(
                Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty())
            .anyMatch(empty -> empty.equals(value));
  }

  private boolean isIgnoredByOwner(Property property) {
    return enclosingClass != null
        && enclosingField != null
        && WrittenProperties.ignoresProperty(enclosingClass, enclosingField, property);
  }

  private @Nullable Difference compareSequences(Collection<?> elements, Collection<?> copies) {
    Difference difference = elements.size() == copies.size() ? null : OTHER_SIZE;
    Iterator<?> iterator = elements.iterator();
    Iterator<?> copyIterator = copies.iterator();
    for (int index = 0; difference == null && iterator.hasNext(); index++) {
      difference = prependPath(index, compareValues(iterator.next(), copyIterator.next()));
    }
    return difference;
  }

  private @Nullable Difference compareMaps(
      Map<?, ?> map, Map<?, ?> copy, boolean writesKeysAsText) {
    if (map.size() != copy.size()) {
      return OTHER_SIZE;
    }
    Map<Object, Map.Entry<?, ?>> unmatched = LinkedHashMap.newLinkedHashMap(copy.size());
    for (Map.Entry<?, ?> entry : copy.entrySet()) {
      unmatched.put(entry.getKey(), entry);
    }
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      Map.Entry<?, ?> match = findEntry(entry.getKey(), unmatched);
      unmatched.remove(match.getKey());
      Difference difference = compareMember(entry.getKey(), match.getKey(), writesKeysAsText);
      if (difference == null) {
        difference = prependPath(entry.getKey(), compareValues(entry.getValue(), match.getValue()));
      }
      if (difference != null) {
        return difference;
      }
    }
    return null;
  }

  /** Returns the entry with a copy of {@code key}, which may lack {@code equals}, or the first. */
  private Map.Entry<?, ?> findEntry(@Nullable Object key, Map<Object, Map.Entry<?, ?>> entries) {
    Map.Entry<?, ?> equalEntry = entries.get(key);
    if (equalEntry != null) {
      return equalEntry;
    }
    for (Map.Entry<?, ?> entry : entries.values()) {
      if (compareMember(key, entry.getKey(), /* isFormatted= */ true) == null) {
        return entry;
      }
    }
    return entries.values().iterator().next();
  }

  private Set<Object> getAncestors() {
    if (ancestors == null) {
      ancestors = Collections.newSetFromMap(new IdentityHashMap<>(4));
    }
    return ancestors;
  }

  /** Returns null if {@code value} is no container, or is a map or an array of primitives. */
  static @Nullable Collection<?> findElements(Object value) {
    if (value instanceof Collection<?> collection) {
      return collection;
    }
    if (value instanceof Object[] array) {
      return Arrays.asList(array);
    }
    if (value instanceof Optional<?> optional) {
      return Collections.singletonList(optional.orElse(null));
    }
    if (value instanceof AtomicReference<?> reference) {
      return Collections.singletonList(reference.get());
    }
    return value instanceof Map.Entry<?, ?> entry
        ? Arrays.asList(entry.getKey(), entry.getValue())
        : null;
  }

  /** Returns whether {@code value} is sorted by other than its natural order. */
  private static boolean hasComparator(Object value) {
    Comparator<?> comparator =
        switch (value) {
          case SortedSet<?> set -> set.comparator();
          case SortedMap<?, ?> map -> map.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          case PriorityBlockingQueue<?> queue -> queue.comparator();
          case Map<?, ?> map -> findComparator(map.keySet().spliterator());
          case Set<?> set -> findComparator(set.spliterator());
          default -> null;
        };
    return comparator != null && !comparator.equals(Comparator.naturalOrder());
  }

  /** An unmodifiable or synchronized view shows its comparator only in its spliterator. */
  private static @Nullable Comparator<?> findComparator(Spliterator<?> elements) {
    return elements.hasCharacteristics(Spliterator.SORTED) ? elements.getComparator() : null;
  }

  private static boolean isHeap(Object container) {
    return container instanceof PriorityQueue || container instanceof PriorityBlockingQueue;
  }

  private static boolean isLock(Object value) {
    return value.getClass() == Object.class
        || value instanceof Lock
        || value instanceof ReadWriteLock;
  }

  /** As a list, a set would start to accept duplicates, and a heap would poll in another order. */
  private static boolean haveSameBehavior(Object container, Object copy) {
    return container instanceof Collection
        ? copy instanceof Collection
            && container instanceof Set == copy instanceof Set
            && isHeap(container) == isHeap(copy)
        : (container instanceof Map.Entry && copy instanceof Map.Entry)
            || (container instanceof Object[] && copy instanceof Object[]);
  }

  private static Map<?, ?> toKeys(Set<?> set) {
    Map<Object, Boolean> map = LinkedHashMap.newLinkedHashMap(set.size());
    for (Object element : set) {
      map.put(element, true);
    }
    return map;
  }

  private static boolean areOpaqueValuesEqual(Object value, Object copy) {
    if (value instanceof Pattern pattern && pattern.flags() != ((Pattern) copy).flags()) {
      return false;
    }
    boolean isComparedAsText =
        value instanceof Number
            || value instanceof AtomicBoolean
            || value instanceof CharSequence
            || value instanceof Pattern
            || value instanceof URL; // Its equals resolves the host name.
    return isLock(value)
        || (isComparedAsText
            ? value.toString().equals(copy.toString())
            : Objects.deepEquals(value, copy));
  }

  /** A tree is a JSON value, in which a number has no class. Returns 0 for equal leaves. */
  static int compareLeaves(JsonNode leaf, JsonNode copy) {
    if (leaf.isNumber() && copy.isNumber()) {
      return new BigDecimal(leaf.asText()).compareTo(copy.decimalValue());
    }
    return leaf.equals(copy) ? 0 : 1;
  }

  private static Difference describeClasses(Object value, Object copy) {
    return new Difference(
        "",
        "a %s is read back as %s. Declare its exact type, or use @JsonTypeInfo"
            .formatted(value.getClass().getName(), copy.getClass().getName()));
  }

  private static @Nullable Difference prependPath(
      @Nullable Object step, @Nullable Difference difference) {
    return difference == null
        ? null
        : new Difference(
            step + (difference.path.isEmpty() ? "" : ".") + difference.path, difference.cause);
  }
}
