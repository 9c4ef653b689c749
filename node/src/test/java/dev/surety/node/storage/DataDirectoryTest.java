package dev.surety.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.OffsetValue;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    Files.writeString(root.resolve("node.properties"), "format_version=2\nnode_id=a\n");
    assertThatThrownBy(() -> DataDirectory.open(root, "a"))
        .hasMessageContaining("format_version 2");
  }

  @Test
  void repairsEitherIdentityFileFromTheOther() throws IOException {
    DataDirectory.open(root, "a").close();
    for (String name : new String[] {"node.properties", "node.properties.copy"}) {
      Files.writeString(root.resolve(name), "format_version=1\nnode_id=garbled");
      assertThatThrownBy(() -> DataDirectory.open(root, "b")).hasMessageContaining("not to 'b'");
      DataDirectory.open(root, "a").close();
      assertThat(root.resolve(name)).hasContent("format_version=1\nnode_id=a\n");
    }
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
}
