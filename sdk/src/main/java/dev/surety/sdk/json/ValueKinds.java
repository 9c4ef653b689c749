package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URL;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a comparison has to know about the JDK's and Jackson's scalars and containers. */
final class ValueKinds {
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

  private ValueKinds() {}

  /** Returns whether every value of {@code type} is read back equal. */
  static boolean isLosslessScalar(Class<?> type) {
    return type.isPrimitive() || LOSSLESS_SCALARS.contains(type);
  }

  static boolean isWrittenAsHashCode(@Nullable Object key) {
    if (key == null || isLosslessScalar(key.getClass())) {
      return false;
    }
    String defaultText = key.getClass().getName() + '@' + Integer.toHexString(key.hashCode());
    return defaultText.equals(key.toString())
        && DataCodec.decodeTree("key", DataCodec.encode("key", Map.of(key, 0))).has(defaultText);
  }

  /** Returns whether {@code value} is the object that its type reads for a JSON null. */
  static boolean isNullWrapper(@Nullable Object value) {
    return value instanceof JsonNode tree
        ? tree.isNull()
        : Stream.of(
                Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty())
            .anyMatch(empty -> empty.equals(value));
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
  static boolean hasComparator(Object value) {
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

  /**
   * Whether later changes to {@code copy} would give another order or size than to {@code value}.
   */
  static boolean losesOrderOrBound(Object value, Object copy) {
    return switch (value) {
      case LinkedHashMap<?, ?> map ->
          (map.getClass() == LinkedHashMap.class || map.getClass() != copy.getClass())
              && (hasAccessOrder(map) || removesEldestEntry(map.getClass()));
      case BlockingQueue<?> queue ->
          queue.remainingCapacity() < Integer.MAX_VALUE - queue.size()
              && !(copy instanceof BlockingQueue<?> other
                  && other.remainingCapacity() == queue.remainingCapacity());
      default -> false;
    };
  }

  /** Requires {@code type} to be {@link LinkedHashMap} or a subclass. */
  private static boolean removesEldestEntry(Class<?> type) {
    return type != LinkedHashMap.class
        && (Arrays.stream(type.getDeclaredMethods())
                .anyMatch(method -> method.getName().equals("removeEldestEntry"))
            || removesEldestEntry(type.getSuperclass()));
  }

  /** No accessor shows it, but a clone has it too. */
  @SuppressWarnings("unchecked")
  private static boolean hasAccessOrder(Map<?, ?> map) {
    var clone = (Map<Object, Object>) ((LinkedHashMap<?, ?>) map).clone();
    clone.clear();
    clone.put(0, 0);
    clone.put(1, 1);
    clone.put(0, 0);
    return !clone.keySet().stream().findFirst().equals(Optional.of(0));
  }

  /** An unmodifiable or synchronized view shows its comparator only in its spliterator. */
  private static @Nullable Comparator<?> findComparator(Spliterator<?> elements) {
    return elements.hasCharacteristics(Spliterator.SORTED) ? elements.getComparator() : null;
  }

  private static boolean isHeap(Object container) {
    return container instanceof PriorityQueue || container instanceof PriorityBlockingQueue;
  }

  static boolean isLock(Object value) {
    return value.getClass() == Object.class
        || value instanceof Lock
        || value instanceof ReadWriteLock;
  }

  /** As a list, a set would start to accept duplicates, and a heap would poll in another order. */
  static boolean haveSameBehavior(Object container, Object copy) {
    return container instanceof Collection
        ? copy instanceof Collection
            && container instanceof Set == copy instanceof Set
            && isHeap(container) == isHeap(copy)
        : (container instanceof Map.Entry && copy instanceof Map.Entry)
            || (container instanceof Object[] && copy instanceof Object[]);
  }

  static boolean areOpaqueValuesEqual(Object value, Object copy) {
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
}
