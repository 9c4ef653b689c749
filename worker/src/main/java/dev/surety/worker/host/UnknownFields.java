package dev.surety.worker.host;

import static dev.surety.worker.host.StateTrees.isDefaultValue;
import static dev.surety.worker.host.StateTrees.parseTree;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.StateKey;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fields of newer code in the state values that one event of rolled back code changes. A
 * field stays in an object that is updated, and goes with one that is removed. If the object may
 * have been replaced or moved, either choice can be wrong, so the event fails.
 *
 * <p>It merges three trees: {@code stored} is the committed value, {@code known} is what the older
 * class keeps of that, and {@code written} is the event's value.
 */
final class UnknownFields {
  private static final JsonNode MISSING = MissingNode.getInstance();

  private final Map<String, StateKey<?>> readKeys = new HashMap<>();
  private final Map<String, StateKey<?>> writtenKeys = new HashMap<>();

  /** The keys that were removed, or set before they were read. */
  private final Set<String> replacedNames = new HashSet<>();

  /** The path of an unknown field of a removed object, by the names of the object's known ones. */
  private final Map<Set<String>, String> removedFields = new LinkedHashMap<>();

  /** The field names of each added object. */
  private final Set<Set<String>> addedObjects = new HashSet<>();

  private final CodeRevision revision;

  /**
   * @param revision the running code
   */
  UnknownFields(CodeRevision revision) {
    this.revision = revision;
  }

  void recordGet(StateKey<?> key) {
    readKeys.put(key.name(), key);
  }

  void recordSet(StateKey<?> key) {
    writtenKeys.put(key.name(), key);
    if (!readKeys.containsKey(key.name())) {
      replacedNames.add(key.name());
    }
  }

  void recordRemove(StateKey<?> key) {
    replacedNames.add(key.name());
  }

  /** Returns the value to commit for a changed key. An empty value is an absent one. */
  ByteString mergeValue(String name, @Nullable StateEntry entry, ByteString writtenJson) {
    StateKey<?> key = (writtenJson.isEmpty() ? readKeys : writtenKeys).get(name);
    if (key == null) {
      return writtenJson;
    }
    ByteString storedJson = entry == null ? ByteString.EMPTY : entry.getValueJson();
    JsonNode stored = storedJson.isEmpty() ? MISSING : parseTree(storedJson.toByteArray());
    JsonNode written = writtenJson.isEmpty() ? MISSING : parseTree(writtenJson.toByteArray());
    JsonNode known = stored.isContainerNode() ? readKnown(key, storedJson.toByteArray()) : stored;
    if (entry != null && !EntryWriters.mayHaveNewerWriter(entry, revision)) {
      stored = known; // A deploy has removed the other fields.
    }
    JsonNode merged = written.deepCopy();
    mergeNode(name, stored, known, merged, replacedNames.contains(name));
    if (merged.equals(written)) {
      return writtenJson;
    }
    byte[] mergedJson = StateTrees.encodeTree(merged);
    if (!readKnown(key, mergedJson).equals(readKnown(key, writtenJson.toByteArray()))) {
      throw createFailure(name, "keeping it would change the value that was set");
    }
    return ByteString.copyFrom(mergedJson);
  }

  /** Call this after every changed key is merged. */
  void checkRemovedObjects() {
    removedFields.forEach(
        (names, path) -> {
          if (addedObjects.contains(names)) {
            throw createFailure(path, "the event removes its object and adds one of that class");
          }
        });
  }

  /** Adds the unknown fields to {@code written}. */
  private void mergeNode(
      String path, JsonNode stored, JsonNode known, JsonNode written, boolean replaced) {
    if (known.isObject() && written instanceof ObjectNode object) {
      mergeObject(path, stored, known, object, replaced || mayBeReplaced(known, written));
    } else if (known.isArray() && written instanceof ArrayNode array) {
      mergeArray(path, stored, known, array, replaced);
    } else {
      recordRemoved(path, stored, known);
      recordAdded(written);
    }
  }

  private void mergeObject(
      String path, JsonNode stored, JsonNode known, ObjectNode written, boolean replaced) {
    Set<String> names = getFieldNames(known);
    names.addAll(getFieldNames(written));
    for (String name : names) {
      mergeNode(
          path + "." + name, stored.path(name), known.path(name), written.path(name), replaced);
    }
    for (Map.Entry<String, JsonNode> field : stored.properties()) {
      if (!names.contains(field.getKey())) {
        if (replaced && !isDefaultValue(field.getValue())) {
          throw createFailure(
              path + "." + field.getKey(), "the event may replace its object with another");
        }
        written.set(field.getKey(), field.getValue());
      }
    }
  }

