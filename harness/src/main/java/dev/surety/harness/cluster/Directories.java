package dev.surety.harness.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** Operations on data directories. */
public final class Directories {
  private Directories() {}

  /** Creates a directory with a unique name inside {@code parentDirectory}. */
  public static Path createUnique(Path parentDirectory, String prefix) {
    try {
      return Files.createTempDirectory(Files.createDirectories(parentDirectory), prefix);
    } catch (IOException e) {
      throw new ClusterException("Cannot create a directory in " + parentDirectory + ": " + e, e);
    }
  }

  /** Deletes the directory and everything in it, if it exists. */
  public static void deleteRecursively(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (var paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new ClusterException("Cannot delete " + directory + ": " + e, e);
    }
  }
}
