package dev.surety.node.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Marks a database whose files may have only part of a log entry, by removing the newline of its
 * CURRENT file. RocksDB reads that file only when it opens the database, and then reports a
 * corruption. So a release without undo logs rebuilds the database from its log.
 */
final class SpillMarker {
  private SpillMarker() {}

  /** Changes the file in place, because RocksDB may replace it at any time. */
  static void setMarked(Path databaseDirectory, boolean isMarked) throws IOException {
    Path path = databaseDirectory.resolve("CURRENT");
    if (!Files.exists(path) || Files.size(path) == 0) {
      return;
    }
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() - 1);
      boolean wasMarked = file.read() != '\n';
      if (wasMarked == isMarked) {
        return;
      }
      if (isMarked) {
        file.setLength(file.length() - 1);
      } else {
        file.write('\n');
      }
      file.getChannel().force(true);
    }
  }
}