  /** An element has no identity but its known fields, so a changed one is removed and added. */
  private void mergeArray(
      String path, JsonNode stored, JsonNode known, ArrayNode written, boolean replaced) {
    Map<JsonNode, Deque<JsonNode>> storedByKnown = matchElements(path, stored, known);
    Map<JsonNode, JsonNode> keptByKnown = new HashMap<>();
    for (JsonNode element : written) {
      Deque<JsonNode> candidates = storedByKnown.get(element);
      if (candidates == null || candidates.isEmpty()) {
        recordAdded(element);
      } else {
        JsonNode knownElement = element.deepCopy();
        keptByKnown.merge(
            knownElement,
            candidates.getFirst(),
            (first, next) -> first.equals(next) ? first : MISSING);
        mergeNode(path + "[]", candidates.removeFirst(), knownElement, element, replaced);
      }
    }
    storedByKnown.forEach(
        (knownElement, removedElements) -> {
          for (JsonNode removed : removedElements) {
            if (!keptByKnown.getOrDefault(knownElement, removed).equals(removed)) {
              throw createFailure(path + "[]", "the event removes one of several equal elements");
            }
            recordRemoved(path + "[]", removed, knownElement);
          }
        });
  }

  private void recordRemoved(String path, JsonNode stored, JsonNode known) {
    if (known.isArray()) {
      mergeArray(path, stored, known, ((ArrayNode) known).arrayNode(), /* replaced= */ false);
    }
    for (Map.Entry<String, JsonNode> field : stored.properties()) {
      String fieldPath = path + "." + field.getKey();
      if (known.has(field.getKey())) {
        recordRemoved(fieldPath, field.getValue(), known.path(field.getKey()));
      } else if (!isDefaultValue(field.getValue())) {
        removedFields.putIfAbsent(getFieldNames(known), fieldPath);
      }
    }
  }

  private void recordAdded(JsonNode written) {
    if (written.isObject()) {
      addedObjects.add(getFieldNames(written));
    }
    written.forEach(this::recordAdded);
  }

  /**
   * Other text can be another entity's id or date. A reset can start another period, and so can a
   * number that decreases while a second one changes.
   */
  private static boolean mayBeReplaced(JsonNode known, JsonNode written) {
    int changedNumberCount = 0;
    boolean hasDecrease = false;
    for (Map.Entry<String, JsonNode> field : known.properties()) {
      JsonNode before = field.getValue();
      JsonNode after = written.get(field.getKey());
      if (after == null || before.equals(after)) {
        continue;
      }
      if (!isDefaultValue(before) && (isDefaultValue(after) || before.isTextual())) {
        return true;
      }
      BigDecimal oldNumber = StateTrees.findNumber(before);
      BigDecimal newNumber = StateTrees.findNumber(after);
      if (oldNumber != null && newNumber != null) {
        changedNumberCount++;
        hasDecrease |= newNumber.compareTo(oldNumber) < 0;
      }
    }
    return hasDecrease && changedNumberCount > 1;
  }

  /** Groups the stored elements by their known form. A set can have reordered them. */
  private static Map<JsonNode, Deque<JsonNode>> matchElements(
      String path, JsonNode stored, JsonNode known) {
    boolean hasUnknownFields = !listFieldPaths(known).containsAll(listFieldPaths(stored));
    List<JsonNode> unmatched = new ArrayList<>();
    (hasUnknownFields ? stored : known).forEach(unmatched::add);
    Map<JsonNode, Deque<JsonNode>> storedByKnown = new LinkedHashMap<>();
    for (int knownIndex = known.size() - 1; knownIndex >= 0; knownIndex--) {
      JsonNode element = known.path(knownIndex);
      for (int index = unmatched.size() - 1; index >= 0; index--) {
        if (haveEqualCommonFields(element, unmatched.get(index))) {
          storedByKnown
              .computeIfAbsent(element, unused -> new ArrayDeque<>())
              .addFirst(unmatched.remove(index));
          break;
        }
      }
    }
    if (!unmatched.isEmpty()) {
      throw createFailure(path + "[]", "reading the collection changes or merges its elements");
    }
    return storedByKnown;
  }

  private static boolean haveEqualCommonFields(JsonNode known, JsonNode stored) {
    if (known.isObject() && stored.isObject()) {
      return known.properties().stream()
          .filter(field -> stored.has(field.getKey()))
          .allMatch(field -> haveEqualCommonFields(field.getValue(), stored.path(field.getKey())));
    }
    if (known.isArray() && stored.isArray() && known.size() == stored.size()) {
      return IntStream.range(0, known.size())
          .allMatch(index -> haveEqualCommonFields(known.path(index), stored.path(index)));
    }
    return known.equals(stored);
  }

  /** The paths have no array indexes. */
  private static Set<String> listFieldPaths(JsonNode value) {
    Set<String> paths = new HashSet<>();
    if (value.isArray()) {
      value.forEach(element -> paths.addAll(listFieldPaths(element)));
    }
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      paths.add(field.getKey());
      listFieldPaths(field.getValue()).forEach(path -> paths.add(field.getKey() + "." + path));
    }
    return paths;
  }

  private static Set<String> getFieldNames(JsonNode object) {
    Set<String> names = new HashSet<>();
    object.fieldNames().forEachRemaining(names::add);
    return names;
  }

  private static <T> JsonNode readKnown(StateKey<T> key, byte[] json) {
    return parseTree(key.encodeValue(key.decodeValue(json)));
  }

  private static IllegalStateException createFailure(String path, String reason) {
    return new IllegalStateException(
        ("state \"%s\": has data that only a higher version or a newer build knows, and %s."
                + " Deploy that again, or give this code a version above it to drop the data")
            .formatted(path, reason));
  }
}
