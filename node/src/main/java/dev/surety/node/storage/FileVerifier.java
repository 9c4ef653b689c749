package dev.surety.node.storage;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Reads a database's files past its block cache, and checks RocksDB's own checksums. */
public final class FileVerifier {
  static {
    RocksDB.loadLibrary();
  }

  /**
   * Shared, because each new Options maps a block cache, and unmapping it interrupts every core.
   */
  private static final Options OPTIONS =
      new Options()
          .setMaxOpenFiles(RocksResources.MIN_OPEN_FILE_COUNT)
          .setMaxFileOpeningThreads(1)
          .setSkipStatsUpdateOnDbOpen(true)
          .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));

  private volatile Set<Path> verifiedNames = Set.of();

  /** Throws {@link CorruptStateException} unless every block of {@code tableFile} is intact. */
  public static void verifyTable(Path tableFile) {
    try (var reader = new SstFileReader(OPTIONS)) {
      reader.open(tableFile.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(tableFile, e);
    }
  }

  /** Verifies the manifest, and the table files that the previous checkpoint did not have. */
  void verifyCheckpoint(Path directory) {
    try {
      RocksDB.openReadOnly(OPTIONS, directory.toString()).close(); // Reads the whole manifest.
      Set<Path> names = new HashSet<>();
      for (Path file : DurableFiles.listDirectory(directory)) {
        names.add(file.getFileName());
        if (file.toString().endsWith(".sst") && !verifiedNames.contains(file.getFileName())) {
          verifyTable(file);
        }
      }
      verifiedNames = names;
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(directory, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
