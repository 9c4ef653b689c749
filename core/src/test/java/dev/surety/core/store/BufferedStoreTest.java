package dev.surety.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.protocol.Event;
import dev.surety.protocol.OffsetValue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BufferedStoreTest {
  /** Applies each write only when asked to. */
  private static final class DelayedStore implements BaseStore {
    final MemoryStore contents = new MemoryStore();
    final Deque<ChangeSet> pending = new ArrayDeque<>();

    @Override
    public byte[] get(byte[] key) {
      return contents.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return contents.scan(from, to, limit, maxBytes);
    }

    @Override
    public void write(ChangeSet changes) {
      pending.addLast(changes);
    }

    @Override
    public void awaitWrites() {
      while (!pending.isEmpty()) {
        contents.write(pending.removeFirst());
      }
    }
  }

  @Example
  void endsAScanAtItsSizeAndContinuesWithTheBufferedKeys() {
    var store = new BufferedStore(new MemoryStore(), 1);
    BytesValue value = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
    for (byte index = 0; index < 12; index++) {
      store.put(new Key(new byte[] {'S', index}), value);
      if (index == 9) {
        store.flush();
      }
    }
    var prefix = new Key(new byte[] {'S'});

    assertThat(store.scan(prefix, prefix.getPrefixEnd(), 100, BytesValue.parser()).entries())
        .hasSize(4);
    assertThat(store.scanAll(prefix, BytesValue.parser())).hasSize(12);
  }

  @Property(tries = 300)
  void behavesLikeASortedMap(@ForAll long seed, @ForAll boolean sortedTable) {
    var random = new SplittableRandom(seed);
    var base = new DelayedStore();
    var store = new BufferedStore(base, 1);
    var expected = new TreeMap<Key, OffsetValue>();
    byte table = (byte) (sortedTable ? 'o' : 'S');
    for (int step = 0; step < 300; step++) {
      var key = new Key(new byte[] {table, (byte) (random.nextInt(16) * 17)});
      OffsetValue value = OffsetValue.newBuilder().setOffset(step).build();
      int action = random.nextInt(10);
      if (action < 3 && expected.putIfAbsent(key, value) == null) {
        store.insert(key, value);
      } else if (action < 5) {
        expected.put(key, value);
        store.put(key, value);
      } else if (action < 8) {
        expected.remove(key);
        store.delete(key);
      } else if (action == 8) {
        store.flush();
      } else if (!base.pending.isEmpty()) {
        base.contents.write(base.pending.removeFirst());
        store.releaseWrittenChanges();
      }
      assertThat(store.get(key, OffsetValue.parser())).isEqualTo(expected.get(key));
      assertThat(scanTable(store, table, 1 + random.nextInt(5)))
          .containsExactlyElementsOf(expected.values());
    }
  }

  @Property
  void neverWritesAKeyThatIsInsertedAndDeletedBetweenFlushes(@ForAll boolean sortedTable) {
    var base = new DelayedStore();
    var store = new BufferedStore(base, 1);
    var key = new Key(new byte[] {(byte) (sortedTable ? 'o' : 'L'), 1});
    store.insert(key, OffsetValue.getDefaultInstance());
    store.put(key, OffsetValue.getDefaultInstance());
    store.delete(key);
    store.flush();

    List<byte[]> writtenKeys = new ArrayList<>();
    base.pending.getFirst().visitChanges((written, value) -> writtenKeys.add(written));
    assertThat(writtenKeys).isEmpty();
  }

  @Property(tries = 10)
  void keepsValuesIntactWhileItsArraysGrowShrinkAndAreReused(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var store = new BufferedStore(new MemoryStore(), seed);
    var expected = new TreeMap<Key, BytesValue>();
    var readBeforeFlush = new TreeMap<Key, BytesValue>();
    for (int keyCount : new int[] {3_000, 3_000, 2, 1, 3_000, 0, 500}) {
      for (int index = 0; index < keyCount; index++) {
        byte[] keyBytes = new byte[1 + random.nextInt(20)];
        random.nextBytes(keyBytes);
        keyBytes[0] = 'R';
        byte[] valueBytes = new byte[random.nextInt(200)];
        random.nextBytes(valueBytes);
        var key = new Key(keyBytes);
        expected.put(key, BytesValue.of(ByteString.copyFrom(valueBytes)));
        store.put(key, expected.get(key));
        readBeforeFlush.put(key, store.get(key, BytesValue.parser()));
      }
      store.flush();
    }

    assertThat(readBeforeFlush).isEqualTo(expected);
    expected.forEach(
        (key, value) -> assertThat(store.get(key, BytesValue.parser())).isEqualTo(value));
  }

  @Property(tries = 20)
  void keepsChangesThatArriveDuringWrites(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var base = new DelayedStore();
    var store = new BufferedStore(base, seed);
    var expected = new TreeMap<Key, OffsetValue>();
    for (int step = 0; step < 60; step++) {
      for (int count = random.nextInt(1 << random.nextInt(11)); count > 0; count--) {
        Key key = createHashedKey(random.nextInt(500));
        expected.put(key, OffsetValue.newBuilder().setOffset(random.nextInt(1 << 16)).build());
        store.put(key, expected.get(key));
      }
      if (base.pending.isEmpty() || random.nextInt(3) == 0) {
        store.flush();
      } else {
        base.contents.write(base.pending.removeFirst());
        store.releaseWrittenChanges();
      }
      assertThat(store.getAll(List.copyOf(expected.keySet()), OffsetValue.parser()))
          .isEqualTo(expected);
    }

    store.flush();
    base.pending.forEach(base.contents::write);
    var reopened = new BufferedStore(base, seed);
    assertThat(reopened.getAll(List.copyOf(expected.keySet()), OffsetValue.parser()))
        .isEqualTo(expected);
  }

  @Example
  void retainsTheCapacityOfOneChangeSetUnderSteadyLoad() {
    var base = new DelayedStore();
    var store = new BufferedStore(base, 1);
    List<Long> capacities = new ArrayList<>();
    for (int flushIndex = 0; flushIndex < 4; flushIndex++) {
      for (int index = 0; index < 5_000; index++) {
        store.put(createHashedKey(index), OffsetValue.getDefaultInstance());
        if (index == 50 && !base.pending.isEmpty()) {
          base.contents.write(base.pending.removeFirst());
          store.releaseWrittenChanges();
        }
      }
      capacities.add(store.getCapacityBytes());
      store.flush();
    }

    assertThat(capacities.getLast()).isLessThan(capacities.getFirst() * 11 / 10);
  }

  @Example
  void readsALargeFlushFromMemoryUntilTheNextOneIsWritten() {
    var store = new BufferedStore(new MemoryStore(), 1);
    BytesValue large = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
    for (int index = 0; index < 5; index++) {
      store.put(createHashedKey(index), large);
    }
    store.flush();

    assertThat(store.get(createHashedKey(0), BytesValue.parser())).isEqualTo(large);
    assertThat(store.getBaseReadCount()).isZero();

    store.delete(createHashedKey(0));
    store.flush();

    assertThat(store.get(createHashedKey(0), BytesValue.parser())).isNull();
    assertThat(store.get(createHashedKey(1), BytesValue.parser())).isEqualTo(large);
    assertThat(store.getBaseReadCount()).isEqualTo(2);
  }

  /** The keys share long prefixes, and the values fill many blocks or exceed one. */
  @Property(tries = 20)
  void readsInstalledChangesBeforeTheyAreWrittenInKeyOrder(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var leader = new BufferedStore(new MemoryStore(), seed);
    var base = new DelayedStore();
    var follower = new BufferedStore(base, seed + 1);
    var expected = new TreeMap<Key, Event>();
    var usedKeys = new TreeSet<Key>();
    for (int round = 0; round < 4; round++) {
      for (int count = random.nextInt(600); count > 0; count--) {
        String prefix = (random.nextBoolean() ? "R" : "o") + "é".repeat(random.nextInt(6));
        var key = new Key((prefix + random.nextInt(40)).getBytes(StandardCharsets.UTF_8));
        usedKeys.add(key);
        if (random.nextInt(4) == 0) {
          expected.remove(key);
          leader.delete(key);
        } else {
          int length = random.nextInt(50) == 0 ? 40_000 : random.nextInt(3) * 200;
          expected.put(
              key, Event.newBuilder().setId(Integer.toString(count % 10).repeat(length)).build());
          leader.put(key, expected.get(key));
        }
      }
      follower.addEncodedChanges(leader.encodeChanges());
      follower.flush();
      leader.flush();

      assertThat(follower.getAll(List.copyOf(usedKeys), Event.parser())).isEqualTo(expected);
      List<Event> scanned = new ArrayList<>();
      for (byte table : new byte[] {'R', 'o'}) {
        scanned.addAll(scanTable(follower, table, 1 + random.nextInt(30), Event.parser()));
      }
      assertThat(scanned).isEqualTo(List.copyOf(expected.values()));
      List<Key> writtenKeys = new ArrayList<>();
      base.pending.getLast().visitChanges((key, value) -> writtenKeys.add(new Key(key)));
      assertThat(writtenKeys).isSorted().doesNotHaveDuplicates();
      if (random.nextBoolean()) {
        base.contents.write(base.pending.removeFirst());
        follower.releaseWrittenChanges();
      }
    }
  }

  private static Key createHashedKey(int index) {
    return new Key(ByteBuffer.allocate(1 + Integer.BYTES).put((byte) 'R').putInt(index).array());
  }

  private static List<OffsetValue> scanTable(BufferedStore store, byte table, int pageSize) {
    return scanTable(store, table, pageSize, OffsetValue.parser());
  }

  private static <T extends MessageLite> List<T> scanTable(
      BufferedStore store, byte table, int pageSize, Parser<T> parser) {
    List<T> values = new ArrayList<>();
    var prefix = new Key(new byte[] {table});
    for (Key from = prefix; from != null; ) {
      var page = store.scan(from, prefix.getPrefixEnd(), pageSize, parser);
      page.entries().forEach(entry -> values.add(entry.value()));
      from = page.nextKey();
    }
    return values;
  }
}
