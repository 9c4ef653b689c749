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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The results of large deltas by digest. Each of a node's replicas receives the same delta. */
  private static final Map<Long, WeakReference<SortedTable>> DECODED_TABLES =
      new ConcurrentHashMap<>();

  private static final int MIN_SHARED_CHANGE_COUNT = 1024;

  /** A null entry removes the key. */
  private record Change(String key, @Nullable TableEntry entry) {}

  /** Receives two unequal items with the same key, of which one can be absent. */
  public interface DifferenceVisitor<T> {
    void visitPair(@Nullable T old, @Nullable T next);
  }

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
    List<Change> pending = new ArrayList<>();
    changes.getRemovedKeysList().forEach(key -> pending.add(new Change(key, null)));
    changes.getPutsList().forEach(entry -> pending.add(new Change(entry.getKey(), entry)));
    pending.sort(Comparator.comparing(Change::key));
    List<TableChunk> chunks = new ArrayList<>(table.getChunksCount() + 1);
    long digest = table.getDigest();
    int copiedCount = 0;
    for (int start = 0, end; start < pending.size(); start = end) {
      int index = findChunkIndex(table, pending.get(start).key());
      end = start + 1;
      while (end < pending.size() && findChunkIndex(table, pending.get(end).key()) == index) {
        end++;
      }
      List<TableEntry> old =
          index < table.getChunksCount() ? table.getChunks(index).getEntriesList() : List.of();
      List<TableEntry> entries = new ArrayList<>(old.size() + end - start);
      digest += mergeChanges(old, pending.subList(start, end), entries);
      chunks.addAll(table.getChunksList().subList(copiedCount, index));
      copiedCount = Math.min(index + 1, table.getChunksCount());
      appendEntries(chunks, entries);
    }
    chunks.addAll(table.getChunksList().subList(copiedCount, table.getChunksCount()));
    return SortedTable.newBuilder().addAllChunks(chunks).setDigest(digest).build();
  }

  /** Adds the changed entries to {@code result}, and returns the difference of the digests. */
  private static long mergeChanges(
      List<TableEntry> old, List<Change> changes, List<TableEntry> result) {
    MessageDigest sha256 = createSha256();
    long digest = 0;
    int index = 0;
    for (Change change : changes) {
      while (index < old.size() && old.get(index).getKey().compareTo(change.key()) <= 0) {
        result.add(old.get(index++));
      }
      if (!result.isEmpty() && result.getLast().getKey().equals(change.key())) {
        digest -= computeDigest(sha256, result.removeLast());
      }
      TableEntry entry = change.entry();
      if (entry != null) {
        digest += computeDigest(sha256, entry);
        result.add(entry);
      }
    }
    result.addAll(old.subList(index, old.size()));
    return digest;
  }

  /** Returns what turns {@code base} into {@code next}. It reads only the chunks that differ. */
  public static TableChanges listChanges(SortedTable base, SortedTable next) {
    List<TableEntry> oldEntries = new ArrayList<>();
    List<TableEntry> newEntries = new ArrayList<>();
    visitChangedChunks(
        base,
        next,
        (old, chunk) -> {
          oldEntries.addAll(old == null ? List.of() : old.getEntriesList());
          newEntries.addAll(chunk == null ? List.of() : chunk.getEntriesList());
        });
    TableChanges.Builder changes = TableChanges.newBuilder().setBaseDigest(base.getDigest());
    visitDifferences(
        oldEntries,
        newEntries,
        TableEntry::getKey,
        (old, entry) -> {
          if (entry != null) {
            changes.addPuts(entry);
          } else if (old != null) {
            changes.addRemovedKeys(old.getKey());
          }
        });
    return changes.build();
  }

  /** Pairs the chunks of two tables by their first keys, and visits the pairs that differ. */
  public static void visitChangedChunks(
      SortedTable base, SortedTable next, DifferenceVisitor<TableChunk> visitor) {
    visitDifferences(
        base.getChunksList(), next.getChunksList(), SortedTables::getFirstKey, visitor);
  }

  /** Returns the table that consists of {@code chunks}, which can be in any order. */
  public static SortedTable joinChunks(Stream<TableChunk> chunks, long digest) {
    return SortedTable.newBuilder()
        .addAllChunks(
            chunks
                .map(SortedTables::internChunk)
                .sorted(Comparator.comparing(SortedTables::getFirstKey))
                .toList())
        .setDigest(digest)
        .build();
  }

  /** Pairs the items of two sorted lists by key, and visits the pairs that are not equal. */
  @SuppressWarnings("ReferenceEquality") // Nearly all items are shared.
  private static <T> void visitDifferences(
      List<T> oldItems,
      List<T> newItems,
      Function<T, String> getKey,
      DifferenceVisitor<T> visitor) {
    int oldIndex = 0;
    int newIndex = 0;
    while (oldIndex < oldItems.size() && newIndex < newItems.size()) {
      T old = oldItems.get(oldIndex);
      T item = newItems.get(newIndex);
      int order = old == item ? 0 : getKey.apply(old).compareTo(getKey.apply(item));
      if (old != item && !old.equals(item)) {
        visitor.visitPair(order <= 0 ? old : null, order >= 0 ? item : null);
      }
      oldIndex += order <= 0 ? 1 : 0;
      newIndex += order >= 0 ? 1 : 0;
    }
    oldItems.subList(oldIndex, oldItems.size()).forEach(old -> visitor.visitPair(old, null));
    newItems.subList(newIndex, newItems.size()).forEach(item -> visitor.visitPair(null, item));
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
    return SortedTable.newBuilder()
        .setDelta(listChanges(base, table))
        .setDigest(table.getDigest())
        .build();
  }

  /**
   * Returns the table that {@code encoded} stands for, whether or not that is a delta.
   *
   * @throws DeltaBaseException if it is a delta against another table than {@code base}
   */
  public static SortedTable decodeDelta(SortedTable base, SortedTable encoded) {
    if (!encoded.hasDelta()) {
      return joinChunks(encoded.getChunksList().stream(), encoded.getDigest());
    }
    if (encoded.getDelta().getBaseDigest() != base.getDigest()) {
      throw new DeltaBaseException(
          "base_digest: expected %x, actual %x"
              .formatted(encoded.getDelta().getBaseDigest(), base.getDigest()));
    }
    if (countChanges(encoded.getDelta()) < MIN_SHARED_CHANGE_COUNT) {
      return applyChanges(base, encoded.getDelta());
    }
    // Release 0.4.0 does not state the digest of the result.
    WeakReference<SortedTable> known =
        encoded.getDigest() == 0 ? null : DECODED_TABLES.get(encoded.getDigest());
    SortedTable table = known == null ? null : known.get();
    if (table == null) {
      table = applyChanges(base, encoded.getDelta());
      DECODED_TABLES.values().removeIf(reference -> reference.refersTo(null));
      DECODED_TABLES.put(table.getDigest(), new WeakReference<>(table));
    }
    return table;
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

  public static String getFirstKey(TableChunk chunk) {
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

  private static long computeDigest(MessageDigest sha256, TableEntry entry) {
    return ByteBuffer.wrap(sha256.digest(entry.toByteArray())).getLong();
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
