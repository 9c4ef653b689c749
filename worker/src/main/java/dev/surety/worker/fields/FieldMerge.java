package dev.surety.worker.fields;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.worker.fields.ObjectIdentities.Identity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the fate of each unknown field in the values that one event changes: it is copied to the
 * written JSON, dropped, or the event fails.
 *
 * <p>{@link #mergeValue} pairs each known object with the written one at its position. {@link
 * #finishMerge} then pairs the removed objects with the added ones, across all keys.
 */
final class FieldMerge {
  private record RemovedObject(ValueNode node, Location location, @Nullable ValueNode owner) {}

  private final ObjectIdentities identities;
  private final ReadObjects readObjects;
  private boolean hasConvertedValue;
  private final Deque<RemovedObject> removedObjects = new ArrayDeque<>();

  /** The outermost class instances that have no known counterpart, with their owners. */
  private final Map<ValueNode, @Nullable ValueNode> addedObjects = new LinkedHashMap<>();

  /** Written objects that differ from the known one at their position. */
  private final List<ValueNode> changedObjects = new ArrayList<>();

  /** Those of {@link #changedObjects} that can describe another entity than the known object. */
  private final List<ValueNode> unidentifiedObjects = new ArrayList<>();

  /**
   * @param convertsClasses whether an object may live on in one of any class, as in a migration
   */
  FieldMerge(boolean convertsClasses, ReadObjects readObjects) {
    this.readObjects = readObjects;
    identities = new ObjectIdentities(convertsClasses);
  }

  /** A null node is an absent value. */
  void mergeValue(@Nullable ValueNode known, @Nullable ValueNode written, Location root) {
    mergeNode(known, written, root, null);
  }

  /** Records that a migration has set a value without objects, which can replace any object. */
  void recordConvertedValue() {
    hasConvertedValue = true;
  }

  /** Call this after every changed value is merged. */
  void finishMerge() {
    List<RemovedObject> unpaired = new ArrayList<>();
    while (!removedObjects.isEmpty()) {
      unpaired.addAll(pairByIdentity());
    }
    var successors =
        new Successors(addedObjects.keySet(), changedObjects, unidentifiedObjects, identities);
    unpaired.forEach(removed -> pairMovedObjects(removed.node, removed.location, successors));
    for (RemovedObject removed : unpaired) {
      checkRemoval(removed.node, removed.location, removed.location, successors);
    }
  }

  /**
   * @param owner the nearest written class instance around the position, or null
   */
  private void mergeNode(
      @Nullable ValueNode known,
      @Nullable ValueNode written,
      Location location,
      @Nullable ValueNode owner) {
    if (known == null || written == null || readObjects.containsOtherObject(known, written)) {
      recordReplacement(known, written, location, owner);
    } else if (known.isClassInstance() && written.json.isObject()) {
      mergeObject(known, written, location, owner);
    } else if (known.isMap() && written.json.isObject()) {
      for (String name : listMemberNames(known, written)) {
        Location entry = location.enterMember(known, name);
        mergeNode(known.members.get(name), written.members.get(name), entry, owner);
      }
    } else if (known.json.isArray() && written.json.isArray()) {
      mergeArray(known, written, location.enterElement(), owner);
    } else {
      recordReplacement(known, written, location, owner);
    }
  }

  private void mergeObject(
      ValueNode known, ValueNode written, Location location, @Nullable ValueNode owner) {
    String identityField = location.findIdentityField(known);
    if (identityField != null
        && !identities
            .getIdentity(known, identityField)
            .equals(identities.getIdentity(written, identityField))) {
      recordReplacement(known, written, location, owner);
      return;
    }
    boolean isEqual = known.hasEqualContent(written);
    // A new instance can describe another entity, even if all of its known fields are equal.
    boolean isSameEntity =
        identityField != null || location.isStable() || known.isSameObject(written);
    if (!isEqual) {
      changedObjects.add(written);
      if (identities.convertsClasses() || !(isSameEntity || known.isSameInstance(written))) {
        unidentifiedObjects.add(written);
      }
    }
    known.unknownFields.forEach(
        (name, value) -> {
          Location field = location.enterMember(known, name);
          if (field.isRemoved() || written.members.containsKey(name)) {
            return;
          }
          if (isSameEntity || field.isStable()) {
            written.keepField(name, value, field);
          } else if (!value.isNull()) {
            throw field.createFailure(
                isEqual
                    ? "the event replaces its object with a new instance"
                    : "the event changes its object",
                location.describeStableObject());
          }
        });
    for (String name : listMemberNames(known, written)) {
      Location member = location.enterMember(known, name);
      mergeNode(known.members.get(name), written.members.get(name), member, written);
    }
  }

  private void mergeArray(
      ValueNode known, ValueNode written, Location location, @Nullable ValueNode owner) {
    known.lostElements.forEach(element -> refuseLostElement(element, location));
    Map<ValueNode, ValueNode> knownByWritten =
        ElementPairs.pairUnchangedElements(known, written, location.isStable());
    if (isEditedInPlace(known, written, knownByWritten)) {
      for (int index = 0; index < known.elements.size(); index++) {
        if (hasStablePosition(known.elements.get(index), location)) {
          knownByWritten.putIfAbsent(written.elements.get(index), known.elements.get(index));
        }
      }
    }
    written.elements.forEach(each -> mergeNode(knownByWritten.get(each), each, location, owner));
    Set<ValueNode> paired = new HashSet<>(knownByWritten.values());
    known.elements.stream()
        .filter(element -> !paired.contains(element))
        .forEach(element -> recordReplacement(element, null, location, owner));
  }

  /** Whether the list has not shrunk, and each unchanged element is at its index. */
  private static boolean isEditedInPlace(
      ValueNode known, ValueNode written, Map<ValueNode, ValueNode> knownByWritten) {
    return !known.isSet()
        && written.elements.size() >= known.elements.size()
        && IntStream.range(0, written.elements.size())
            .allMatch(
                index -> {
                  ValueNode paired = knownByWritten.get(written.elements.get(index));
                  return paired == null
                      || (index < known.elements.size()
                          && paired.equals(known.elements.get(index)));
                });
  }

  private static boolean hasStablePosition(ValueNode element, Location location) {
    return location.hasStableIndex(0)
        || element.unknownFields.keySet().stream()
            .anyMatch(name -> location.enterMember(element, name).hasStableIndex(1));
  }

  private void recordReplacement(
      @Nullable ValueNode known,
      @Nullable ValueNode written,
      Location location,
      @Nullable ValueNode owner) {
    if (known != null && known.isClassInstance()) {
      removedObjects.add(new RemovedObject(known, location, owner));
    } else if (known != null) {
      known.visitChildren(location, (child, at) -> recordReplacement(child, null, at, owner));
    }
    if (written != null && written.isClassInstance()) {
      addedObjects.put(written, owner);
    } else if (written != null) {
      written.getChildren().forEach(child -> recordReplacement(null, child, location, owner));
    }
  }

  /**
   * Merges each removed object with the only added one that has its declared identity and its
   * owner, which can remove and add further objects. Returns the others.
   */
  private List<RemovedObject> pairByIdentity() {
    record Key(Identity identity, @Nullable ValueNode owner) {}
    List<RemovedObject> removed = List.copyOf(removedObjects);
    removedObjects.clear();
    List<RemovedObject> unpaired = new ArrayList<>();
    Map<Key, List<RemovedObject>> sources = new LinkedHashMap<>();
    Set<String> fields = new HashSet<>();
    for (RemovedObject each : removed) {
      String field = each.location.findIdentityField(each.node);
      if (field == null) {
        unpaired.add(each);
      } else {
        fields.add(field);
        var key = new Key(identities.getIdentity(each.node, field), each.owner);
        sources.computeIfAbsent(key, unused -> new ArrayList<>()).add(each);
      }
    }
    Map<Key, List<ValueNode>> targets = new HashMap<>();
    for (String field : fields) {
      addedObjects.forEach(
          (added, owner) ->
              targets
                  .computeIfAbsent(
                      new Key(identities.getIdentity(added, field), owner),
                      unused -> new ArrayList<>())
                  .add(added));
    }
    sources.forEach(
        (key, objects) -> {
          List<ValueNode> added = targets.getOrDefault(key, List.of());
          if (added.size() > 1) {
            // The instance itself keeps its fields anyway, and its edited copy needs them too.
            added =
                added.stream().filter(each -> !objects.getFirst().node.isSameObject(each)).toList();
          }
          if (objects.size() == 1 && added.size() == 1) {
            RemovedObject source = objects.getFirst();
            addedObjects.remove(added.getFirst());
            mergeObject(source.node, added.getFirst(), source.location, key.owner);
          } else {
            unpaired.addAll(objects);
          }
        });
    return unpaired;
  }

  /** An object that the code has passed on unchanged keeps its fields at its new position. */
  private void pairMovedObjects(ValueNode known, Location location, Successors successors) {
    List<ValueNode> moved = successors.takeSameObjects(known);
    moved.forEach(written -> mergeObject(known, written, location, null));
    if (moved.isEmpty()) {
      known.visitChildren(location, (child, at) -> pairMovedObjects(child, at, successors));
    }
  }

  /**
   * Throws if a removed object with an unknown field may live on in another object.
   *
   * @param outermost the location of the outermost removed object around {@code known}
   */
  private void checkRemoval(
      ValueNode known, Location location, Location outermost, Successors successors) {
    // A migration can convert every name and every identity.
    String identityField = identities.convertsClasses() ? null : location.findIdentityField(known);
    if ((identityField == null && successors.hasMoved(known))
        || (location.isIdentifiedByKey() && !identities.convertsClasses())
        || (identityField != null && !successors.containsIdentity(known, identityField))) {
      known.visitChildren(location, (child, at) -> checkCarriedObjects(child, at, successors));
      return;
    }
    if (identityField != null || hasConvertedValue || successors.containsClassOf(known)) {
      Map<String, String> remedies =
          identityField == null ? outermost.describeIdentities() : Map.of();
      refuseUnknownFields(
          known,
          location,
          field ->
              field.createFailure(
                  "the event removes its object and adds or changes one of that class", remedies));
    }
    known.visitChildren(location, (child, at) -> checkRemoval(child, at, outermost, successors));
  }

  /**
   * The entity around {@code known} is gone, but the code can have set its instance elsewhere, or a
   * copy with its declared identity.
   */
  private static void checkCarriedObjects(
      ValueNode known, Location location, Successors successors) {
    String identityField = known.isClassInstance() ? location.findIdentityField(known) : null;
    if ((!successors.hasMoved(known) && successors.containsChangedInstance(known))
        || (identityField != null && successors.containsAddedIdentity(known, identityField))) {
      refuseUnknownFields(
          known,
          location,
          field ->
              field.createFailure(
                  "the event changes its object and moves it to another entity", Map.of()));
    }
    known.visitChildren(location, (child, at) -> checkCarriedObjects(child, at, successors));
  }

  private static void refuseLostElement(ValueNode lost, Location location) {
    refuseUnknownFields(
        lost,
        location,
        field ->
            field.createFailure("reading the collection changes or merges its elements", Map.of()));
    lost.visitChildren(location, FieldMerge::refuseLostElement);
  }

  private static void refuseUnknownFields(
      ValueNode known, Location location, Function<Location, RuntimeException> createFailure) {
    for (Map.Entry<String, JsonNode> unknown : known.unknownFields.entrySet()) {
      Location field = location.enterMember(known, unknown.getKey());
      if (!unknown.getValue().isNull() && !field.isRemoved()) {
        throw createFailure.apply(field);
      }
    }
  }

  private static Set<String> listMemberNames(ValueNode known, ValueNode written) {
    Set<String> names = new LinkedHashSet<>(known.members.keySet());
    names.addAll(written.members.keySet());
    return names;
  }
}
