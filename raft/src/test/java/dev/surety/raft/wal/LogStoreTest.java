package dev.surety.raft.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.DiskOptions;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.trust.NodeDisk;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreTest {
  private static final int SEGMENT_BYTES = 512;

  @TempDir Path directory;

  private static LogRecord createEntry(String groupId, long index, long term) {
    byte[] payload = new byte[(int) (index * 7 + term) % 40];
    new Random(index * 31 + term).nextBytes(payload);
    return new LogRecord(LogRecord.Type.DATA, groupId, index, term, ByteBuffer.wrap(payload));
  }

  /** Returns the files of a closed log of {@code entryCount} entries, each in its own batch. */
  private Map<Path, byte[]> writeLog(int entryCount) throws IOException {
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      for (int index = 1; index <= entryCount; index++) {
        store.getGroup("g").appendRecords(List.of(createEntry("g", index, 1)));
      }
    }
    var files = new TreeMap<Path, byte[]>();
    for (Path file : DurableFiles.listDirectory(directory.resolve("wal"))) {
      if (file.toString().endsWith(".wal")) {
        files.put(file, Files.readAllBytes(file));
      }
    }
    return files;
  }

  private void restoreFiles(Map<Path, byte[]> files) throws IOException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectories(directory.resolve("wal"));
    for (var file : files.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  private static void assertPrefixIsCorrect(GroupLog log) throws IOException {
    for (long index = 1; index <= log.getLastIndex(); index++) {
      assertThat(log.readEntry(index)).isEqualTo(createEntry(log.getGroupId(), index, 1));
    }
  }

  @Test
  void relocationUndoesNoConcurrentRelease() throws Exception {
    try (var store = new LogStore(directory, 1 << 20);
        var executor = Executors.newSingleThreadExecutor()) {
      GroupLog log = store.getGroup("g");
      log.appendRecords(
          IntStream.rangeClosed(1, 300).mapToObj(index -> createEntry("g", index, 1)).toList());
      for (int index = 1; index <= 200; index++) {
        Future<?> relocation =
            executor.submit(
                () -> {
                  log.relocateEntries();
                  return null;
                });
        Thread.sleep(0, 5000 * (index % 100));
        log.releaseEntries(index);
        relocation.get();

        assertThat(log.getFirstIndex()).isEqualTo(index + 1);
      }
    }
  }

  @Test
  void flippedBitIsNeverServedAndIsDamageUnlessInTheLastBatch() throws IOException {
    Map<Path, byte[]> files = writeLog(12);
    int damageCount = 0;
    for (var file : files.entrySet()) {
      for (int offset = 0; offset < file.getValue().length; offset += 5) {
        restoreFiles(files);
        byte[] bytes = file.getValue().clone();
        bytes[offset] ^= (byte) (1 << offset % 8);
        Files.write(file.getKey(), bytes);
        try (var store = new LogStore(directory, SEGMENT_BYTES)) {
          assertPrefixIsCorrect(store.getGroup("g"));
          if (store.getGroup("g").getLastIndex() < 11) {
            damageCount++;
            assertThat(store.describeDisk().hasEverBeenDamaged())
                .as("offset %d of %s", offset, file.getKey())
                .isTrue();
          }
        }
      }
    }
    assertThat(damageCount).isGreaterThan(100);
  }

  @Test
  void tornBatchIsDroppedWholeAndIsNotDamage() throws IOException {
    try (var store = new LogStore(directory, 1 << 20)) {
      store.getGroup("g").appendRecords(List.of(createEntry("g", 1, 1)));
      store.getGroup("g").appendRecords(List.of(createEntry("g", 2, 1), createEntry("g", 3, 1)));
    }
    Path file =
        DurableFiles.listDirectory(directory.resolve("wal")).stream()
            .filter(path -> path.toString().endsWith(".wal"))
            .toList()
            .getLast();
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    Files.write(file, Arrays.copyOf(bytes, end - 3));
    for (long lastIndex = 1; lastIndex <= 2; lastIndex++) {
      try (var store = new LogStore(directory, 1 << 20)) {
        assertThat(store.describeDisk().hasEverBeenDamaged()).isFalse();
        assertThat(store.getGroup("g").getLastIndex()).isEqualTo(lastIndex);
        store.getGroup("g").appendRecords(List.of(createEntry("g", lastIndex + 1, 1)));
        assertPrefixIsCorrect(store.getGroup("g"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SegmentHeader.BYTES, SEGMENT_BYTES / 2})
  void entriesWrittenAfterDamageSurviveTheNextRestart(int damagedOffset) throws IOException {
    // A segment ends early when the preallocated file becomes ready, so not every segment is full.
    Path file =
        writeLog(40).entrySet().stream()
            .skip(2)
            .filter(segment -> segment.getValue().length >= SEGMENT_BYTES)
            .findFirst()
            .orElseThrow()
            .getKey();
    byte[] bytes = Files.readAllBytes(file);
    bytes[damagedOffset] ^= 1;
    Files.write(file, bytes);
    long lastIndex;
    String damageId;
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.describeDisk().hasEverBeenDamaged()).isTrue();
      damageId = store.describeDisk().damageId();
      lastIndex = store.getGroup("g").getLastIndex() + 1;
      store.getGroup("g").appendRecords(List.of(createEntry("g", lastIndex, 1)));
    }

    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.getGroup("g").getLastIndex()).isEqualTo(lastIndex);
      assertThat(store.describeDisk().damageId()).isEqualTo(damageId);
    }
  }

  @Test
  void missingSegmentIsDamage() throws IOException {
    Files.delete(List.copyOf(writeLog(40).keySet()).get(2));
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.describeDisk().hasEverBeenDamaged()).isTrue();
      assertThat(store.getGroup("g").getLastIndex()).isLessThan(40);
      assertPrefixIsCorrect(store.getGroup("g"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomOperationsMatchModelAcrossRestarts(long seed) throws IOException {
    var random = new Random(seed);
    var model = new TreeMap<Long, LogRecord>();
    long nextIndex = 1;
    long term = 1;
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      try (var store = new LogStore(directory, SEGMENT_BYTES)) {
        GroupLog log = store.getGroup("g");
        assertThat(store.describeDisk().hasEverBeenDamaged()).isFalse();
        assertThat(log.getState() == null ? 1 : log.getState().getTerm()).isEqualTo(term);
        for (int step = 0; step < 30; step++) {
          for (LogRecord expected : model.values()) {
            assertThat(log.readEntry(expected.index())).isEqualTo(expected);
          }
          assertThat(log.getLastIndex()).isEqualTo(nextIndex - 1);
          long index =
              random.nextLong(model.isEmpty() ? nextIndex : model.firstKey(), nextIndex + 1);
          switch (random.nextInt(12)) {
            case 0 -> {
              long newTerm = ++term;
              log.updateState(state -> state.setTerm(newTerm));

              model.tailMap(index, true).clear();
              nextIndex = index;
            }
            case 1 -> {
              log.releaseEntries(index - 1);
              model.headMap(index).clear();
            }
            case 2 -> log.relocateEntries();
            case 3 -> {
              nextIndex = index + random.nextInt(3);
              log.appendRecords(
                  List.of(
                      LogRecord.createMarker(LogRecord.Type.RESET, log.getGroupId(), nextIndex)));
              model.clear();
            }
            default -> {}
          }
          model.put(nextIndex, createEntry("g", nextIndex, term));
          log.appendRecords(List.of(model.get(nextIndex++)));
          store.tryDeleteFirstSegment();
        }
        assertThat(store.getLastSequence() - store.getFirstSequence()).isLessThan(30);
      }
    }
  }

  @Test
  void concurrentGroupsReadBackTheirOwnEntries() throws Exception {
    try (var store = new LogStore(directory, 8 << 10);
        var executor = Executors.newCachedThreadPool()) {
      List<Callable<Void>> writers = new ArrayList<>();
      IntStream.range(0, 8)
          .mapToObj(number -> store.getGroup("g" + number))
          .forEach(
              log ->
                  writers.add(
                      () -> {
                        for (int index = 1; index <= 200; index++) {
                          log.appendRecords(List.of(createEntry(log.getGroupId(), index, 1)));
                        }
                        assertPrefixIsCorrect(log);
                        return null;
                      }));
      for (Future<Void> result : executor.invokeAll(writers)) {
        result.get();
      }
    }
    try (var store = new LogStore(directory, 8 << 10)) {
      assertThat(store.listGroups()).hasSize(8).allMatch(log -> log.getLastIndex() == 200);
    }
  }

  @Test
  void refusesLockedDirectoryAndUnknownFormat() throws IOException {
    try (var _ = new LogStore(directory, SEGMENT_BYTES)) {
      assertThatThrownBy(() -> new LogStore(directory, SEGMENT_BYTES))
          .hasMessageContaining("in use by another node");
    }
    Files.move(directory.resolve("format-1"), directory.resolve("format-2"));
    assertThatThrownBy(() -> new LogStore(directory, SEGMENT_BYTES))
        .hasMessageContaining("unknown format version 2");
  }

  @Test
  void groupContinuesBehindTheEntriesOfMissingOldestSegments() throws IOException {
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      store.getGroup("idle").updateState(state -> state.setTerm(1));
      store.getGroup("idle").appendRecords(List.of(createEntry("idle", 1, 1)));
    }
    List<Path> files = List.copyOf(writeLog(40).keySet());
    Files.delete(files.getFirst());
    Files.delete(files.get(1));

    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.getGroup("idle").getFirstIndex()).isEqualTo(2);
    }
  }

  @Test
  void opensTheSameLogInEveryLocale() throws IOException {
    for (Path file : writeLog(40).keySet()) {
      long sequence = Long.parseLong(file.getFileName().toString().substring(0, 10));
      // Bytes instead of characters, which the file system encoding of this JVM may lack.
      String name = String.format(Locale.forLanguageTag("fa-IR"), "%010d.wal", sequence);
      if (sequence % 2 == 1) {
        Files.move(
            file, Path.of(URI.create(file.getParent().toUri() + URLEncoder.encode(name, UTF_8))));
      }
    }
    Files.writeString(directory.resolve("wal/._0000000001.wal"), "the attributes of a file");

    Locale original = Locale.getDefault(Locale.Category.FORMAT);
    try {
      for (Locale locale : List.of(Locale.forLanguageTag("fa-IR"), Locale.ROOT)) {
        Locale.setDefault(Locale.Category.FORMAT, locale);
        try (var store = new LogStore(directory, SEGMENT_BYTES)) {
          assertThat(store.describeDisk().hasEverBeenDamaged()).isFalse();
          assertThat(store.getGroup("g").getLastIndex()).isEqualTo(40);
          assertPrefixIsCorrect(store.getGroup("g"));
        }
      }
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, original);
    }
  }

  @Test
  void segmentThatNeverGotItsNameDoesNotMakeTheDirectoryACopy(@TempDir Path witnessDirectory)
      throws IOException {
    var options = new DiskOptions(witnessDirectory, false);
    Path obstacle;
    try (var store = new LogStore(directory, SEGMENT_BYTES, options)) {
      obstacle = SegmentHeader.getPath(directory.resolve("wal"), store.getLastSequence() + 1);
      Files.createDirectory(obstacle);
      assertThatThrownBy(
              () -> {
                for (int index = 1; index <= SEGMENT_BYTES; index++) {
                  store.getGroup("g").appendRecords(List.of(createEntry("g", index, 1)));
                }
              })
          .hasMessageContaining("cannot write the log");
    }
    Files.delete(obstacle);

    try (var store = new LogStore(directory, SEGMENT_BYTES, options)) {
      assertThat(store.getIdentity().getMarker().getIsCopy()).isFalse();
    }
  }

  /** Release 0.2.0 keeps the marker's unknown fields, which then describe an earlier run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyIgnoresTheLaterRunsOfTheDirectoryThatItOverwrote(boolean isMarkerOfEarlierRelease)
      throws IOException {
    writeLog(40);
    Path markerFile = directory.resolve("marker");
    DiskMarker.Builder marker =
        DiskMarker.parseFrom(DurableFiles.readChecksummedFile(markerFile)).toBuilder();
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      store.getGroup("g").appendRecords(List.of(createEntry("g", 41, 1)));
    }

    if (isMarkerOfEarlierRelease) {
      marker.setFileId("another inode");
    }
    Files.write(markerFile, DurableFiles.prependChecksum(marker.build().toByteArray()));

    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.getGroup("g").getLastIndex()).isEqualTo(isMarkerOfEarlierRelease ? 41 : 40);
      assertThat(store.describeDisk().hasEverBeenDamaged()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedCopyOverEarlierSegmentsRefusesToStartAndMovesNothing(boolean isOfSameRun)
      throws IOException {
    Map.Entry<Path, byte[]> leftover = writeLog(1).entrySet().iterator().next();
    DurableFiles.deleteRecursively(directory);
    List<Path> files = List.copyOf(writeLog(40).keySet());
    Path markerFile = directory.resolve("marker");
    byte[] marker = Files.readAllBytes(markerFile);
    Files.move(Files.write(directory.resolve("copy"), marker), markerFile, REPLACE_EXISTING);
    Files.delete(files.get(1));
    if (!isOfSameRun) {
      Files.write(leftover.getKey(), leftover.getValue());
    }

    assertThatThrownBy(() -> new LogStore(directory, SEGMENT_BYTES).close())
        .hasMessageContaining("into an empty directory");
    assertThat(files.getLast()).exists();
    assertThat(markerFile).hasBinaryContent(marker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"marker", "damage-id"})
  void unreadableSmallFileCountsAsDamaged(String name) throws IOException {
    writeLog(3);
    Files.deleteIfExists(directory.resolve(name));
    // This file can be opened, and a read at its start fails with EIO.
    Files.createSymbolicLink(directory.resolve(name), Path.of("/proc/self/mem"));

    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      NodeDisk disk = store.describeDisk();
      assertThat(name.equals("marker") ? disk.marker().getIsCopy() : disk.hasEverBeenDamaged())
          .isTrue();
      assertThat(store.getGroup("g").getLastIndex()).isEqualTo(3);
    }
  }

  @Test
  void verificationFindsADamagedOrMissingSegment() throws IOException {
    List<Path> files = List.copyOf(writeLog(40).keySet());
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      for (long sequence = 1; sequence <= store.getLastSequence(); sequence++) {
        store.verifySegment(sequence);
      }
      assertThat(store.getDamagedSequence()).isZero();

      byte[] bytes = Files.readAllBytes(files.get(1));
      bytes[SegmentHeader.BYTES] ^= 1;
      Files.write(files.get(1), bytes);
      store.verifySegment(2);
      assertThat(store.getDamagedSequence()).isEqualTo(2);

      Files.delete(files.get(2));
      store.verifySegment(3);
      assertThat(store.getDamagedSequence()).isEqualTo(3);
    }
  }

  /** A failed sync leaves the batch only in the page cache, where a sync alone ignores it. */
  @Test
  void recoveryWritesTheLastBatchAgain() throws IOException {
    writeLog(3);
    new LogStore(directory, SEGMENT_BYTES).close();
    Path file = List.copyOf(SegmentFiles.listSegments(directory.resolve("wal"))).getLast();
    byte[] content = Files.readAllBytes(file);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    new LogStore(directory, SEGMENT_BYTES).close();

    assertThat(Files.getLastModifiedTime(file).toMillis()).isPositive();
    assertThat(file).hasBinaryContent(content);
  }
}
