package dev.surety.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/** An archive of group 0 in memory, with a clock that each upload advances by 10 ms. */
final class ArchiveFixture {
  /** One run, whose uploads are synchronous. */
  final class Writer {
    private final Run run;
    private final UploadQueue queue = new UploadQueue(history.getCutsMap(), 1 << 20, 1 << 20);

    Writer() throws IOException {
      run = archive.joinHistory(history, "node");
    }

    Writer markArchived(long index) {
      queue.markArchived(0, index);
      return this;
    }

    Writer uploadBatch(Batch batch) throws IOException {
      nowMs += 10;
      queue.offerBatch(0, batch);
      PendingUpload.takeUpload(context, run, queue, 0).sendObject();
      return this;
    }

    /** Uploads one object for each index. */
    Writer uploadEntries(long firstIndex, long lastIndex, String text) throws IOException {
      for (long index = firstIndex; index <= lastIndex; index++) {
        uploadBatch(createBatch(index, index, text));
      }
      return this;
    }
  }

  interface Action {
    void run() throws IOException;
  }

  final MemoryStore store =
      new MemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) throws IOException {
          runInterception("PUT " + key);
          return super.putIfAbsent(key, content);
        }

        @Override
        public byte[] getObject(String key) throws IOException {
          runInterception("GET " + key);
          readKeys.add(key);
          return super.getObject(key);
        }

        @Override
        public List<String> listNames(String prefix) {
          return hidesListing.test(prefix) ? List.of() : super.listNames(prefix);
        }
      };

  /** Tests the prefix of each listing. */
  Predicate<String> hidesListing = _ -> false;

  final List<String> readKeys = Collections.synchronizedList(new ArrayList<>());

  long nowMs = 1000;
  final ArchiveContext context =
      new ArchiveContext(
          store, () -> Instant.ofEpochMilli(nowMs), () -> UUID.randomUUID().toString(), 1);
  final Archive archive = new Archive(context);
  History history;
  private final Path directory;
  private Predicate<String> interceptedRequests = _ -> false;
  private Action interception;

  ArchiveFixture(Path directory) throws IOException {
    this.directory = directory;
    this.history = archive.startHistory("cluster", List.of(0), "start");
  }

  static Batch createBatch(long firstIndex, long lastIndex, String text) {
    Batch.Builder batch = Batch.newBuilder().setFirstIndex(firstIndex).setLastIndex(lastIndex);
    for (long index = firstIndex; index <= lastIndex; index++) {
      batch.addEntries(
          Entry.newBuilder().setIndex(index).setData(ByteString.copyFromUtf8(text + index)));
    }
    return batch.build();
  }

  /** Runs {@code action} once, before the next request whose method and key match. */
  void interceptRequest(String pattern, Action action) {
    interceptedRequests = request -> request.matches(pattern);
    interception = action;
  }

  private void runInterception(String request) throws IOException {
    if (interceptedRequests.test(request)) {
      interceptedRequests = _ -> false;
      interception.run();
    }
  }

  Writer joinHistory() throws IOException {
    return new Writer();
  }

  /** Uploads a base with one file for each of {@code contents}. */
  Base uploadBase(long index, String... contents) throws IOException {
    Path snapshot = Files.createTempDirectory(directory, "snapshot");
    for (String content : contents) {
      Files.writeString(snapshot.resolve(content), content);
    }
    return archive.uploadBase(history, 0, index, snapshot, ByteString.EMPTY, true);
  }

  void restoreHistory(Instant until) throws IOException {
    nowMs += 10;
    history = archive.restoreHistory(UUID.randomUUID().toString(), until, ByteString.EMPTY);
  }

  long deleteExpired() throws IOException {
    return archive.deleteExpired(history, Instant.ofEpochMilli(nowMs));
  }

  List<String> readEntries(History plan) throws IOException {
    List<String> entries = new ArrayList<>();
    archive
        .openReader(plan)
        .readEntries(List.of(0), (_, entry) -> entries.add(entry.getData().toStringUtf8()));
    return entries;
  }

  /** Returns the lowest key that matches {@code pattern}. */
  String findKey(String pattern) {
    return store.objects.keySet().stream()
        .filter(key -> key.matches(pattern))
        .findFirst()
        .orElseThrow();
  }
}
