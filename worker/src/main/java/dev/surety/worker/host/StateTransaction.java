package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.ProcessorState;
import dev.surety.sdk.StateKey;
import dev.surety.worker.fields.UnknownFields;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** Collects the state changes of one call of a processor. It never changes the host's state. */
abstract class StateTransaction implements ProcessorState {
  /** A change is an entry here, and another in the host's state. */
  private static final int CHANGE_BYTES = 2 * HeapSizes.ITEM_BYTES;

  final long offset;
  private final HostState state;
  private final UnknownFields unknownFields;
  private final Map<String, StateEntry> changes = new LinkedHashMap<>(4);
  private OutputMeter meter = OutputMeter.UNLIMITED;
  private boolean hasReadState;
  private volatile boolean isRefused;
  private volatile boolean closed;

  /**
   * @param offset of the event that the call belongs to
   */
  StateTransaction(HostState state, UnknownFields unknownFields, long offset) {
    this.state = state;
    this.unknownFields = unknownFields;
    this.offset = offset;
  }

  /** Makes every later call by the processor throw. Any thread may call this. */
  final void close() {
    closed = true;
  }

  /**
   * Returns the changes by key, with the stored fields that the processor's classes lack, or throws
   * if that could be wrong. Once the transaction is closed, the caller may keep and change the map.
   */
  final Map<String, StateEntry> finishChanges() {
    unknownFields.mergeChanges(changes, state::findEntry).forEach(this::changeState);
    return changes;
  }

  final void setMeter(OutputMeter outputMeter) {
    meter = outputMeter;
  }

  /** Whether the meter has ended this call, whatever the processor has made of the exception. */
  final boolean isRefused() {
    return isRefused;
  }

  final void countBytes(long byteCount) {
    if (!meter.tryAddBytes(byteCount)) {
      isRefused = true;
      close();
      throw new IllegalStateException(
          "context: the worker has no memory for the event at offset %d, which runs again later"
              .formatted(offset));
    }
  }

  final boolean hasReadState() {
    return hasReadState;
  }

  @Override
  public final <T> Optional<T> get(StateKey<T> key) {
    checkOpen();
    hasReadState = true;
    StateEntry change = changes.get(key.name());
    if (change != null) {
      return change.getValueJson().isEmpty()
          ? Optional.empty()
          : Optional.of(unknownFields.decodeWrittenValue(key, change.getValueJson()));
    }
    StateEntry entry = state.findEntry(key.name());
    return entry == null
        ? Optional.empty()
        : Optional.of(unknownFields.decodeStoredValue(key, entry));
  }

  @Override
  public final <T> void set(StateKey<T> key, T value) {
    Objects.requireNonNull(value, "state value: must not be null. Call remove to delete a key");
    changeState(key.name(), UnsafeByteOperations.unsafeWrap(key.encodeValue(value)));
    unknownFields.recordWrite(key, value);
  }

  @Override
  public final void remove(StateKey<?> key) {
    changeState(key.name(), ByteString.EMPTY);
    unknownFields.recordWrite(key, null);
  }

  @Override
  public final SortedSet<String> getStateKeyNames() {
    checkOpen();
    hasReadState = true;
    SortedSet<String> names = new TreeSet<>(state.getKeys());
    for (StateEntry change : changes.values()) {
      if (change.getValueJson().isEmpty()) {
        names.remove(change.getKey());
      } else {
        names.add(change.getKey());
      }
    }
    return names;
  }

  final void checkOpen() {
    if (closed) {
      throw new IllegalStateException(
          "context: used after the event at offset " + offset + " ended or timed out");
    }
  }

  private void changeState(String name, ByteString value) {
    checkOpen();
    StateEntry entry = state.findEntry(name);
    if (value.equals(entry == null ? ByteString.EMPTY : entry.getValueJson())) {
      changes.remove(name);
    } else {
      StateEntry old =
          changes.put(name, StateEntry.newBuilder().setKey(name).setValueJson(value).build());
      countBytes(
          value.size() + (old == null ? CHANGE_BYTES + name.length() : -old.getValueJson().size()));
    }
  }
}
