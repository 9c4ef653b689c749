package dev.surety.simulation.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.Key;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a follower which installs a leader's changes gets the same bytes as one that applies
 * the entries. The leader applies the objects that it built, with warm caches and buffered writes.
 * The reference parses each entry, applies it in a new state machine, and flushes at once.
 */
final class ReplayChecker {
  private final ReferenceStore reference;

  /**
   * @param onChange gets each change of the reference, with a null value for a deletion
   */
  ReplayChecker(BiConsumer<Key, byte @Nullable []> onChange) {
    reference = new ReferenceStore(onChange);
  }

  /** Takes the next committed entry. */
  void addEntry(CommandBatch batch) {
    long index = reference.startEntry();
    var machine = new StateMachine(reference, /* hashSeed= */ index);
    try {
      machine.applyBatch(index, CommandBatch.parseFrom(batch.toByteString()), StateObserver.NONE);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("entry " + index + " cannot be parsed", e);
    }
    machine.flushChanges();
  }

  /** Forgets the entries after {@code index}. */
  void truncate(long index) {
    reference.truncate(index);
  }

  /** Requires that {@code changes} lead from the reference at their base index to their own. */
  void checkChanges(FlushedChanges changes) {
    if (changes.getChanges().isEmpty()) {
      return;
    }
    var installed = new RecordingStore();
    var buffer = new BufferedStore(installed, /* hashSeed= */ 0);
    buffer.addEncodedChanges(changes.getChanges());
    buffer.flush();
    long index = changes.getAppliedIndex();
    installed.writes.forEach((key, value) -> checkValue(key, index, value));
    for (Key key : reference.listChangedKeys(changes.getBaseIndex(), index)) {
      if (!installed.writes.containsKey(key)) {
        checkValue(key, index, reference.findValue(key, changes.getBaseIndex()));
      }
    }
  }

  private void checkValue(Key key, long index, byte @Nullable [] actual) {
    byte[] expected = reference.findValue(key, index);
    if (!Arrays.equals(expected, actual)) {
      throw new AssertionError(
          "replay differs at index %d, table %c, key %s: applied %s, installed %s"
              .formatted(
                  index,
                  (char) key.getBytes()[0],
                  formatBytes(key.getBytes()),
                  formatBytes(expected),
                  formatBytes(actual)));
    }
  }

  private static String formatBytes(byte @Nullable [] bytes) {
    return bytes == null ? "nothing" : HexFormat.of().formatHex(bytes);
  }

  /** An empty store that records what is written to it. */
  private static final class RecordingStore implements BaseStore {
    /** A null value is a deletion. */
    final Map<Key, byte @Nullable []> writes = new HashMap<>();

    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return List.of();
    }

    @Override
    public void write(ChangeSet changes) {
      changes.visitChanges((key, value) -> writes.put(new Key(key), value));
      changes.markWritten();
    }

    @Override
    public void awaitWrites() {}
  }
}
