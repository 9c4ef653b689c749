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

  /** Returns the known element for each written one that is certain to be it. */
  static Map<ValueNode, ValueNode> pairUnchangedElements(ValueNode known, ValueNode written) {
    Map<ValueNode, ValueNode> knownByWritten = new HashMap<>();
    IdentityHashMap<Object, ValueNode> byInstance = new IdentityHashMap<>();
    known.elements.forEach(element -> byInstance.put(element.instance, element));
    Set<ValueNode> paired = new HashSet<>();
    for (ValueNode element : written.elements) {
      ValueNode original = byInstance.get(element.instance);
      if (original != null && original.isSameObject(element) && paired.add(original)) {
        knownByWritten.put(element, original);
      }
    }
    Map<Object, Deque<ValueNode>> byContent = new HashMap<>();
    for (ValueNode element : known.elements) {
      if (!paired.contains(element)) {
        byContent.computeIfAbsent(element.getContent(), unused -> new ArrayDeque<>()).add(element);
      }
    }
    if (!known.hasEqualContent(written)) {
      byContent.values().removeIf(ElementPairs::differInStoredJson);
    }
    for (ValueNode element : written.elements) {
      Deque<ValueNode> equal = byContent.get(element.getContent());
      if (equal != null && !equal.isEmpty() && !knownByWritten.containsKey(element)) {
        knownByWritten.put(element, equal.removeFirst());
      }
    }
    return knownByWritten;
  }

  /** Nothing tells which of such elements a written copy stands for. */
  private static boolean differInStoredJson(Deque<ValueNode> equal) {
    return equal.stream().anyMatch(each -> !each.storedJson.equals(equal.getFirst().storedJson));
  }
}
