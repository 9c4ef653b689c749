package dev.surety.worker.fields;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.surety.sdk.json.StateCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A part of a state value as the running code writes it, with the Java object behind it. */
final class ValueNode {
  /** The class that declares the type id of a polymorphic class, or else the class itself. */
  private static final ClassValue<Class<?>> BASE_CLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          return ClassUtil.findRawSuperTypes(type, null, true).stream()
              .filter(each -> each.getDeclaredAnnotation(JsonTypeInfo.class) != null)
              .reduce(type, (subtype, supertype) -> supertype);
        }
      };

  final JsonNode json;

  /** Null for a scalar, a wrapper with a type id, and the output of some custom serializers. */
  final @Nullable Object instance;

  final Map<String, ValueNode> members = new LinkedHashMap<>();
  final List<ValueNode> elements = new ArrayList<>();

  /**
   * The stored members that the class lacks. Set by {@link StoredAlignment}, as is the next field.
   */
  final Map<String, JsonNode> unknownFields = new LinkedHashMap<>();

  /** Stored elements that reading has changed, merged or dropped. */
  final List<ValueNode> lostElements = new ArrayList<>();

  private @Nullable Object content;
  private @Nullable Location keptField;

  ValueNode(JsonNode json, @Nullable Object instance) {
    this.json = json;
    this.instance = instance;
  }

  /**
   * @param findOriginal maps a Java object to the one that it is a decoded copy of, or to itself
   */
  static ValueNode traceValue(StateCodec codec, Object value, UnaryOperator<Object> findOriginal) {
    Map<JsonPointer, Object> instancesByPointer = new HashMap<>();
    JsonNode tree = StateTrees.parseTree(codec.traceValue(value, instancesByPointer::put));
    IdentityHashMap<JsonNode, Object> instances = new IdentityHashMap<>();
    instancesByPointer.forEach(
        (pointer, instance) -> instances.put(tree.at(pointer), findOriginal.apply(instance)));
    return createNode(tree, instances);
  }

  private static ValueNode createNode(JsonNode json, IdentityHashMap<JsonNode, Object> instances) {
    var node = new ValueNode(json, json.isContainerNode() ? instances.get(json) : null);
    if (json.isArray()) {
      json.forEach(element -> node.elements.add(createNode(element, instances)));
    }
    json.forEachEntry((name, member) -> node.members.put(name, createNode(member, instances)));
    return node;
  }

  /** Whether the members are entries that the code can see, and not the properties of a class. */
  boolean isMap() {
    return json.isObject() && (instance instanceof Map || instance instanceof JsonNode);
  }

  boolean isClassInstance() {
    return json.isObject() && !isMap();
  }

  boolean isArrayShapedClass() {
    return json.isArray()
        && instance != null
        && !(instance instanceof Iterable || instance.getClass().isArray());
  }

  boolean isSet() {
    return instance instanceof Set;
  }

  /** All subtypes of a polymorphic type count as one class, as do all objects without a class. */
  Class<?> getBaseClass() {
    return instance == null ? Object.class : BASE_CLASSES.get(instance.getClass());
  }

  /** Returns a value that is equal for equal nodes, in any order of a set's elements. */
  Object getContent() {
    if (content == null) {
      content = computeContent();
    }
    return content;
  }

  boolean hasEqualContent(@Nullable ValueNode other) {
    return other != null && getContent().equals(other.getContent());
  }

  /** Whether the code has passed on this very object, unchanged. */
  boolean isSameObject(ValueNode other) {
    return isSameInstance(other) && hasEqualContent(other);
  }

  boolean isSameInstance(ValueNode other) {
    return instance != null && instance == other.instance;
  }

  Collection<ValueNode> getChildren() {
    return json.isArray() ? elements : members.values();
  }

  /** Includes {@link #lostElements}. */
  void visitChildren(Location location, BiConsumer<ValueNode, Location> visitor) {
    members.forEach((name, member) -> visitor.accept(member, location.enterMember(this, name)));
    elements.forEach(element -> visitor.accept(element, location.enterElement()));
    lostElements.forEach(element -> visitor.accept(element, location.enterElement()));
  }

  boolean containsUnknownFields() {
    return !unknownFields.isEmpty()
        || getChildren().stream().anyMatch(ValueNode::containsUnknownFields)
        || lostElements.stream().anyMatch(ValueNode::containsUnknownFields);
  }

  /** Adds an unknown field to {@link #json}, but not to the members or the content. */
  void keepField(String name, JsonNode value, Location origin) {
    ((ObjectNode) json).set(name, value);
    keptField = origin;
  }

  /** Returns the origin of any field that was kept in this node or below it, or null. */
  @Nullable Location findKeptField() {
    return keptField != null
        ? keptField
        : getChildren().stream()
            .map(ValueNode::findKeptField)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private Object computeContent() {
    if (json.isObject()) {
      Map<String, Object> contents = new HashMap<>();
      members.forEach((name, member) -> contents.put(name, member.getContent()));
      return contents;
    }
    if (json.isArray()) {
      var contents = elements.stream().map(ValueNode::getContent);
      return isSet() ? contents.collect(Collectors.toSet()) : contents.toList();
    }
    return json;
  }
}
