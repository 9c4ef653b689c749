package dev.surety.core.store;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes several writes to a base store atomic. Before each, it stores the values that the write
 * replaces, in chunks. The last write deletes the chunks, and if it is missing, the next start
 * restores them. That requires only that the base store shows a prefix of its writes.
 */
public final class UndoLog {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final Key PREFIX = new Key(new byte[] {'z'});

  private final BaseStore base;
  private final long hashSeed;
  private SortedRun chunk = new SortedRun();
  private long chunkBytes;
  private long chunkCount;

  UndoLog(BaseStore base, long hashSeed) {
    this.base = base;
    this.hashSeed = hashSeed;
  }

  public static boolean isChunkTag(byte tag) {
    return tag == PREFIX.getBytes()[0];
  }

  /** Returns whether {@code base} has only part of an atomic write. */
  public static boolean hasChunks(BaseStore base) {
    return !base.scan(PREFIX.getBytes(), PREFIX.getPrefixEnd().getBytes(), 1).isEmpty();
  }

  /** Requires that the base store has all earlier writes, and that {@code changes} is sorted. */
  void saveReplacedValues(ChangeSet changes) {
    changes.visitChanges((key, unused) -> addValue(new Key(key), base.get(key)));
    writeChunk();
  }

  /** Replaces the value of {@code key} with one that no release parses, until the last write. */
  void invalidateValue(Key key) {
    addValue(key, base.get(key.getBytes()));
    writeChunk();
    writeValue(key, new byte[] {0});
  }

  boolean isEmpty() {
    return chunkCount == 0;
  }

  /** Adds the deletion of every chunk to {@code lastChanges}. */
  void discardChunks(ChangeSet lastChanges) {
    while (chunkCount > 0) {
      lastChanges.setChange(createChunkKey(--chunkCount), null, /* keyIsNew= */ false);
    }
  }

  /** Restores the stored chunks, newest first. An interrupted call can be repeated. */
  void restoreChunks() {
    for (Key from = PREFIX; ; ) {
      List<BaseStore.Entry> found = base.scan(from.getBytes(), PREFIX.getPrefixEnd().getBytes(), 1);
      if (found.isEmpty()) {
        return;
      }
      var replaced = new ChangeSet(hashSeed);
      replaced.installChanges(UnsafeByteOperations.unsafeWrap(found.getFirst().value()));
      base.write(replaced);
      from = new Key(found.getFirst().key());
      writeValue(from, null);
    }
  }

  /** Writes one key, and waits for all writes. */
  private void writeValue(Key key, byte @Nullable [] value) {
    var changes = new ChangeSet(hashSeed);
    changes.setChange(key, value, /* keyIsNew= */ false);
    changes.sortChanges();
    base.write(changes);
    base.awaitWrites();
  }

  private void addValue(Key key, byte @Nullable [] value) {
    chunk.appendChange(key, value);
    chunkBytes += ChangeEncoding.computeSize(key, value);
    if (chunkBytes >= CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() {
    if (chunkBytes > 0) {
      writeValue(createChunkKey(chunkCount++), chunk.toByteString().toByteArray());
      chunk = new SortedRun();
      chunkBytes = 0;
    }
  }

  /** A later chunk has a smaller key. */
  private static Key createChunkKey(long number) {
    byte[] key = new byte[1 + Long.BYTES];
    key[0] = PREFIX.getBytes()[0];
    ByteArrays.putLong(key, 1, Long.MAX_VALUE - number);
    return new Key(key);
  }
}
