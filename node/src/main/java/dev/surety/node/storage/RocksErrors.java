package dev.surety.node.storage;

import dev.surety.raft.wal.FullDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the errors of RocksDB. */
final class RocksErrors {
  /**
   * The texts of ENOENT, EIO, EBADMSG and EUCLEAN. The last two are file system checksum errors.
   */
  private static final Pattern DAMAGE =
      Pattern.compile("No such file|Input/output error|Bad message|Structure needs cleaning");

  private RocksErrors() {}

  /** Returns a {@link CorruptStateException} if other files in place of these would work. */
  static RuntimeException translateError(Path path, RocksDBException error) {
    if (FullDisk.lacksDescriptor(error)) {
      return new StoreStoppedException(error);
    }
    String message = "RocksDB in " + path + ": " + error.getMessage();
    return hasCode(error, Status.Code.Corruption) || DAMAGE.matcher(message).find()
        ? new CorruptStateException(message, error)
        : new UncheckedIOException(message, new IOException(error));
  }

  /** Like {@link #translateError(Path, RocksDBException)}, for direct access to a file. */
  static RuntimeException translateError(Path path, IOException error) {
    String message = "RocksDB in " + path + ": " + error.getMessage();
    return DAMAGE.matcher(message).find()
        ? new CorruptStateException(message, error)
        : new UncheckedIOException(message, error);
  }

  static boolean hasCode(RocksDBException error, Status.Code code) {
    return error.getStatus() != null && error.getStatus().getCode() == code;
  }
}
