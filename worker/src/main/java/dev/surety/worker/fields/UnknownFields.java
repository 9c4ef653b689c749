package dev.surety.worker.fields;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.json.SortedMarks;
import dev.surety.sdk.json.StateCodec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Protects the stored fields that the running code's classes lack, during one event or migration.
 * Unless a stored value has such a field, it builds no tree.
 */
public final class UnknownFields {
  /**
   * @param known null if the type of {@code key} has every stored field
   */
  private record Read(StateKey<?> key, @Nullable ValueNode known) {}

  /**
   * @param written null for a removal, and unless the event had read an unknown field before
   */
  private record Write(StateKey<?> key, @Nullable ValueNode written) {}

  private final ProcessorDefinition definition;
  private final List<FieldOption> options;
  private final boolean isMigration;
  private final Map<String, Read> reads = new HashMap<>(4);
  private final Map<String, Write> writes = new HashMap<>(4);

  /** For each object of a repeated read, the one of the first. Null until a field is unknown. */
  private @Nullable IdentityHashMap<Object, Object> originals;

  /**
   * @param isMigration whether the key that has read a value decides which of its fields are known,
   *     instead of the key that sets it
   */
  public UnknownFields(
      ProcessorDefinition definition, List<FieldOption> options, boolean isMigration) {
    this.definition = definition;
    this.options = options;
    this.isMigration = isMigration;
  }

  /** Decodes the committed value of {@code key}. */
  @SuppressWarnings("unchecked") // The codec is for the Type of T.
  public <T> T decodeStoredValue(StateKey<T> key, StateEntry entry) {
    byte[] json = entry.getValueJson().toByteArray();
    StateCodec codec = StateCodec.forType(key.type());
    if (!mayHaveUnknownFields(key, entry) || !(isMigration || codec.mayLackFields())) {
      return key.decodeValue(json);
    }
    T value = (T) codec.decodeCompleteValue(json);
    ValueNode known = null;
    if (value == null) {
      value = key.decodeValue(json);
      try {
        known = findUnknownFields(key, value, json);
      } catch (IllegalArgumentException cannotBeWritten) {
        return value; // A set of this name needs another key, and compares with its type.
      }
    }
    recordRead(key, known);
    return value;
  }

  /** Decodes a value that this event has set. */
  public <T> T decodeWrittenValue(StateKey<T> key, ByteString json) {
    T value = key.decodeValue(json.toByteArray());
    Write write = writes.get(key.name());
    if (write != null && write.written != null) {
      linkCopies(write.written, traceValue(key, value));
    }
    return value;
  }

  /**
   * @param value null for a removal
   */
  public void recordWrite(StateKey<?> key, @Nullable Object value) {
    if (StateCodec.forType(key.type()).mayLackFields()) {
      ValueNode written = value == null || originals == null ? null : traceValue(key, value);
      writes.put(key.name(), new Write(key, written));
    } else {
      writes.remove(key.name());
    }
  }

  /**
   * Returns, by key name, the changed values that have to keep unknown fields, with those fields.
   * Throws IllegalStateException if a field would be lost or misplaced.
   */
  public Map<String, ByteString> mergeChanges(
      Map<String, StateEntry> changes, Function<String, @Nullable StateEntry> findStoredEntry) {
    if (!hasUnknownFields(changes, findStoredEntry)) {
      return Map.of();
    }
    var readObjects = new ReadObjects();
    for (Read read : reads.values()) {
      if (read.known != null) {
        readObjects.addValue(
            read.known, createRoot(read.key, findStoredEntry.apply(read.key.name())));
      }
    }
    var merge = new FieldMerge(/* convertsClasses= */ isMigration, readObjects);
    Map<String, ValueNode> writtenNodes = new LinkedHashMap<>();
    for (StateEntry change : changes.values()) {
      Write write = writes.get(change.getKey());
      if (write != null) {
        ValueNode written = traceChange(write, change);
        StateEntry entry = findStoredEntry.apply(change.getKey());
        merge.mergeValue(
            traceStoredValue(write.key, entry, written), written, createRoot(write.key, entry));
        if (written != null) {
          writtenNodes.put(change.getKey(), written);
        }
      } else if (isMigration && originals != null && !change.getValueJson().isEmpty()) {
        merge.recordConvertedValue();
      }
    }
    merge.finishMerge();
    Map<String, ByteString> merged = new HashMap<>();
    writtenNodes.forEach(
        (name, written) -> {
          StateKey<?> key = requireNonNull(writes.get(name)).key;
          readObjects.copyFields(written, createRoot(key, null));
          Location keptField = written.findKeptField();
          if (keptField != null) {
            byte[] json = requireNonNull(changes.get(name)).getValueJson().toByteArray();
            boolean hasMarks = SortedMarks.containsMark(json);
            merged.put(name, encodeMergedValue(key, written, keptField, hasMarks));
          }
        });
    return merged;
  }

  private void recordRead(StateKey<?> key, @Nullable ValueNode known) {
    if (known != null && originals == null) {
      originals = new IdentityHashMap<>();
    }
    Read previous = findRead(key);
    if (previous == null || known == null) {
      reads.put(key.name(), new Read(key, known));
    } else if (previous.known != null) {
      linkCopies(previous.known, known);
    }
  }

