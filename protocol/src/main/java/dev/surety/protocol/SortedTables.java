package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Operations on {@link SortedTable}, an immutable map. A change copies one chunk and shares the
 * others. Equal chunks are one object in the process, so a comparison skips them. Thread-safe.
 */
public final class SortedTables {
  /** One key in 256 starts a chunk. Clusters store the result, so it can never change. */
  private static final int CHUNK_SIZE_BITS = 8;

  private static final int FIBONACCI_MULTIPLIER = 0x9e3779b9;
  private static final Map<TableChunk, WeakReference<TableChunk>> CHUNKS = new WeakHashMap<>();

  private SortedTables() {}

  public static int countEntries(SortedTable table) {
    return table.getChunksList().stream().mapToInt(TableChunk::getEntriesCount).sum();
  }

  public static <T> @Nullable T findValue(SortedTable table, String key, Parser<T> parser) {
    if (table.getChunksCount() == 0) {
      return null;
    }
    List<TableEntry> entries = table.getChunks(findChunkIndex(table, key)).getEntriesList();
    TableEntry entry = entries.get(findFloorIndex(entries, TableEntry::getKey, key));
    return entry.getKey().equals(key) ? parseValue(entry, parser) : null;
  }

  /** Returns the entries from {@code key} on, in order. */
  public static Stream<TableEntry> streamEntries(SortedTable table, String key) {
    return table.getChunksList().stream()
        .skip(findChunkIndex(table, key))
        .flatMap(chunk -> chunk.getEntriesList().stream())
        .filter(entry -> entry.getKey().compareTo(key) >= 0);
  }

  public static <T> Map<String, T> parseValues(SortedTable table, Parser<T> parser) {
    Map<String, T> values = new HashMap<>();
    streamEntries(table, "")
        .forEach(entry -> values.put(entry.getKey(), parseValue(entry, parser)));
    return values;
  }

  public static <T> T parseValue(TableEntry entry, Parser<T> parser) {
    try {
      return parser.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse the table entry '" + entry.getKey() + "'", e);
    }
  }

  public static SortedTable putValues(
      SortedTable table, Map<String, ? extends MessageLite> values) {
    TableChanges.Builder changes = TableChanges.newBuilder();
    values.forEach((key, value) -> changes.addPuts(createEntry(key, value)));
    return applyChanges(table, changes.build());
  }

  public static SortedTable removeKey(SortedTable table, String key) {
    return applyChanges(table, TableChanges.newBuilder().addRemovedKeys(key).build());
  }

  /** Ignores the {@code base_digest} of {@code changes}. */
  public static SortedTable applyChanges(SortedTable table, TableChanges changes) {
    if (countChanges(changes) == 0) {
      return table;
    }
    NavigableMap<String, Optional<TableEntry>> pending = new TreeMap<>();
    changes.getRemovedKeysList().forEach(key -> pending.put(key, Optional.empty()));
    changes.getPutsList().forEach(entry -> pending.put(entry.getKey(), Optional.of(entry)));
    List<TableChunk> chunks =
        table.getChunksCount() == 0
            ? List.of(TableChunk.getDefaultInstance())
            : table.getChunksList();
    List<TableChunk> result = new ArrayList<>(chunks.size() + 1);
    long digest = table.getDigest();
    for (int index = 0; index < chunks.size(); index++) {
      Map<String, Optional<TableEntry>> own =
          index + 1 < chunks.size() ? pending.headMap(getFirstKey(chunks.get(index + 1))) : pending;
      if (own.isEmpty()) {
        result.add(chunks.get(index));
        continue;
      }
      Map<String, TableEntry> entries = new TreeMap<>();
      chunks.get(index).getEntriesList().forEach(entry -> entries.put(entry.getKey(), entry));
      for (var change : own.entrySet()) {
        TableEntry next = change.getValue().orElse(null);
        TableEntry old =
            next == null ? entries.remove(change.getKey()) : entries.put(change.getKey(), next);
        digest += computeDigest(next) - computeDigest(old);
      }
      own.clear();
      appendEntries(result, List.copyOf(entries.values()));
    }
    return SortedTable.newBuilder().addAllChunks(result).setDigest(digest).build();
  }

