package dev.surety.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.RecordingListener;
import dev.surety.archive.RestoreReader;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the archive needs from every store. */
@Timeout(180)
abstract class ObjectStoreContract {
  ObjectStore store;

  /** Opens another client of the current test's store, which is empty at first. */
  abstract ObjectStore openStore();

  @BeforeEach
  void openFirstClient() {
    store = openStore();
  }

  @AfterEach
  void closeFirstClient() {
    store.close();
  }

  private static <T> List<T> runConcurrently(int threadCount, List<Callable<T>> tasks)
      throws Exception {
    List<T> results = new ArrayList<>();
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<T> future : executor.invokeAll(tasks)) {
        results.add(future.get());
      }
    }
    return results;
  }

  @Test
  void keepsFirstContentUntilDeletion() throws IOException {
    assertThat(store.getObject("a/b")).isNull();
    assertThat(store.putIfAbsent("a/b", "first".getBytes(UTF_8))).isTrue();
    assertThat(store.putIfAbsent("a/b", "second".getBytes(UTF_8))).isFalse();
    assertThat(store.getObject("a/b")).asString(UTF_8).isEqualTo("first");
    store.deleteObject("a/b");
    store.deleteObject("a/b");
    assertThat(store.getObject("a/b")).isNull();
    assertThat(store.putIfAbsent("a/b", "third".getBytes(UTF_8))).isTrue();
  }

  @Test
  void listsDirectChildrenAcrossPages() throws Exception {
    assertThat(store.listNames("a/")).isEmpty();
    List<String> names = IntStream.range(0, 1010).mapToObj(Integer::toString).toList();
    runConcurrently(
        16,
        names.stream()
            .<Callable<Boolean>>map(name -> () -> store.putIfAbsent("a/b/" + name, new byte[1]))
            .toList());
    store.putIfAbsent("a/bc", new byte[1]);
    assertThat(store.listNames("a/")).containsExactlyInAnyOrder("b/", "bc");
    assertThat(store.listNames("a/b/")).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void givesEachRaceOneContent() throws Exception {
    try (ObjectStore other = openStore()) {
      for (int round = 0; round < 10; round++) {
        String key = "race/" + round;
        List<Callable<Boolean>> writers = new ArrayList<>();
        for (byte writer = 0; writer < 4; writer++) {
          ObjectStore client = writer % 2 == 0 ? store : other;
          byte[] content = {writer};
          writers.add(() -> client.putIfAbsent(key, content));
        }
        List<Boolean> results = runConcurrently(4, writers);
        // The winner gets false too if its client has retried.
        results.set(store.getObject(key)[0], false);
        assertThat(results).containsOnly(false);
      }
    }
  }

  @Test
  void restoresAndFences(@TempDir Path snapshot, @TempDir Path restored) throws Exception {
    byte[] content = new byte[9 << 20];
    new Random(1).nextBytes(content);
    Files.write(snapshot.resolve("1.sst"), content);
    Files.createFile(snapshot.resolve("empty"));
    var archive = new Archive(store, InstantSource.system());
    History first = archive.startHistory("cluster", List.of(-1), "start");
    var listener = new RecordingListener();
    Entry entry = Entry.newBuilder().setIndex(7).setData(ByteString.copyFrom(content)).build();
    try (var writer = archive.startWriter(first, archive.joinHistory(first, "n1"), listener)) {
      archive.uploadBase(first, -1, 3, snapshot, ByteString.EMPTY, true);
      archive.uploadBase(first, -1, 5, snapshot, ByteString.EMPTY, true);
      writer.markArchived(-1, 5);
      writer.offerBatch(
          -1, Batch.newBuilder().setFirstIndex(6).setLastIndex(8).addEntries(entry).build());
      listener.awaitArchivedIndex(-1, 8);
      assertThat(archive.deleteExpired(first, Instant.now())).isPositive();
      assertThat(archive.verifyRestore(null).baseBytes()).isEqualTo(content.length);

      List<History> histories =
          runConcurrently(
              3,
              Collections.nCopies(
                  3, () -> archive.restoreHistory("restore", null, ByteString.EMPTY)));
      assertThat(histories).containsOnly(archive.readHistory(2));
      writer.requestUpload();
      listener.awaitFence();
    }
    assertThatThrownBy(() -> archive.joinHistory(first, "n2"))
        .isInstanceOf(ArchiveException.class)
        .hasMessageContaining("fenced");
    RestoreReader reader = archive.openReader(archive.readHistory(2));
    reader.downloadBase(-1, restored);
    assertThat(Files.mismatch(restored.resolve("1.sst"), snapshot.resolve("1.sst"))).isEqualTo(-1);
    assertThat(restored.resolve("empty")).isEmptyFile();
    List<Entry> entries = new ArrayList<>();
    reader.readEntries(List.of(-1), (_, actual) -> entries.add(actual));
    assertThat(entries.equals(List.of(entry))).as("the restored entries are equal").isTrue();
  }
}
