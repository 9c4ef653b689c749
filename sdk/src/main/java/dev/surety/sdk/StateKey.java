package dev.surety.sdk;

import com.fasterxml.jackson.core.type.TypeReference;
import java.lang.reflect.Type;
import java.util.Objects;

/** The name and type of one value in a processor's per-stream state. */
public final class StateKey<T> {
  private final String name;
  private final Type type;

  private StateKey(String name, Type type) {
    this.name = Objects.requireNonNull(name, "name");
    this.type = Objects.requireNonNull(type, "type");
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

  /** Converts a stored value to this key's type. */
  public T decodeValue(byte[] json) {
    return Json.decode("state key \"" + name + "\"", json, type);
  }

  @Override
  public String toString() {
    return name;
  }
}
