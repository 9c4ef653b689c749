package dev.surety.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore openStore() {
    return ObjectStores.openStore(directory.resolve("archive").toString());
  }

  @Test
  void createsNothingWhileReading() throws IOException {
    store.listNames("a/");
    store.getObject("a/b");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failsAfterItsRootHasVanished() throws IOException {
    store.putIfAbsent("a/b", new byte[1]);
    Files.move(directory.resolve("archive"), directory.resolve("moved"));
    assertThatThrownBy(() -> store.putIfAbsent("a/c", new byte[1])).isInstanceOf(IOException.class);
    assertThat(directory.resolve("archive")).doesNotExist();
  }

  @Test
  void deniesOtherUsersItsRootAndItsFiles() throws IOException {
    Path root = Files.createDirectories(directory.resolve("shared"));
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxrwxr-x"));

    ObjectStores.openStore(root.toString()).putIfAbsent("a/b", new byte[1]);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
        .isEqualTo("rwxrwx---");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("a/b"))))
        .endsWith("---");
  }

  @Test
  void rejectsKeyOutsideRoot() {
    assertThatIllegalArgumentException().isThrownBy(() -> store.deleteObject("../other"));
  }
}
