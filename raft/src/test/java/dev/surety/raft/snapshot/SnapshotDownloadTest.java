package dev.surety.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.proto.SnapshotFile;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.SnapshotRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each download is cancelled at its first chunk, so none uses any disk space. */
class SnapshotDownloadTest {
  @TempDir Path directory;
  private final List<String> startedGroups = new ArrayList<>();

  @Test
  void startsNoDownloadThatExceedsTheFreeSpace() {
    runDownload("partition-0", 2, () -> {});

    assertThat(startedGroups).isEmpty();
  }

  @Test
  void startsTwoDownloadsThatFitTogether() {
    runDownload("partition-0", 0.1, () -> runDownload("partition-1", 0.1, () -> {}));

    assertThat(startedGroups).containsExactly("partition-0", "partition-1");
  }

  @Test
  @ExpectedToFail(
      value = "Each snapshot is compared with the free space alone",
      withExceptions = AssertionError.class)
  void startsOnlyOneOfTwoDownloadsThatDoNotFitTogether() {
    runDownload("partition-0", 0.6, () -> runDownload("partition-1", 0.6, () -> {}));

    assertThat(startedGroups).containsExactly("partition-0");
  }

  private void runDownload(String group, double freeSpaceShare, Runnable onFirstChunk) {
    try {
      long fileBytes = (long) (Files.getFileStore(directory).getUsableSpace() * freeSpaceShare);
      SnapshotManifest manifest =
          SnapshotManifest.newBuilder()
              .addFiles(SnapshotFile.newBuilder().setName("table").setSize(fileBytes))
              .build();
      new SnapshotDownload(
              new SnapshotStore(Files.createDirectory(directory.resolve(group))),
              SnapshotRequest.getDefaultInstance(),
              request -> {
                if (request.getFileName().isEmpty()) {
                  return CompletableFuture.completedFuture(manifest.toByteArray());
                }
                startedGroups.add(group);
                onFirstChunk.run();
                throw new CancellationException();
              },
              new Throttle(Long.MAX_VALUE))
          .runDownload();
    } catch (CancellationException e) {
      assertThat(startedGroups).contains(group);
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).startsWith("No space left")) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
