package dev.surety.sdk.json;

import static dev.surety.sdk.json.Difference.KEY_WITHOUT_TEXT;
import static dev.surety.sdk.json.Difference.LOST_VALUE;
import static dev.surety.sdk.json.Difference.NO_PROPERTY;
import static dev.surety.sdk.json.Difference.NULL_WITH_DEFAULT;
import static dev.surety.sdk.json.Difference.OTHER_JSON;
import static dev.surety.sdk.json.Difference.OTHER_SIZE;
import static dev.surety.sdk.json.Difference.OTHER_VALUE;
import static dev.surety.sdk.json.Difference.UNWRITTEN_TIME;
import static dev.surety.sdk.json.Difference.describeClasses;
import static dev.surety.sdk.json.Difference.prependPath;
import static dev.surety.sdk.json.Difference.throwDifference;
import static dev.surety.sdk.json.ValueKinds.areOpaqueValuesEqual;
import static dev.surety.sdk.json.ValueKinds.findElements;
import static dev.surety.sdk.json.ValueKinds.hasComparator;
import static dev.surety.sdk.json.ValueKinds.haveSameBehavior;
import static dev.surety.sdk.json.ValueKinds.isLock;
import static dev.surety.sdk.json.ValueKinds.isLosslessScalar;
import static dev.surety.sdk.json.ValueKinds.isNullWrapper;
import static dev.surety.sdk.json.ValueKinds.isWrittenAsHashCode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.json.ValueFields.ValueField;
import dev.surety.sdk.json.WrittenProperties.Property;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with the copy that was read back from its JSON. The user's classes are compared
 * field by field, because their {@code equals} may be missing or may leave out a field.
 */
final class ValueComparison {

  /** Null for state. Data has no declared type, so each object in it is copied as its own class. */
  private final @Nullable Function<Object, @Nullable Object> dataCopier;

  /** The objects that are being compared, to end the cycles of back references. */
  private @Nullable Set<Object> ancestors;

  /** The field whose value is being compared, and the class of the object that has it. */
  private @Nullable ValueField enclosingField;

  private @Nullable Class<?> enclosingClass;

  /** Whether a map key or an enclosing format decides the JSON, instead of the properties. */
  private boolean isInsideFormat;

  private boolean hasUnsortedCopy;
  private boolean requiresSortedCopy;

  private ValueComparison(@Nullable Function<Object, @Nullable Object> dataCopier) {
    this.dataCopier = dataCopier;
  }

  /** Returns whether a sorted map or set in {@code value} has an unsorted copy. */
  static boolean checkState(String description, Object value, Object copy) {
    var comparison = new ValueComparison(null);
    throwDifference(description, comparison.compareValues(value, copy));
    return comparison.hasUnsortedCopy;
  }

  /** Like {@link #checkState}, but throws for an unsorted copy of a sorted map or set. */
  static void checkMarkedState(String description, Object value, Object copy) {
    var comparison = new ValueComparison(null);
    comparison.requiresSortedCopy = true;
    throwDifference(description, comparison.compareValues(value, copy));
  }

  /** {@code copier} returns null for an object that cannot be read back at all. */
  static void checkData(
      String description, @Nullable Object value, Function<Object, @Nullable Object> copier) {
    throwDifference(description, new ValueComparison(copier).compareUntyped(value, copier));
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
    if (type == copy.getClass() && isLosslessScalar(type)) {
      return value.equals(copy) ? null : OTHER_VALUE;
    }
    if (value instanceof JsonNode tree && copy instanceof JsonNode treeCopy) {
      return dataCopier != null || tree.equals(ValueKinds::compareLeaves, treeCopy)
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
    hasUnsortedCopy |= SortedMarks.isSorted(value) && !SortedMarks.isSorted(copy);
    if (requiresSortedCopy && hasUnsortedCopy) {
      return Difference.UNSORTED_COPY;
    }
    if (dataCopier == null && !isInsideFormat && ValueKinds.losesOrderOrBound(value, copy)) {
      return Difference.OTHER_ORDER;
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
   * in the copy, but not tomorrow, and one from the environment not in another worker.
   */
  @SuppressWarnings("ReferenceEquality") // The copy shares a constant.
  private boolean isUnwrittenTime(ValueField field, Object owner, Object ownerCopy) {
    if (field.isExposed() || isInsideFormat) {
      return false;
    }
    Object value = field.readValue(owner);
    boolean isShared = value == field.readValue(ownerCopy);
    WrittenFields writtenFields = WrittenFields.forType(owner.getClass());
    if (value != null && WrittenFields.isScalar(value) && !(value instanceof String && isShared)) {
      return !ValueFields.isZero(value)
          && !writtenFields.isWritten(owner, field)
          && !ConstantFields.isConstant(field.field())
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
    if (field.isReadOnly()) {
      return null;
    }
    if (value == null && (copy == null || isNullWrapper(copy))) {
      // A null tree and a tree of a JSON null say the same.
      return copy == null || copy instanceof JsonNode ? null : Difference.NULL_OPTIONAL;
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

  private static Map<?, ?> toKeys(Set<?> set) {
    Map<Object, Boolean> map = LinkedHashMap.newLinkedHashMap(set.size());
    for (Object element : set) {
      map.put(element, true);
    }
    return map;
  }
}
