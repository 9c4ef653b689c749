package dev.surety.sdk;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.surety.sdk.json.StateCodec;
import java.lang.reflect.Type;
import java.util.Objects;

/** The name and type of one value in a processor's per-stream state. */
public final class StateKey<T> {
  private final String name;
  private final Type type;
  private final String description;

  private StateKey(String name, Type type) {
    this.name = Objects.requireNonNull(name, "name");
    this.type = Objects.requireNonNull(type, "type");
    description = "state key \"" + name + "\"";
  }

  public static <T> StateKey<T> of(String name, Class<T> type) {
    return new StateKey<>(name, type);
  }

  /** For a generic type: {@code StateKey.of("ids", new TypeReference<List<String>>() {})}. */
  public static <T> StateKey<T> of(String name, TypeReference<T> type) {
    return new StateKey<>(name, type.getType());
  }

  /** Returns the key {@code NAME/id} of the same type, for one value per entity. */
  public StateKey<T> forId(String id) {
    return new StateKey<>(name + '/' + Objects.requireNonNull(id, "id"), type);
  }

  public String name() {
    return name;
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
}
