package dev.surety.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link to /dev/full stands for a new file that gets no space. */
@Timeout(60)
class FullDiskStartTest {
  private static final int SEGMENT_BYTES = 64 << 10;

  @TempDir Path directory;

  @Test
  void logContinuesInTheSpareSegmentWhateverThatContains() throws IOException {
    new LogStore(directory, SEGMENT_BYTES).close();
    Path wal = directory.resolve("wal");
    byte[] stale = Files.readAllBytes(SegmentFiles.listSegments(wal).getFirst());
    SpareFile.overwriteFile(wal.resolve("spare"), Arrays.copyOf(stale, SEGMENT_BYTES));
    refuseSpace(wal.resolve("new"));

    new LogStore(directory, SEGMENT_BYTES).close();

    Files.delete(wal.resolve("new"));
    try (var store = new LogStore(directory, SEGMENT_BYTES)) {
      assertThat(store.getLastSequence()).isEqualTo(3);
      assertThat(store.describeDisk().marker().getIsCopy()).isFalse();
      assertThat(directory.resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void startReplacesAFileThroughItsSpareFilesButNoneThatABackupShares() throws IOException {
    Path file = directory.resolve("metadata");
    new PreallocatedFile(file).writeBody(new byte[] {1});
    Path backup =
        Files.createLink(directory.resolve("backup"), directory.resolve("metadata.spare-0"));
    refuseSpace(directory.resolve("metadata.tmp"));
    var restarted = new PreallocatedFile(file);

    for (byte[] body : new byte[][] {{2, 2}, {3}, {4, 4, 4}}) {
      restarted.writeBody(body);
      assertThat(DurableFiles.readChecksummedFile(file)).isEqualTo(ByteBuffer.wrap(body));
    }

    assertThat(Files.readAllBytes(backup)).containsOnly(0);
  }

  /** The other directory of a hard-link copy may have made the shared file one of its segments. */
  @ParameterizedTest
  @ValueSource(strings = {"spare", "new"})
  void logWritesNoUnusedSegmentThatABackupShares(String name) throws IOException {
    new LogStore(directory, SEGMENT_BYTES).close();
    byte[] content = {1, 2, 3};
    Path unused = Files.write(directory.resolve("wal").resolve(name), content);
    Path backup = Files.createLink(directory.resolve("backup"), unused);

    new LogStore(directory, SEGMENT_BYTES).close();

    assertThat(backup).hasBinaryContent(content);
  }

  @Test
  void idleLogRetriesAFailedPreallocation() throws Exception {
    Path spare = Files.createDirectories(directory.resolve("wal")).resolve("spare");
    Files.createDirectory(spare);

    try (var _ = new LogStore(directory, SEGMENT_BYTES)) {
      // The preallocation has failed once its thread has ended, or waits for its retry.
      while (isPreallocationRunning()) {
        Thread.sleep(10);
      }
      Files.delete(spare);
      while (spare.toFile().length() < SEGMENT_BYTES) {
        Thread.sleep(10);
      }
    }

    assertThat(spare).hasSize(SEGMENT_BYTES);
  }

  @Test
  void usedSpareFileIsRenewedAfterTheStart() throws IOException {
    Path file = directory.resolve("metadata");
    new PreallocatedFile(file).writeBody(new byte[] {1});
    refuseSpace(directory.resolve("metadata.tmp"));
    var restarted = new PreallocatedFile(file);
    restarted.writeBody(new byte[] {2});
    restarted.finishStart();
    assertThat(directory.resolve("metadata.spare-0")).doesNotExist();

    restarted.renewSpareFiles();

    assertThat(directory.resolve("metadata.spare-0")).isNotEmptyFile();
  }

  private static boolean isPreallocationRunning() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(
            thread ->
                thread.getName().equals("raft-preallocate")
                    && thread.getState() == Thread.State.RUNNABLE);
  }

  private static void refuseSpace(Path file) throws IOException {
    Files.createSymbolicLink(file, Path.of("/dev/full"));
  }
}
