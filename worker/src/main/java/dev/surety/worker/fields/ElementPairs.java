package dev.surety.worker.fields;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** Finds the elements of a collection that an event has left unchanged, at any index. */
final class ElementPairs {
  private ElementPairs() {}

  /**
   * Returns the known element for each written one that is certain to be it.
   *
   * @param isStable whether a mutated instance is declared to be the same entity
   */
  static Map<ValueNode, ValueNode> pairUnchangedElements(
      ValueNode known, ValueNode written, boolean isStable) {
    Map<ValueNode, ValueNode> knownByWritten = new HashMap<>();
    IdentityHashMap<Object, ValueNode> byInstance = new IdentityHashMap<>();
    known.elements.forEach(element -> byInstance.put(element.instance, element));
    Set<ValueNode> paired = new HashSet<>();
    for (ValueNode element : written.elements) {
      ValueNode original = byInstance.get(element.instance);
      if (original != null
          && (original.isSameObject(element) || (isStable && element.instance != null))
          && paired.add(original)) {
        knownByWritten.put(element, original);
      }
    }
    // An equal element can be a new entity, or another one that the event has edited. The runtime
    // traces no instances for a value without unknown fields, where that makes no difference.
    if (!known.containsUnknownFields()) {
      pairEqualElements(known, written, knownByWritten);
    }
    return knownByWritten;
  }

  private static void pairEqualElements(
      ValueNode known, ValueNode written, Map<ValueNode, ValueNode> knownByWritten) {
    Set<ValueNode> paired = new HashSet<>(knownByWritten.values());
    Map<Object, Deque<ValueNode>> byContent = new HashMap<>();
    for (ValueNode element : known.elements) {
      if (!paired.contains(element)) {
        byContent.computeIfAbsent(element.getContent(), unused -> new ArrayDeque<>()).add(element);
      }
    }
    for (ValueNode element : written.elements) {
      Deque<ValueNode> equal = byContent.get(element.getContent());
      if (equal != null && !equal.isEmpty() && !knownByWritten.containsKey(element)) {
        knownByWritten.put(element, equal.removeFirst());
      }
    }
  }
}
