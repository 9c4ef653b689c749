package dev.surety.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the state entries that have no key of their own in the store. Each step of one processor
 * loads the checkpoints of all, so only a few entries are parsed with the head. The others stay
 * encoded, in the checkpoint or in {@link Table#INLINE_STATES}. {@link InlineChanges} chooses.
 */
public final class InlineStates {
  private InlineStates() {}

  /** Whether the encoded entries are in {@link Table#INLINE_STATES}. */
  public static boolean hasSeparateEntries(Checkpoint checkpoint) {
    return checkpoint.getEncodedInlineBytes() > 0 && checkpoint.getEncodedInlineState().isEmpty();
  }

  public static List<StateEntry> listEntries(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    return joinEntries(getEncodedEntries(state, keys, checkpoint), checkpoint);
  }

  /** Requires a checkpoint without {@link #hasSeparateEntries}. */
  public static List<StateEntry> listHeadEntries(Checkpoint checkpoint) {
    if (hasSeparateEntries(checkpoint)) {
      throw new IllegalArgumentException("checkpoint: expected every inline entry in the head");
    }
    return joinEntries(checkpoint.getEncodedInlineState(), checkpoint);
  }

  /** Returns the entries that {@code inline_state} omits. */
  public static ByteString getEncodedEntries(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    if (!hasSeparateEntries(checkpoint)) {
      return checkpoint.getEncodedInlineState();
    }
    BytesValue stored = state.store.get(createKey(keys, checkpoint), BytesValue.parser());
    return PartitionState.requireStored(stored, "inline state of", checkpoint.getProcessorId())
        .getValue();
  }

  /** Removes the inline entries of {@code checkpoint} from the store and from {@code result}. */
  public static void deleteEntries(
      StreamWriter stream, Checkpoint checkpoint, Checkpoint.Builder result) {
    if (hasSeparateEntries(checkpoint)) {
      stream.store.delete(createKey(stream.keys, checkpoint));
    }
    result.clearInlineState().clearEncodedInlineState().clearEncodedInlineBytes();
  }

  static Key createKey(StreamKeys keys, Checkpoint checkpoint) {
    return keys.createKey(Table.INLINE_STATES, checkpoint.getProcessorId(), "");
  }

  private static List<StateEntry> joinEntries(ByteString encoded, Checkpoint checkpoint) {
    if (encoded.isEmpty()) {
      return checkpoint.getInlineStateList();
    }
    List<StateEntry> entries = new ArrayList<>(new EncodedStateEntries(encoded));
    entries.addAll(checkpoint.getInlineStateList());
    return entries;
  }
}
