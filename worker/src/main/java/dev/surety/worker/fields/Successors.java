package dev.surety.worker.fields;

import dev.surety.worker.fields.ObjectIdentities.Identity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The written objects, at any depth, that can be the successors of an event's removed objects. */
final class Successors {
  private record Content(Class<?> baseClass, Object content) {}

  private final ObjectIdentities identities;
  private final List<ValueNode> changedObjects;
  private final Set<ValueNode> addedObjects = new HashSet<>();
  private final Set<ValueNode> movedObjects = new HashSet<>();
  private final IdentityHashMap<Object, List<ValueNode>> addedByInstance = new IdentityHashMap<>();
  private final Map<Class<?>, Integer> addedCounts = new HashMap<>();
  private final Set<Content> changedContents = new HashSet<>();
  private final Map<String, Set<Identity>> identitiesByField = new HashMap<>();
  private final Map<String, Set<Identity>> addedIdentitiesByField = new HashMap<>();

  /**
   * @param changedObjects those that differ from the known object at their position
   * @param unidentifiedObjects those of them that can describe another entity than that object
   */
  Successors(
      Collection<ValueNode> outermostAdded,
      List<ValueNode> changedObjects,
      List<ValueNode> unidentifiedObjects,
      ObjectIdentities identities) {
    this.identities = identities;
    this.changedObjects = changedObjects;
    for (ValueNode added : outermostAdded.stream().flatMap(Successors::listObjects).toList()) {
      addedObjects.add(added);
      addedCounts.merge(identities.getBaseClass(added), 1, Integer::sum);
      addedByInstance.computeIfAbsent(added.instance, unused -> new ArrayList<>()).add(added);
    }
    unidentifiedObjects.forEach(
        each -> addedCounts.merge(identities.getBaseClass(each), 1, Integer::sum));
    changedObjects.forEach(changed -> changedContents.add(getContent(changed)));
  }

  /** Returns the added objects that are {@code known} itself, which then succeed no other. */
  List<ValueNode> takeSameObjects(ValueNode known) {
    if (known.instance == null) {
      return List.of();
    }
    List<ValueNode> same =
        addedByInstance.getOrDefault(known.instance, List.of()).stream()
            .filter(added -> addedObjects.contains(added) && known.isSameObject(added))
            .toList();
    for (ValueNode taken : same.stream().flatMap(Successors::listObjects).toList()) {
      movedObjects.add(known);
      if (addedObjects.remove(taken)) {
        addedCounts.merge(identities.getBaseClass(taken), -1, Integer::sum);
      }
    }
    return same;
  }

  boolean containsChangedInstance(ValueNode known) {
    return known.instance != null
        && addedByInstance.getOrDefault(known.instance, List.of()).stream()
            .anyMatch(added -> !known.hasEqualContent(added));
  }

  /** Whether {@link #takeSameObjects} has found {@code known}. */
  boolean hasMoved(ValueNode known) {
    return movedObjects.contains(known);
  }

  /** Whether an object of its class has its value in {@code field}, or has none there. */
  boolean containsIdentity(ValueNode known, String field) {
    Set<Identity> written =
        identitiesByField.computeIfAbsent(
            field,
            unused ->
                Stream.concat(addedObjects.stream(), changedObjects.stream())
                    .map(object -> identities.getIdentity(object, field))
                    .collect(Collectors.toSet()));
    return written.contains(identities.getIdentity(known, field))
        || written.contains(new Identity(identities.getBaseClass(known), field, null));
  }

  /** Whether a new instance of its class, without a known counterpart, has its {@code field}. */
  boolean containsAddedIdentity(ValueNode known, String field) {
    return addedIdentitiesByField
        .computeIfAbsent(
            field,
            unused ->
                addedObjects.stream()
                    .map(object -> identities.getIdentity(object, field))
                    .collect(Collectors.toSet()))
        .contains(identities.getIdentity(known, field));
  }

  /** Whether an object of its class was added or replaced, or has changed to its content. */
  boolean containsClassOf(ValueNode known) {
    return addedCounts.getOrDefault(identities.getBaseClass(known), 0) > 0
        || changedContents.contains(getContent(known));
  }

  private Content getContent(ValueNode object) {
    return new Content(identities.getBaseClass(object), object.getContent());
  }

  private static Stream<ValueNode> listObjects(ValueNode node) {
    Stream<ValueNode> inner = node.getChildren().stream().flatMap(Successors::listObjects);
    return node.isClassInstance() ? Stream.concat(Stream.of(node), inner) : inner;
  }
}