  /** Returns what turns {@code base} into {@code next}. It reads only the chunks that differ. */
  public static TableChanges listChanges(SortedTable base, SortedTable next) {
    Map<String, TableEntry> removed = new TreeMap<>();
    Map<String, TableEntry> added = new TreeMap<>();
    int baseIndex = 0;
    int nextIndex = 0;
    while (baseIndex < base.getChunksCount() || nextIndex < next.getChunksCount()) {
      int order =
          baseIndex == base.getChunksCount()
              ? 1
              : nextIndex == next.getChunksCount()
                  ? -1
                  : getFirstKey(base.getChunks(baseIndex))
                      .compareTo(getFirstKey(next.getChunks(nextIndex)));
      TableChunk old = order <= 0 ? base.getChunks(baseIndex++) : TableChunk.getDefaultInstance();
      TableChunk chunk = order >= 0 ? next.getChunks(nextIndex++) : TableChunk.getDefaultInstance();
      if (!old.equals(chunk)) {
        old.getEntriesList().forEach(entry -> removed.put(entry.getKey(), entry));
        chunk.getEntriesList().forEach(entry -> added.put(entry.getKey(), entry));
      }
    }
    TableChanges.Builder changes = TableChanges.newBuilder().setBaseDigest(base.getDigest());
    for (TableEntry entry : added.values()) {
      if (!entry.equals(removed.remove(entry.getKey()))) {
        changes.addPuts(entry);
      }
    }
    return changes.addAllRemovedKeys(removed.keySet()).build();
  }

  public static int countChanges(TableChanges changes) {
    return changes.getPutsCount() + changes.getRemovedKeysCount();
  }

  public static List<String> listChangedKeys(TableChanges changes) {
    return Stream.concat(
            changes.getPutsList().stream().map(TableEntry::getKey),
            changes.getRemovedKeysList().stream())
        .toList();
  }

  /** Returns {@code table} as a delta, which is only good for {@link #decodeDelta}. */
  public static SortedTable encodeDelta(SortedTable base, SortedTable table) {
    return SortedTable.newBuilder().setDelta(listChanges(base, table)).build();
  }

  /**
   * Returns the table that {@code encoded} stands for, whether or not that is a delta.
   *
   * @throws DeltaBaseException if it is a delta against another table than {@code base}
   */
  public static SortedTable decodeDelta(SortedTable base, SortedTable encoded) {
    if (!encoded.hasDelta()) {
      return internChunks(encoded);
    }
    if (encoded.getDelta().getBaseDigest() != base.getDigest()) {
      throw new DeltaBaseException(
          "base_digest: expected %x, actual %x"
              .formatted(encoded.getDelta().getBaseDigest(), base.getDigest()));
    }
    return applyChanges(base, encoded.getDelta());
  }

  private static SortedTable internChunks(SortedTable table) {
    return table.toBuilder()
        .clearChunks()
        .addAllChunks(table.getChunksList().stream().map(SortedTables::internChunk).toList())
        .build();
  }

  private static TableChunk internChunk(TableChunk chunk) {
    synchronized (CHUNKS) {
      WeakReference<TableChunk> reference = CHUNKS.get(chunk);
      TableChunk shared = reference == null ? null : reference.get();
      if (shared != null) {
        return shared;
      }
      CHUNKS.put(chunk, new WeakReference<>(chunk));
      return chunk;
    }
  }

  /** Only the keys decide where chunks start, so equal contents give equal tables. */
  private static void appendEntries(List<TableChunk> chunks, List<TableEntry> entries) {
    TableChunk.Builder chunk = TableChunk.newBuilder();
    if (!chunks.isEmpty() && !entries.isEmpty() && !startsChunk(entries.getFirst())) {
      chunk.mergeFrom(chunks.removeLast());
    }
    for (TableEntry entry : entries) {
      if (startsChunk(entry) && chunk.getEntriesCount() > 0) {
        chunks.add(internChunk(chunk.build()));
        chunk = TableChunk.newBuilder();
      }
      chunk.addEntries(entry);
    }
    if (chunk.getEntriesCount() > 0) {
      chunks.add(internChunk(chunk.build()));
    }
  }

  private static boolean startsChunk(TableEntry entry) {
    return (entry.getKey().hashCode() * FIBONACCI_MULTIPLIER) >>> (Integer.SIZE - CHUNK_SIZE_BITS)
        == 0;
  }

  private static int findChunkIndex(SortedTable table, String key) {
    return findFloorIndex(table.getChunksList(), SortedTables::getFirstKey, key);
  }

  /** Returns the index of the last item whose key is at most {@code key}, or 0. */
  private static <T> int findFloorIndex(List<T> items, Function<T, String> getKey, String key) {
    int low = 0;
    int high = items.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getKey.apply(items.get(middle)).compareTo(key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static String getFirstKey(TableChunk chunk) {
    return chunk.getEntries(0).getKey();
  }

  /** Equal messages must have equal bytes, whatever the order of their maps. */
  private static TableEntry createEntry(String key, MessageLite value) {
    byte[] bytes = new byte[value.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      value.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return TableEntry.newBuilder().setKey(key).setValue(ByteString.copyFrom(bytes)).build();
  }

  private static long computeDigest(@Nullable TableEntry entry) {
    try {
      return entry == null
          ? 0
          : ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(entry.toByteArray()))
              .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
