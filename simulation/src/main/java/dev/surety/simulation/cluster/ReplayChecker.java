package dev.surety.simulation.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.Key;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a follower which installs a leader's changes gets the same bytes as one that applies
 * the entries. The leader applies the objects that it built, with warm caches and buffered writes.
 * The reference parses each entry, applies it in a new state machine, and flushes at once.
 */
final class ReplayChecker {
  private final RecordingStore reference = new RecordingStore();

  /** The keys that each entry wrote, by its index minus 1. */
  private final List<Set<Key>> writtenKeys = new ArrayList<>();

  /** Each key's values in the reference, by the index of the entry that wrote them. */
  private final Map<Key, NavigableMap<Long, byte @Nullable []>> versions = new HashMap<>();

  /** Takes the next committed entry. */
  void addEntry(CommandBatch batch) {
    long index = writtenKeys.size() + 1L;
    var machine = new StateMachine(reference, /* hashSeed= */ index);
    try {
      machine.applyBatch(index, CommandBatch.parseFrom(batch.toByteString()), StateObserver.NONE);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("entry " + index + " cannot be parsed", e);
    }
    machine.flushChanges();
    writtenKeys.add(Set.copyOf(reference.writes.keySet()));
    reference.writes.forEach(
        (key, value) -> versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(index, value));
    reference.writes.clear();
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
    Set<Key> keys = new TreeSet<>(installed.writes.keySet());
    writtenKeys
        .subList((int) changes.getBaseIndex(), (int) changes.getAppliedIndex())
        .forEach(keys::addAll);
    for (Key key : keys) {
      byte[] expected = findValue(key, changes.getAppliedIndex());
      byte[] actual = installed.writes.getOrDefault(key, findValue(key, changes.getBaseIndex()));
      if (!Arrays.equals(expected, actual)) {
        throw new AssertionError(
            "replay differs at index %d, table %c, key %s: applied %s, installed %s"
                .formatted(
                    changes.getAppliedIndex(),
                    (char) key.getBytes()[0],
                    formatBytes(key.getBytes()),
                    formatBytes(expected),
                    formatBytes(actual)));
      }
    }
  }

  private byte @Nullable [] findValue(Key key, long index) {
    NavigableMap<Long, byte @Nullable []> values = versions.get(key);
    var version = values == null ? null : values.floorEntry(index);
    return version == null ? null : version.getValue();
  }

  private static String formatBytes(byte @Nullable [] bytes) {
    return bytes == null ? "nothing" : HexFormat.of().formatHex(bytes);
  }

  private static final class RecordingStore implements BaseStore {
    /** A null value is a deletion. */
    final Map<Key, byte @Nullable []> writes = new HashMap<>();

    private final MemoryStore contents = new MemoryStore();

    @Override
    public byte @Nullable [] get(byte[] key) {
      return contents.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return contents.scan(from, to, limit, maxBytes);
    }

    @Override
    public void write(ChangeSet changes) {
      changes.visitChanges((key, value) -> writes.put(new Key(key), value));
      contents.write(changes);
    }

    @Override
    public void awaitWrites() {}
  }
}