  private boolean hasUnknownFields(
      Map<String, StateEntry> changes, Function<String, @Nullable StateEntry> findStoredEntry) {
    if (writes.isEmpty() || !setsAnyValue(changes)) {
      return false;
    }
    if (originals != null) {
      return true; // A changed value can contain objects of one that was only read.
    }
    for (Write write : writes.values()) {
      StateEntry change = changes.get(write.key.name());
      StateEntry entry = findStoredEntry.apply(write.key.name());
      if (change != null && entry != null && mayHaveUnknownFields(write.key, entry)) {
        Read read = findRead(write.key);
        if (read != null ? read.known != null : lacksStoredField(write.key, entry)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean setsAnyValue(Map<String, StateEntry> changes) {
    for (StateEntry change : changes.values()) {
      if (!change.getValueJson().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the read that shows which stored fields the writing {@code key} lacks, or null. */
  private @Nullable Read findRead(StateKey<?> key) {
    Read read = reads.get(key.name());
    return read != null && (isMigration || read.key.type().equals(key.type())) ? read : null;
  }

  private boolean lacksStoredField(StateKey<?> key, StateEntry entry) {
    byte[] json = entry.getValueJson().toByteArray();
    try {
      return StateCodec.forType(key.type()).decodeCompleteValue(json) == null
          && findUnknownFields(key, key.decodeValue(json), json) != null;
    } catch (IllegalArgumentException hasOtherType) {
      return true;
    }
  }

  /**
   * Returns the tree of {@code value}, which was decoded from {@code json}, if it lacks a field.
   */
  private @Nullable ValueNode findUnknownFields(StateKey<?> key, Object value, byte[] json) {
    if (Arrays.equals(json, StateCodec.forType(key.type()).encodeDecodedValue(key.name(), value))) {
      return null;
    }
    ValueNode known = traceValue(key, value);
    StoredAlignment.alignNode(StateTrees.parseTree(json), known);
    return known.containsUnknownFields() ? known : null;
  }

  private @Nullable ValueNode traceChange(Write write, StateEntry change) {
    return write.written != null || change.getValueJson().isEmpty()
        ? write.written
        : traceValue(write.key, write.key.decodeValue(change.getValueJson().toByteArray()));
  }

  private @Nullable ValueNode traceStoredValue(
      StateKey<?> key, @Nullable StateEntry entry, @Nullable ValueNode written) {
    if (entry == null) {
      return null;
    }
    Read read = findRead(key);
    if (read != null && read.known != null) {
      return read.known;
    }
    boolean isComplete = read != null || !mayHaveUnknownFields(key, entry);
    byte[] json = entry.getValueJson().toByteArray();
    ValueNode known;
    try {
      known = traceValue(key, key.decodeValue(json));
    } catch (IllegalArgumentException hasOtherType) {
      return isComplete ? null : StoredAlignment.projectNode(StateTrees.parseTree(json), written);
    }
    if (!isComplete) {
      StoredAlignment.alignNode(StateTrees.parseTree(json), known);
    }
    return known;
  }

  private ByteString encodeMergedValue(
      StateKey<?> key, ValueNode written, Location keptField, boolean hasMarks) {
    byte[] json = StateTrees.encodeTree(written, hasMarks);
    IllegalArgumentException cause = null;
    try {
      if (traceValue(key, key.decodeValue(json)).hasEqualContent(written)) {
        return UnsafeByteOperations.unsafeWrap(json);
      }
    } catch (IllegalArgumentException e) {
      cause = e;
    }
    IllegalStateException failure =
        keptField.createFailure("keeping it would change the value that was set", Map.of());
    failure.initCause(cause);
    throw failure;
  }

  private boolean mayHaveUnknownFields(StateKey<?> key, StateEntry entry) {
    return !isOutdated(entry) || !applyOptions(key).stableIdentities().isEmpty();
  }

  /** Release 0.3.0 marked each entry with its writer, and let a higher version drop any field. */
  private boolean isOutdated(@Nullable StateEntry entry) {
    return entry != null
        && entry.hasWriterVersion()
        && entry.getWriterVersion() < definition.getVersion();
  }

  private Location createRoot(StateKey<?> key, @Nullable StateEntry entry) {
    return Location.createRoot(definition.getId(), applyOptions(key), isOutdated(entry));
  }

  private StateKey<?> applyOptions(StateKey<?> key) {
    StateKey<?> declared = key;
    for (FieldOption option : options) {
      declared = option.applyToKey(declared);
    }
    return declared;
  }

  private ValueNode traceValue(StateKey<?> key, Object value) {
    Map<Object, Object> copies = originals == null ? Map.of() : originals;
    return ValueNode.traceValue(
        StateCodec.forType(key.type()),
        value,
        instance -> copies.isEmpty() ? instance : copies.getOrDefault(instance, instance));
  }

  private void linkCopies(ValueNode original, ValueNode copy) {
    if (originals == null || !original.hasEqualContent(copy)) {
      return;
    }
    if (original.instance != null && copy.instance != null) {
      originals.put(copy.instance, original.instance);
    }
    original.members.forEach(
        (name, member) -> linkCopies(member, requireNonNull(copy.members.get(name))));
    for (int index = 0; index < Math.min(original.elements.size(), copy.elements.size()); index++) {
      linkCopies(original.elements.get(index), copy.elements.get(index));
    }
  }
}
