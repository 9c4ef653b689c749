package dev.surety.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.OffsetValue;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void refusesASecondUserUntilTheFirstCloses() throws IOException {
    try (var _ = DataDirectory.open(root, "a")) {
      assertThatThrownBy(() -> DataDirectory.open(root, "a")).hasMessageContaining("in use");
    }
    DataDirectory.open(root, "a").close();
  }

  @Test
  void refusesAnotherNodesDirectory() throws IOException {
    DataDirectory.open(root, "a").close();
    assertThatThrownBy(() -> DataDirectory.open(root, "b"))
        .hasMessageContaining("belongs to node 'a', not to 'b'");
  }

  @Test
  void refusesAnUnknownFormat() throws IOException {
    Files.writeString(root.resolve("node.properties"), "format_version=3\nnode_id=a\n");
    assertThatThrownBy(() -> DataDirectory.open(root, "a"))
        .hasMessageContaining("format_version 3");
  }

  @Test
  void repairsEitherIdentityFileFromTheOther() throws IOException {
    DataDirectory.open(root, "a").close();
    for (String name : new String[] {"node.properties", "node.properties.copy"}) {
      Files.writeString(root.resolve(name), "format_version=2\nnode_id=garbled");
      assertThatThrownBy(() -> DataDirectory.open(root, "b")).hasMessageContaining("not to 'b'");
      DataDirectory.open(root, "a").close();
      assertThat(root.resolve(name)).hasContent("format_version=2\nnode_id=a\n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"format_version=1\nnode_id=a\n", "format_version=2\nnode_id=a\n", "garbled"})
  void migratesVersionOneEvenAfterACrashOrDamage(String identity) throws IOException {
    Path file = Files.writeString(root.resolve("node.properties"), identity);
    Path copy =
        Files.writeString(root.resolve("node.properties.copy"), "format_version=1\nnode_id=a\n");

    assertThatThrownBy(() -> DataDirectory.open(root, "b")).isInstanceOf(IOException.class);
    assertThat(file).hasContent(identity);
    DataDirectory.open(root, "a").close();

    assertThat(file).hasContent("format_version=2\nnode_id=a\n").hasSameTextualContentAs(copy);
  }

  @Test
  void neverRepairsANewerFormat() throws IOException {
    DataDirectory.open(root, "a").close();
    Files.writeString(root.resolve("node.properties"), "format_version=12\nnode_id=a\n");
    assertThatThrownBy(() -> DataDirectory.open(root, "a"))
        .hasMessageContaining("format_version 12");
  }

  @Test
  void leavesADirectoryWithOtherFilesUntouched() throws IOException {
    Path file = Files.writeString(root.resolve("notes.txt"), "text");
    assertThatThrownBy(() -> DataDirectory.open(root, "a")).hasMessageContaining("notes.txt");
    assertThat(DurableFiles.listDirectory(root)).containsExactly(file);
  }

  @Test
  void detectsACorruptMessageFile() throws IOException {
    Path file = root.resolve("message");
    OffsetValue message = OffsetValue.newBuilder().setOffset(7).build();
    StorageFiles.writeMessage(file, message);
    assertThat(StorageFiles.readMessage(file, OffsetValue.parser())).isEqualTo(message);

    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> StorageFiles.readMessage(file, OffsetValue.parser()))
        .isInstanceOf(CorruptStateException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.properties", "node.properties.copy"})
  void repairsAnUnreadableIdentityFile(String name) throws IOException {
    DataDirectory.open(root, "a").close();
    Files.delete(root.resolve(name));
    // A directory can be opened, and every read of it fails.
    Files.createSymbolicLink(root.resolve(name), root.resolve("state"));

    DataDirectory.open(root, "a").close();

    assertThat(root.resolve(name)).hasContent("format_version=2\nnode_id=a\n");
  }

  @Test
  void deniesAccessToOtherUsers() throws IOException {
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));

    DataDirectory.open(root, "a").close();

    assertThat(Files.getPosixFilePermissions(root))
        .isEqualTo(PosixFilePermissions.fromString("rwxr-x---"));
  }

  @Test
  void publishesACheckpointOverTheFilesOfAFailedAttempt() throws IOException {
    Path checkpoint = Files.createDirectory(root.resolve("checkpoint"));
    Path snapshot = Files.createDirectory(root.resolve("snapshot"));
    Files.writeString(checkpoint.resolve("CURRENT"), "new");
    Files.writeString(snapshot.resolve("CURRENT"), "old");

    SnapshotFiles.publishCheckpoint(checkpoint, snapshot, 7, 1);

    assertThat(snapshot.resolve("CURRENT")).hasContent("new");
  }
}
