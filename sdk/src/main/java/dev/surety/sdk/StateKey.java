package dev.surety.sdk;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.surety.sdk.json.FieldPath;
import dev.surety.sdk.json.StateCodec;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The name and type of one value in a processor's per-stream state.
 *
 * <p>Another build may have stored fields that this type lacks. They stay in an object that the
 * code has read and sets again unchanged, and go with a removed one. An event that changes such an
 * object, or replaces it with a new instance, fails unless the key declares {@link
 * #withRemovedFields} or {@link #withStableIdentity}.
 *
 * <ul>
 *   <li>An unknown field whose value is null never fails the event.
 *   <li>If an event removes an object and adds one of the same class, as when it edits an element
 *       of a list, the pair counts as one changed object. So it does if the event replaces one of
 *       that class that has no declared identity. The subtypes of a polymorphic type are one class.
 *   <li>An object is unchanged only if the code passes on the instance that {@code get} returned,
 *       to any position or key. A new one with equal fields can be the next invoice for the same
 *       amount.
 *   <li>A {@code JsonNode}, a map and a class with {@code @JsonAnySetter} show every field, so they
 *       are stored as they are set. {@code @JsonIgnoreProperties} declares nothing.
 *   <li>A value that release 0.3.0 stored for a lower processor version keeps only the unknown
 *       fields of the objects that have a declared identity.
 * </ul>
 */
public final class StateKey<T> {
  private final String name;
  private final Type type;
  private final String description;
  private final List<String> removedFields;
  private final List<String> stableIdentities;

  private StateKey(
      String name, Type type, List<String> removedFields, List<String> stableIdentities) {
    this.removedFields = removedFields;
    this.stableIdentities = stableIdentities;
    this.name = Objects.requireNonNull(name, "name");
    this.type = Objects.requireNonNull(type, "type");
    description = "state key \"" + name + "\"";
  }

  public static <T> StateKey<T> of(String name, Class<T> type) {
    return new StateKey<>(name, type, List.of(), List.of());
  }

  /** For a generic type: {@code StateKey.of("ids", new TypeReference<List<String>>() {})}. */
  public static <T> StateKey<T> of(String name, TypeReference<T> type) {
    return new StateKey<>(name, type.getType(), List.of(), List.of());
  }

  /**
   * Returns the key {@code NAME/id} with the same type and declarations, for one value per entity.
   */
  public StateKey<T> forId(String id) {
    return new StateKey<>(
        name + '/' + Objects.requireNonNull(id, "id"), type, removedFields, stableIdentities);
  }

  /**
   * Returns a key whose {@code set} drops these stored fields, which its type no longer has.
   *
   * @param paths JSON names between dots: {@code fee}, {@code address.zip}, {@code items[].note}.
   *     {@code *} matches one name, such as a map key, and {@code **} any number of them. A
   *     backslash escapes the next character
   */
  public StateKey<T> withRemovedFields(String... paths) {
    if (paths.length == 0) {
      throw new IllegalArgumentException("paths: expected at least one path of a field");
    }
    Stream.of(paths).forEach(FieldPath::parseFieldPath);
    return new StateKey<>(name, type, appendPaths(removedFields, paths), stableIdentities);
  }

  /**
   * Returns a key whose {@code set} keeps the unknown fields of changed objects, because the object
   * at each path always describes the same entity.
   *
   * <ul>
   *   <li>No path, or {@code ""}: the value itself, without the objects in it.
   *   <li>{@code address}, {@code usage.*}: a nested object, or each value of a map.
   *   <li>{@code items[]}: the element at each index of a list that is only edited in place and
   *       appended to. Only a path with {@code []} makes an index an identity.
   *   <li>{@code items[sku]}, {@code [id]}: that field identifies the entity. An object with the
   *       same value in it keeps the unknown fields, and an object with another value gets none.
   *   <li>{@code [@key]}, {@code usage.*[@key]}: likewise, but the name of the state key or the map
   *       key identifies the entity.
   *   <li>The path of an unknown field keeps only that field.
   * </ul>
   *
   * @param paths as in {@link #withRemovedFields}
   */
  public StateKey<T> withStableIdentity(String... paths) {
    String[] objectPaths = paths.length == 0 ? new String[] {""} : paths;
    Stream.of(objectPaths).forEach(FieldPath::parseObjectPath);
    return new StateKey<>(name, type, removedFields, appendPaths(stableIdentities, objectPaths));
  }

  public String name() {
    return name;
  }

  public Type type() {
    return type;
  }

  /** Returns the paths of {@link #withRemovedFields}. */
  public List<String> removedFields() {
    return removedFields;
  }

  /** Returns the paths of {@link #withStableIdentity}. */
  public List<String> stableIdentities() {
    return stableIdentities;
  }

  /**
   * Converts {@code value} to its stored form.
   *
   * @throws IllegalArgumentException if {@link #decodeValue} would not return an equal value
   */
  public byte[] encodeValue(T value) {
    return StateCodec.forType(type).encodeValue(description, value);
  }

  /** Converts a stored value to this key's type. */
  @SuppressWarnings("unchecked") // The field type is the Type of T.
  public T decodeValue(byte[] json) {
    return (T) StateCodec.forType(type).decodeValue(description, json);
  }

  @Override
  public String toString() {
    return name;
  }

  private static List<String> appendPaths(List<String> declared, String[] added) {
    return Stream.concat(declared.stream(), Stream.of(added)).toList();
  }
}
