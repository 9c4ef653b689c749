package dev.surety.archive;

import static dev.surety.archive.ArchiveFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ArchiveWriterTest {
  private final RecordingListener listener = new RecordingListener();

  private ArchiveWriter startWriter(MemoryStore store) throws IOException {
    var archive = new Archive(store, InstantSource.system());
    History history = archive.startHistory("cluster", List.of(0), "start");
    return archive.startWriter(history, archive.joinHistory(history, "node"), listener);
  }

  @Test
  void spacesRequestedAndOtherUploads() throws Exception {
    try (ArchiveWriter writer = startWriter(new MemoryStore())) {
      writer.requestUpload();
      Upload first = listener.awaitUpload();
      writer.requestUpload();
      Upload second = listener.awaitUpload();
      writer.offerBatch(0, createBatch(1, 2, "a"));
      Upload third = listener.awaitUpload();
      assertThat(Duration.ofNanos(second.startNanos() - first.startNanos()))
          .isGreaterThanOrEqualTo(Duration.ofMillis(100));
      assertThat(Duration.ofNanos(third.startNanos() - second.startNanos()))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
      assertThat(third.uploadedIndexes()).isEqualTo(Map.of(0, 2L));
    }
  }

  @Test
  void answersRequestDuringUploadWithLaterUpload() throws Exception {
    var started = new Semaphore(0);
    var allowed = new Semaphore(0);
    var store =
        new MemoryStore() {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            if (key.contains("/log/")) {
              started.release();
              allowed.acquireUninterruptibly();
            }
            return super.putIfAbsent(key, content);
          }
        };
    try (ArchiveWriter writer = startWriter(store)) {
      writer.requestUpload();
      started.acquire();
      long requestNanos = System.nanoTime();
      writer.requestUpload();
      allowed.release(2);
      assertThat(listener.awaitUpload().startNanos() - requestNanos).isNegative();
      assertThat(listener.awaitUpload().startNanos() - requestNanos).isPositive();
    }
  }

  @Test
  void stopsForFenceThatIsSlowerThanItself(@TempDir Path snapshot) throws Exception {
    var store = new MemoryStore();
    var distantStore =
        new MemoryStore(store.objects) {
          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            if (key.contains("/log/")) {
              LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
            }
            return super.putIfAbsent(key, content);
          }
        };
    var archive = new Archive(distantStore, InstantSource.system());
    try (ArchiveWriter writer = startWriter(store)) {
      archive.uploadBase(archive.readHistory(1), 0, 1, snapshot, ByteString.EMPTY, true);
      writer.markArchived(0, 1);
      listener.awaitArchivedIndex(0, 1);
      Thread requester =
          Thread.startVirtualThread(
              () -> {
                while (!Thread.interrupted()) {
                  writer.requestUpload();
                  LockSupport.parkNanos(1_000_000);
                }
              });
      try {
        assertThat(archive.restoreHistory("restore", null, ByteString.EMPTY).getNumber())
            .isEqualTo(2);
        listener.awaitFence();
      } finally {
        requester.interrupt();
      }
      assertThat(writer.offerBatch(0, createBatch(2, 2, "a"))).isFalse();
    }
  }
}
