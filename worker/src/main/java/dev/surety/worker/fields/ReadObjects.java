package dev.surety.worker.fields;

import java.util.IdentityHashMap;

/**
 * The objects with unknown fields that one event has read. The code can set such an instance at a
 * second position, also under another key, and leave the first as it is.
 */
final class ReadObjects {
  private record Source(ValueNode node, Location location) {}

  private final IdentityHashMap<Object, Source> sources = new IdentityHashMap<>();

  void addValue(ValueNode known, Location location) {
    if (known.instance != null && !known.unknownFields.isEmpty()) {
      sources.put(known.instance, new Source(known, location));
    }
    known.visitChildren(location, this::addValue);
  }

  /** Whether {@code written} is an unchanged object that was read, other than {@code known}. */
  boolean containsOtherObject(ValueNode known, ValueNode written) {
    Source source = sources.get(written.instance);
    return source != null && source.node.isSameObject(written) && !known.isSameObject(written);
  }

  /** Gives each unchanged instance in {@code written} the unknown fields that it still lacks. */
  void copyFields(ValueNode written, Location location) {
    Source source = sources.get(written.instance);
    if (source != null && source.node.isSameObject(written)) {
      source.node.unknownFields.forEach(
          (name, value) -> {
            Location field = source.location.enterMember(source.node, name);
            if (!written.json.has(name)
                && !field.isRemoved()
                && !location.enterMember(written, name).isRemoved()) {
              written.keepField(name, value, field);
            }
          });
    }
    written.visitChildren(location, this::copyFields);
  }
}
