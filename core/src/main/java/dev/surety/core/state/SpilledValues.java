package dev.surety.core.state;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.Splice;
import dev.surety.protocol.StateEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state entries that do not fit into their checkpoint. The checkpoint lists the first
 * few, each with the splices that turn the stored value into the current one, so a small change
 * neither reads nor writes the value. See journal/state-splices.md.
 */
public final class SpilledValues {
  public static final int MAX_LISTED_COUNT = 4;

  private SpilledValues() {}

  /** Returns the current value of the spilled entry {@code name}, or null. */
  public static @Nullable StateEntry findEntry(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, String name) {
    StateEntry stored = findStoredEntry(state, keys, checkpoint, name);
    return stored == null ? null : applySplices(checkpoint, stored);
  }

  /** Returns the entry to which the splices of {@code listed} apply. */
  public static StateEntry getStoredEntry(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, SpilledValue listed) {
    return Objects.requireNonNull(
        findStoredEntry(state, keys, checkpoint, listed.getKey()), "listed spilled entry");
  }

  /** Returns the current value of an entry that was read from {@link Table#SPILLED_STATE}. */
  public static StateEntry applySplices(Checkpoint checkpoint, StateEntry stored) {
    SpilledValue listed = findListedValue(checkpoint, stored.getKey());
    return listed == null ? stored : applySplices(listed, stored);
  }

  /** The result shares its bytes with {@code stored}. */
  public static StateEntry applySplices(SpilledValue listed, StateEntry stored) {
    if (listed.getSplicesCount() == 0) {
      return stored;
    }
    ByteString storedJson = stored.getValueJson();
    ByteString json = ByteString.EMPTY;
    int offset = 0;
    for (Splice splice : listed.getSplicesList()) {
      json =
          json.concat(storedJson.substring(offset, splice.getOffset()))
              .concat(splice.getInsertion());
      offset = splice.getOffset() + splice.getDeleteCount();
    }
    return stored.toBuilder().setValueJson(json.concat(storedJson.substring(offset))).build();
  }

  public static @Nullable SpilledValue findListedValue(Checkpoint checkpoint, String name) {
    for (SpilledValue listed : checkpoint.getSpilledValuesList()) {
      if (listed.getKey().equals(name)) {
        return listed;
      }
    }
    return null;
  }

  private static @Nullable StateEntry findStoredEntry(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint, String name) {
    return state.store.get(
        keys.createKey(Table.SPILLED_STATE, checkpoint.getProcessorId(), name),
        StateEntry.parser());
  }
}
