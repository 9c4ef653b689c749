package dev.surety.archive.store;

import com.google.protobuf.ByteString;
import dev.surety.archive.Archive;
import dev.surety.archive.RecordingListener;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Prints the archive's rates for journal/archive-store.md. Compile it against the test class path
 * of the module, set SURETY_SEAWEEDFS, and pass an empty directory and "directory" or "s3".
 */
public final class Measure {
  private static final int GROUP_COUNT = 16;
  private static final int ENTRY_BYTES = 4096;
  private static final int ENTRY_COUNT = 8192;
  private static final Random RANDOM = new Random(1);

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    if (arguments[1].equals("directory")) {
      measureStore(new DirectoryStore(directory.resolve("store")), directory);
      return;
    }
    try (S3Server server = S3Server.startServer(Files.createDirectory(directory.resolve("s3")))) {
      measureStore(server.openStore("archive/a", S3Server.CREDENTIALS), directory);
    }
  }

  private static byte[] createBytes(int size) {
    byte[] bytes = new byte[size];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static long printRate(String name, long byteCount, long startNanos) {
    System.out.printf("%s=%.0f MB/s; ", name, byteCount * 1e3 / (System.nanoTime() - startNanos));
    return System.nanoTime();
  }

  private static void measureStore(ObjectStore store, Path directory) throws Exception {
    double[] latenciesMs = new double[300];
    for (int i = -100; i < latenciesMs.length; i++) {
      byte[] content = createBytes(10_000);
      long start = System.nanoTime();
      store.putIfAbsent("a/b/c/d/" + i, content);
      latenciesMs[Math.max(0, i)] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(latenciesMs);
    System.out.printf("put_10kB p50=%.1f p99=%.1f ms; ", latenciesMs[150], latenciesMs[296]);

    var archive = new Archive(store, InstantSource.system());
    List<Integer> groups = IntStream.range(0, GROUP_COUNT).boxed().toList();
    History history = archive.startHistory("cluster", groups, "start");
    Path empty = Files.createDirectory(directory.resolve("empty"));
    Path snapshot = Files.createDirectory(directory.resolve("snapshot"));
    for (int i = 0; i < 8; i++) {
      Files.write(snapshot.resolve(i + ".sst"), createBytes(64 << 20));
    }
    long start = System.nanoTime();
    archive.uploadBase(history, 0, 1, snapshot, ByteString.EMPTY, true);
    start = printRate("base_upload", 512L << 20, start);
    archive.uploadBase(history, 0, 1, snapshot, ByteString.EMPTY, true);
    printRate("unchanged_base", 512L << 20, start);

    var listener = new RecordingListener();
    long logBytes = (long) GROUP_COUNT * ENTRY_COUNT * ENTRY_BYTES;
    ByteString data = ByteString.copyFrom(createBytes(ENTRY_BYTES * ENTRY_COUNT));
    try (var writer = archive.startWriter(history, archive.joinHistory(history, "n"), listener)) {
      for (int group : groups) {
        if (group > 0) {
          archive.uploadBase(history, group, 1, empty, ByteString.EMPTY, true);
        }
        writer.markArchived(group, 1);
      }
      start = System.nanoTime();
      for (int i = 0; i < ENTRY_COUNT; i++) {
        ByteString content = data.substring(i * ENTRY_BYTES, (i + 1) * ENTRY_BYTES);
        Batch.Builder batch = Batch.newBuilder().setFirstIndex(i + 2).setLastIndex(i + 2);
        batch.addEntries(Entry.newBuilder().setIndex(i + 2).setData(content));
        for (int group : groups) {
          while (!writer.offerBatch(group, batch.build())) {
            Thread.sleep(1);
          }
        }
      }
      writer.requestUpload();
      listener.awaitArchivedIndex(GROUP_COUNT - 1, ENTRY_COUNT + 1);
      start = printRate("log_upload", logBytes, start);
    }
    archive.readCuts(history);
    System.out.printf("read_cuts=%.0f ms; ", (System.nanoTime() - start) / 1e6);
    start = System.nanoTime();
    var reader = archive.openReader(archive.restoreHistory("restore", null, ByteString.EMPTY));
    System.out.printf("fence_and_plan=%.0f ms; ", (System.nanoTime() - start) / 1e6);
    start = System.nanoTime();
    reader.downloadBase(0, directory.resolve("restored"));
    start = printRate("base_download", 512L << 20, start);
    long[] readBytes = {0};
    reader.readEntries(groups, (_, entry) -> readBytes[0] += entry.getData().size());
    printRate("log_read", readBytes[0], start);
    System.out.println("complete=" + (readBytes[0] == logBytes));
  }
}
