package dev.surety.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransfersTest {
  /** A change of leader cancels an upload, whose links would otherwise stay until a restart. */
  @Test
  void deletesTheFilesOfAnInterruptedUpload(@TempDir Path directory) throws IOException {
    Path transfer = Files.createDirectory(directory.resolve("transfer"));
    Files.writeString(transfer.resolve("table"), "data");

    Thread.currentThread().interrupt();
    SnapshotTransfers.deleteTransfer(transfer);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(directory).isEmptyDirectory();
  }
}
