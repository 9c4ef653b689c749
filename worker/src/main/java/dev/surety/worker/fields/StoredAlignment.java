package dev.surety.worker.fields;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.json.StateCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the unknown fields: those of a stored value that its decoded value does not write. */
final class StoredAlignment {
  private StoredAlignment() {}

  /** Adds the unknown fields of {@code stored} to {@code known}, which was decoded from it. */
  static void alignNode(JsonNode stored, ValueNode known) {
    if (stored.isArray() && known.json.isArray()) {
      alignElements(stored, known);
    } else if (known.json.isObject()) {
      stored.forEachEntry(
          (name, value) -> {
            ValueNode member = findMember(known, name);
            if (member != null) {
              alignNode(value, member);
            } else if (!known.isMap()) {
              known.unknownFields.put(name, value);
            }
          });
    }
  }

  /** For JSON that has no decoded value: splits it by the properties that {@code sample} has. */
  static ValueNode projectNode(JsonNode stored, @Nullable ValueNode sample) {
    if (sample == null || stored.getNodeType() != sample.json.getNodeType()) {
      return new ValueNode(stored.isContainerNode() ? StateTrees.createText(stored) : stored, null);
    }
    var node = new ValueNode(stored, sample.instance);
    Collection<ValueNode> samples = selectSamples(sample.getChildren());
    if (stored.isArray()) {
      stored.forEach(element -> node.elements.add(projectNode(element, samples)));
    }
    stored.forEachEntry(
        (name, value) -> {
          ValueNode member = findMember(sample, name);
          if (member != null) {
            node.members.put(name, projectNode(value, member));
          } else if (sample.isMap()) {
            node.members.put(name, projectNode(value, samples));
          } else {
            node.unknownFields.put(name, value);
          }
        });
    return node;
  }

  private static ValueNode projectNode(JsonNode stored, Collection<ValueNode> samples) {
    Comparator<ValueNode> byOverlap =
        Comparator.comparingLong(sample -> countCommonNames(stored, sample));
    return projectNode(stored, samples.stream().max(byOverlap).orElse(null));
  }

  /** Returns one node for each set of member names. */
  private static Collection<ValueNode> selectSamples(Collection<ValueNode> nodes) {
    Map<Set<String>, ValueNode> samples = new HashMap<>();
    nodes.forEach(node -> samples.putIfAbsent(node.members.keySet(), node));
    return samples.values();
  }

  /** A set or a constructor can reorder the elements, so their known fields identify them. */
  private static void alignElements(JsonNode stored, ValueNode known) {
    if (known.isArrayShapedClass() && stored.size() > known.elements.size()) {
      alignArrayShapedClass(stored, known);
      return;
    }
    if (stored.valueStream().noneMatch(JsonNode::isContainerNode)) {
      return;
    }
    List<ValueNode> elements = known.elements;
    boolean mayKeepIndexes = !known.isSet() && stored.size() == elements.size();
    Set<Integer> storedIndexes = createIndexSet(stored.size());
    Set<Integer> knownIndexes = createIndexSet(elements.size());
    if (!mayKeepIndexes
        || !knownIndexes.stream().allMatch(at -> isCompatible(stored.get(at), elements.get(at)))) {
      alignCompatibleElements(stored, elements, storedIndexes, knownIndexes);
    }
    if (mayKeepIndexes && storedIndexes.equals(knownIndexes)) {
      knownIndexes.forEach(index -> alignNode(stored.get(index), elements.get(index)));
    } else {
      Collection<ValueNode> samples = selectSamples(elements);
      storedIndexes.forEach(
          index -> known.lostElements.add(projectNode(stored.get(index), samples)));
    }
  }

  /** The further properties of {@code JsonFormat.Shape.ARRAY} have their indexes as names. */
  private static void alignArrayShapedClass(JsonNode stored, ValueNode known) {
    var excess = new ValueNode(stored, known.instance);
    for (int index = 0; index < stored.size(); index++) {
      if (index < known.elements.size()) {
        alignNode(stored.get(index), known.elements.get(index));
      } else {
        excess.unknownFields.put(Integer.toString(index), stored.get(index));
      }
    }
    known.lostElements.add(excess);
  }

  /** Removes each aligned pair from {@code storedIndexes} and {@code knownIndexes}. */
  private static void alignCompatibleElements(
      JsonNode stored,
      List<ValueNode> elements,
      Set<Integer> storedIndexes,
      Set<Integer> knownIndexes) {
    Set<String> scalarNames = findCommonScalarNames(stored, elements);
    Map<List<JsonNode>, Set<Integer>> buckets = new HashMap<>();
    for (int index : storedIndexes) {
      List<JsonNode> scalars = scalarNames.stream().map(stored.get(index)::get).toList();
      buckets.computeIfAbsent(scalars, unused -> new LinkedHashSet<>()).add(index);
    }
    // An element that omits a null is also compatible with one that has a value there.
    List<Integer> largestFirst = new ArrayList<>(knownIndexes);
    largestFirst.sort(Comparator.comparingInt(index -> -elements.get(index).members.size()));
    for (int knownIndex : largestFirst) {
      ValueNode element = elements.get(knownIndex);
      List<JsonNode> scalars = scalarNames.stream().map(element.json::get).toList();
      Set<Integer> bucket = buckets.getOrDefault(scalars, Set.of());
      bucket.stream()
          .filter(index -> isCompatible(stored.get(index), element))
          .max(Comparator.comparingLong(index -> countCommonNames(stored.get(index), element)))
          .ifPresent(
              index -> {
                alignNode(stored.get(index), element);
                bucket.remove(index);
                storedIndexes.remove(index);
                knownIndexes.remove(knownIndex);
              });
    }
  }

  private static Set<String> findCommonScalarNames(JsonNode stored, List<ValueNode> elements) {
    Set<String> names = new TreeSet<>();
    stored.get(0).fieldNames().forEachRemaining(names::add);
    stored.forEach(element -> names.removeIf(name -> !element.path(name).isValueNode()));
    elements.forEach(element -> names.removeIf(name -> !element.json.path(name).isValueNode()));
    return names;
  }

  /** Whether the fields that both have are equal. */
  private static boolean isCompatible(JsonNode stored, ValueNode known) {
    if (stored.isObject() && known.json.isObject()) {
      return (!known.isMap() || stored.size() == countCommonNames(stored, known))
          && stored
              .propertyStream()
              .allMatch(
                  field -> {
                    ValueNode member = findMember(known, field.getKey());
                    return member == null || isCompatible(field.getValue(), member);
                  });
    }
    if (stored.isArray() && known.json.isArray() && stored.size() == known.elements.size()) {
      return IntStream.range(0, stored.size())
          .allMatch(
              index ->
                  isCompatible(stored.get(index), known.elements.get(index))
                      || (known.isSet()
                          && known.elements.stream()
                              .anyMatch(element -> isCompatible(stored.get(index), element))));
    }
    return stored.equals(known.json);
  }

  private static long countCommonNames(JsonNode stored, ValueNode known) {
    return stored.propertyStream().filter(each -> findMember(known, each.getKey()) != null).count();
  }

  private static @Nullable ValueNode findMember(ValueNode known, String storedName) {
    ValueNode member = known.members.get(storedName);
    return member != null || known.instance == null || known.isMap()
        ? member
        : known.members.get(StateCodec.findAliasedName(known.instance.getClass(), storedName));
  }

  private static Set<Integer> createIndexSet(int size) {
    return new LinkedHashSet<>(IntStream.range(0, size).boxed().toList());
  }
}
