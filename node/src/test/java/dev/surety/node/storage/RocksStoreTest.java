package dev.surety.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.OffsetValue;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.FullDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStoreTest {
  private final RocksResources resources = new RocksResources(16 << 20);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void readsAndScansBothKindsOfTableAfterAReopen() {
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "R2", "R1", "S1", "o1", "o2", "o3", "s1");
      var buffer = new BufferedStore(store, 1);
      buffer.delete(createKey("o2"));
      buffer.flush();
    }
    try (RocksStore store = openStore("live")) {
      assertThat(store.get(createKey("S1").getBytes())).isNotNull();
      assertThat(store.get(createKey("o2").getBytes())).isNull();
      assertThat(scanKeys(store, "R", "S", 10)).containsExactly("R1", "R2");
      assertThat(scanKeys(store, "o", "p", 10)).containsExactly("o1", "o3");
      assertThat(scanKeys(store, "o", "p", 1)).containsExactly("o1");
      assertThat(store.scan(new byte[] {'R'}, new byte[] {'T'}, 10, /* maxBytes= */ 3)).hasSize(2);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void mergesTheRecordsOfTheDefaultFamilyWithNewerOnes() throws RocksDBException {
    byte[] value = OffsetValue.newBuilder().setOffset(1).build().toByteArray();
    try (RocksDB released = RocksDB.open(directory.resolve("upgraded").toString())) {
      for (String key : List.of("I1", "R1", "R3", "S1")) {
        released.put(key.getBytes(UTF_8), value);
      }
      released.put("R2".getBytes(UTF_8), "replaced".getBytes(UTF_8));
    }

    try (RocksStore upgraded = openStore("upgraded");
        RocksStore fresh = openStore("fresh")) {
      writeKeys(upgraded, "R2", "R4", "o1");
      writeKeys(fresh, "I1", "R1", "R2", "R3", "R4", "S1", "o1");

      // A digest also waits for the earlier writes.
      assertThat(upgraded.digestRange(ByteString.EMPTY).join())
          .isEqualTo(fresh.digestRange(ByteString.EMPTY).join());
      assertThat(upgraded.get("R1".getBytes(UTF_8))).isEqualTo(value);
      assertThat(upgraded.get("R2".getBytes(UTF_8))).isEqualTo(value);
      assertThat(scanKeys(upgraded, "R", "S", 10)).containsExactly("R1", "R2", "R3", "R4");

      var buffer = new BufferedStore(upgraded, 1);
      buffer.delete(createKey("R2"));
      buffer.flush();
      assertThat(upgraded.digestRange(ByteString.EMPTY).join())
          .isNotEqualTo(fresh.digestRange(ByteString.EMPTY).join());
      assertThat(upgraded.get("R2".getBytes(UTF_8))).isNull();
    }
  }

  /**
   * The snapshot starts while a flush of two families runs, and only one of them has later writes.
   * That family has had more memtables than the other.
   */
  @ParameterizedTest
  @CsvSource({"S,o", "o,S", "R,o", "S,R"})
  void snapshotIncludesTheWritesBehindARunningFlush(String busyTag, String idleTag)
      throws IOException {
    Path snapshot = directory.resolve("snapshot");
    byte[] value = new byte[4 << 20];
    new Random(1).nextBytes(value);
    try (var small = new RocksResources(64 << 20, new DiskLimits(16 << 20), () -> false);
        var store = new RocksStore(directory.resolve("live"), small, failures::add)) {
      var buffer = new BufferedStore(store, 1);
      for (int round = 0; round < 4; round++) {
        writeKeys(store, busyTag + "small");
        store.saveSnapshot(snapshot, 1, 1).join();
        buffer.putEncoded(createKey(idleTag + round), value);
        buffer.putEncoded(createKey(busyTag + round), new byte[1]);
        buffer.flush();
        Key lastKey = createKey(busyTag + "last" + round);
        buffer.putEncoded(lastKey, value);
        buffer.flush();

        store.saveSnapshot(snapshot, 2, 1).join();

        SnapshotFiles.installSnapshot(snapshot, directory.resolve("installed"));
        try (RocksStore installed = openStore("installed")) {
          assertThat(installed.get(lastKey.getBytes())).as("round %d", round).isNotNull();
        }
      }
    }
  }

  @Test
  void findsExactlyTheStoredKeysOfABatchOfAnySize() {
    try (RocksStore store = openStore("live")) {
      writeKeys(
          store, IntStream.range(0, 700).mapToObj(index -> "R" + index).toArray(String[]::new));
    }
    try (RocksStore store = openStore("live")) {
      for (int keyCount : List.of(0, 1, 255, 256, 257, 383, 700, 2000)) {
        assertThat(store.getAll(createRecordKeys(keyCount)).keySet())
            .containsExactlyInAnyOrderElementsOf(createRecordKeys(Math.min(keyCount, 700)));
      }
    }
  }

  @Test
  void installsASnapshotWithExactlyTheEarlierWrites() throws IOException {
    Path snapshot = directory.resolve("snapshot");
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "R1", "o1");
      store.saveSnapshot(snapshot, 17, 1);
      writeKeys(store, "R2", "o2");
    }
    assertThat(SnapshotFiles.readAppliedIndex(snapshot)).isEqualTo(17);

    // The second pass shows that using an installed copy leaves the snapshot intact.
    for (int pass = 0; pass < 2; pass++) {
      SnapshotFiles.installSnapshot(snapshot, directory.resolve("live"));
      try (RocksStore store = openStore("live")) {
        assertThat(scanKeys(store, "R", "S", 10)).containsExactly("R1");
        assertThat(scanKeys(store, "o", "p", 10)).containsExactly("o1");
        writeKeys(store, "R3");
      }
    }
  }

  @Test
  void reportsAFlippedBitAsCorruption() throws IOException {
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "R1");
    }
    Path file = flipBitInTableFile();

    try (RocksStore store = openStore("live")) {
      assertThatThrownBy(() -> store.get(createKey("R1").getBytes()))
          .isInstanceOf(CorruptStateException.class);
      assertThatThrownBy(() -> store.getAll(createRecordKeys(2000)))
          .isInstanceOf(CorruptStateException.class);
      assertThatThrownBy(store::verifyChecksums).isInstanceOf(CorruptStateException.class);
    }
    Files.delete(file);
    assertThatThrownBy(() -> openStore("live")).isInstanceOf(CorruptStateException.class);
  }

  @Test
  void refusesToSnapshotADamagedFile() throws IOException {
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "R1");
    }
    flipBitInTableFile();

    try (RocksStore store = openStore("live")) {
      assertThatThrownBy(() -> store.saveSnapshot(directory.resolve("snapshot"), 1, 1).join())
          .hasCauseInstanceOf(CorruptStateException.class);
    }
    assertThat(failures).singleElement().isInstanceOf(CorruptStateException.class);
  }

  @Test
  void cacheDoesNotGrowWithDeletedFiles() throws RocksDBException {
    try (var options = new Options(resources.databaseOptions, resources.recordOptions);
        RocksDB database = RocksDB.open(options, directory.toString())) {
      byte[] key = {'R'};
      byte[] value = new byte[64 << 10];
      for (int round = 0; round < 50; round++) {
        database.put(resources.writeOptions, key, value);
        database.compactRange();
        assertThat(database.get(key)).isEqualTo(value);
      }

      // The empty write buffer reserves up to 1 MiB of the cache.
      assertThat(resources.cache.getUsage()).isLessThan(2 << 20);
    }
  }

  @Test
  void writesNothingAfterAFailure() throws IOException {
    Path notADirectory = Files.createFile(directory.resolve("file"));
    try (RocksStore store = openStore("live")) {
      assertThatThrownBy(() -> store.saveSnapshot(notADirectory, 1, 1).join())
          .hasMessageContaining("failed");
      writeKeys(store, "R1");
    }
    assertThat(failures).hasSize(1);
    try (RocksStore store = openStore("live")) {
      assertThat(scanKeys(store, "R", "S", 10)).isEmpty();
    }
  }

  private Path flipBitInTableFile() throws IOException {
    Path file =
        DurableFiles.listDirectory(directory.resolve("live")).stream()
            .filter(each -> each.toString().endsWith(".sst"))
            .findAny()
            .orElseThrow();
    byte[] content = Files.readAllBytes(file);
    content[4] ^= 1;
    return Files.write(file, content);
  }

  @Test
  void keepsNoMoreDescriptorsThanItsShare() throws IOException {
    resources.setMaxOpenFileCount(12);
    try (RocksStore store = openStore("live")) {
      for (int index = 0; index < 15; index++) {
        writeKeys(store, "R" + index);
        store.saveSnapshot(directory.resolve("snapshot-" + index), index, 1).join();
      }
      assertThat(scanKeys(store, "R", "S", 100)).hasSize(15);
      assertThat(store.listTableFiles().join()).hasSize(15);

      int descriptorCount = 0;
      for (Path descriptor : DurableFiles.listDirectory(Path.of("/proc/self/fd"))) {

        String target = descriptor.toFile().getCanonicalPath();
        descriptorCount +=
            Path.of(target).startsWith(directory.resolve("live").toRealPath()) ? 1 : 0;
      }
      assertThat(descriptorCount).isBetween(1, 12);
    }
  }

  @Test
  void lackOfDescriptorsIsNeitherDamageNorFatal() {
    var error =
        new RocksDBException("While open a file for random read: 7.sst: Too many open files");

    assertThat(RocksErrors.translateError(directory, error))
        .isInstanceOf(StoreStoppedException.class);
    assertThat(FullDisk.isCauseOf(error)).isTrue();
  }

  @Test
  void previousReleaseTakesEveryInterruptedSpillForCorruption() throws IOException {
    Path live = directory.resolve("live");
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "A");
      spillKeys(store);
    }
    assertThat(isCorruptForPreviousRelease(live)).isTrue();

    try (RocksStore store = openStore("live")) {
      store.awaitWrites();
      assertThat(isCorruptForPreviousRelease(live)).isTrue();

      BufferedStore buffer = spillKeys(store);
      buffer.put(createKey("A"), OffsetValue.newBuilder().setOffset(2).build());
      buffer.flush();
      store.awaitWrites();

      assertThat(isCorruptForPreviousRelease(live)).isFalse();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void previousReleaseOpensADatabaseWhoseSpillWasUndone() throws IOException {
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "A");
      spillKeys(store);
    }
    try (RocksStore store = openStore("live")) {
      writeKeys(store, "S1");
      assertThat(scanKeys(store, "R", "S", 10)).isEmpty();
    }
    assertThat(isCorruptForPreviousRelease(directory.resolve("live"))).isFalse();
  }

  @Test
  void spillStopsTheStoreInsteadOfWaitingForAHungDisk() {
    var diskReturn = new CompletableFuture<Boolean>();
    try (var hungResources =
            new RocksResources(16 << 20, new DiskLimits(Long.MAX_VALUE), diskReturn::join);
        var store = new RocksStore(directory.resolve("live"), hungResources, failures::add)) {
      hungResources.setHungDiskCheck(() -> true);
      try {
        assertThat(CompletableFuture.runAsync(() -> spillKeys(store)))
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableThat()
            .withCauseInstanceOf(StoreStoppedException.class);
      } finally {
        diskReturn.complete(false);
      }
    }
    assertThat(failures).singleElement().isInstanceOf(StoreStoppedException.class);
    try (RocksStore store = openStore("live")) {
      writeKeys(store);
      assertThat(scanKeys(store, "A", "S", 10)).isEmpty();
    }
  }

  /** Returns after the first spill of an entry whose guard key is A. */
  private static BufferedStore spillKeys(RocksStore store) {
    var memory = new PartitionMemory(256 << 20);
    memory.setReplicaCount(12);
    var buffer = new BufferedStore(store, 1, memory);
    buffer.enableSpilling(createKey("A"));
    for (int index = 0; !buffer.hasSpilled(); index++) {
      buffer.putEncoded(createKey("R" + index), new byte[10_000]);
    }
    buffer.disableSpilling();
    return buffer;
  }

  /** Reads only the files, as after a crash. Requires a valid applied index if they open. */
  private static boolean isCorruptForPreviousRelease(Path path) throws IOException {
    try (RocksDB database = RocksDB.openReadOnly(path.toString())) {
      assertThat(OffsetValue.parseFrom(database.get(createKey("A").getBytes())).getOffset())
          .isPositive();
      return false;
    } catch (RocksDBException e) {
      return RocksErrors.translateError(path, e) instanceof CorruptStateException;
    }
  }

  private RocksStore openStore(String name) {
    return new RocksStore(directory.resolve(name), resources, failures::add);
  }

  private static void writeKeys(RocksStore store, String... keys) {
    var buffer = new BufferedStore(store, 1);
    for (String key : keys) {
      buffer.put(createKey(key), OffsetValue.newBuilder().setOffset(1).build());
    }
    buffer.flush();
  }

  private static List<String> scanKeys(RocksStore store, String from, String to, int limit) {
    return store.scan(from.getBytes(UTF_8), to.getBytes(UTF_8), limit).stream()
        .map(entry -> new String(entry.key(), UTF_8))
        .toList();
  }

  private static List<Key> createRecordKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> createKey("R" + index)).toList();
  }

  private static Key createKey(String text) {
    return new Key(text.getBytes(UTF_8));
  }
}
