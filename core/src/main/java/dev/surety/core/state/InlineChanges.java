package dev.surety.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One command's changes to the {@link InlineStates} of a checkpoint. The entries that changed last
 * are the parsed ones, so a commit that changes those again neither reads nor writes the others.
 */
public final class InlineChanges {
  private static final int MAX_PARSED_COUNT = 8;

  /** The limit for a checkpoint that also has encoded entries. */
  private static final int MAX_RECENT_COUNT = 4;

  /** A checkpoint may hold this much, whatever the others hold. */
  private static final int MIN_CHECKPOINT_BYTES = 256;

  /** A head takes encoded entries while those of all its checkpoints stay within this size. */
  private static final int MAX_HEAD_ENCODED_BYTES = 4 << 10;

  /** The same for parsed entries, whose commits would write them in either place. */
  private static final int MAX_HEAD_PARSED_BYTES = 16 << 10;

  private final StreamWriter stream;
  private final Checkpoint checkpoint;

  /** In the order of their last changes. */
  private final Map<String, StateEntry> parsedEntries = new LinkedHashMap<>();

  private final BitSet removedIndexes = new BitSet();
  private @Nullable EncodedStateEntries encodedEntries;
  private int parsedBytes;
  private int encodedBytes;
  private int addedCount;

  public InlineChanges(StreamWriter stream, Checkpoint checkpoint) {
    this.stream = stream;
    this.checkpoint = checkpoint;
    encodedBytes = checkpoint.getEncodedInlineBytes();
    for (int index = 0; index < checkpoint.getInlineStateCount(); index++) {
      StateEntry entry = checkpoint.getInlineState(index);
      parsedEntries.put(entry.getKey(), entry);
      parsedBytes += EntryWriters.measureEntry(entry);
    }
  }

  public int getByteCount() {
    return parsedBytes + encodedBytes;
  }

  /** Returns the removed entry, or null. Requires a {@code name} that has not been added. */
  public @Nullable StateEntry removeEntry(String name) {
    StateEntry entry = parsedEntries.remove(name);
    if (entry != null) {
      parsedBytes -= EntryWriters.measureEntry(entry);
      return entry;
    }
    int index = encodedBytes == 0 ? -1 : getEncodedEntries().findIndex(name);
    if (index < 0 || removedIndexes.get(index)) {
      return null;
    }
    removedIndexes.set(index);
    entry = getEncodedEntries().get(index);
    encodedBytes -= EntryWriters.measureEntry(entry);
    return entry;
  }

  /** Requires a key that has no entry. */
  public void addEntry(StateEntry entry, int byteCount) {
    parsedEntries.put(entry.getKey(), entry);
    parsedBytes += byteCount;
    addedCount++;
  }

  /** If an earlier release has stored many entries in the checkpoint, converts the others too. */
  public void storeInto(Checkpoint.Builder result) {
    if (!stream.state.isApplying(Rule.ENCODED_INLINE_STATE)) {
      result.clearInlineState().addAllInlineState(parsedEntries.values());
      return;
    }
    if (checkpoint.getInlineStateCount() > MAX_PARSED_COUNT) {
      for (Checkpoint other : stream.listCheckpoints()) {
        if (other.getInlineStateCount() > MAX_PARSED_COUNT && !isOwn(other)) {
          Checkpoint.Builder converted = other.toBuilder();
          new InlineChanges(stream, other).storeEntries(converted);
          stream.setCheckpoint(converted);
        }
      }
    }
    storeEntries(result);
  }

  private void storeEntries(Checkpoint.Builder result) {
    List<StateEntry> entries = new ArrayList<>(parsedEntries.values());
    int keptCount = entries.size();
    if (keptCount > (encodedBytes > 0 ? MAX_RECENT_COUNT : MAX_PARSED_COUNT)) {
      keptCount = addedCount <= MAX_RECENT_COUNT ? addedCount : 0;
    }
    if (!fitsHead(parsedBytes, MAX_HEAD_PARSED_BYTES, InlineChanges::measureParsedEntries)) {
      keptCount = 0;
    }
    List<StateEntry> movedEntries = entries.subList(0, entries.size() - keptCount);
    result
        .clearInlineState()
        .addAllInlineState(entries.subList(movedEntries.size(), entries.size()));
    if (!movedEntries.isEmpty() || !removedIndexes.isEmpty()) {
      storeEncodedEntries(result, movedEntries);
    }
  }

  private void storeEncodedEntries(Checkpoint.Builder result, List<StateEntry> addedEntries) {
    ByteString encoded = ByteString.EMPTY;
    if (encodedBytes > 0) {
      encoded = getEncodedEntries().encodeWithout(removedIndexes);
    }
    encoded = encoded.concat(EncodedStateEntries.encodeEntries(addedEntries));
    result.setEncodedInlineBytes(encodedBytes + measureEntries(addedEntries));
    if (fitsHead(
        encoded.size(), MAX_HEAD_ENCODED_BYTES, other -> other.getEncodedInlineState().size())) {
      result.setEncodedInlineState(encoded);
      if (InlineStates.hasSeparateEntries(checkpoint)) {
        stream.store.delete(InlineStates.createKey(stream.keys, checkpoint));
      }
    } else {
      result.clearEncodedInlineState();
      stream.store.put(InlineStates.createKey(stream.keys, checkpoint), BytesValue.of(encoded));
    }
  }

  private boolean fitsHead(int byteCount, int maxBytes, ToIntFunction<Checkpoint> measure) {
    if (byteCount <= MIN_CHECKPOINT_BYTES) {
      return true;
    }
    int totalBytes = byteCount;
    for (Checkpoint other : stream.listCheckpoints()) {
      totalBytes += isOwn(other) ? 0 : measure.applyAsInt(other);
    }
    return totalBytes <= maxBytes;
  }

  private boolean isOwn(Checkpoint other) {
    return other.getProcessorId().equals(checkpoint.getProcessorId());
  }

  private static int measureParsedEntries(Checkpoint checkpoint) {
    return measureEntries(checkpoint.getInlineStateList());
  }

  private static int measureEntries(List<StateEntry> entries) {
    int byteCount = 0;
    for (StateEntry entry : entries) {
      byteCount += EntryWriters.measureEntry(entry);
    }
    return byteCount;
  }

  private EncodedStateEntries getEncodedEntries() {
    if (encodedEntries == null) {
      encodedEntries =
          new EncodedStateEntries(
              InlineStates.getEncodedEntries(stream.state, stream.keys, checkpoint));
    }
    return encodedEntries;
  }
}
