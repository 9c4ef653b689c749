package dev.surety.node.cluster;

import dev.surety.core.metadata.MetadataTables;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.PreallocatedFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's stored copy of the metadata. Large tables are deltas against a base file beside it,
 * which is replaced only when the deltas have grown. One thread writes it.
 */
final class MetadataFile {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFile.class);
  private static final int MAX_TABLE_BYTES = 64 << 10;

  private final Path file;
  private final String basePrefix;
  private final PreallocatedFile writer;
  private ClusterMetadata base = ClusterMetadata.getDefaultInstance();

  MetadataFile(Path file) {
    this.file = file;
    basePrefix = file.getFileName() + ".base-";
    writer = new PreallocatedFile(file);
  }

  /** Returns the default instance if there is no copy, or if it is damaged. */
  ClusterMetadata readMetadata() throws IOException {
    try {
      if (Files.exists(file)) {
        ClusterMetadata stored = StorageFiles.readMessage(file, ClusterMetadata.parser());
        ClusterMetadata storedBase = readBase(stored.getDeltaBaseVersion());
        ClusterMetadata metadata = MetadataTables.decodeDeltas(storedBase, stored);
        base = storedBase;
        return metadata;
      }
    } catch (FileSystemException e) {
      throw e; // The file could not be opened, which is no damage.
    } catch (CorruptStateException | DeltaBaseException | IOException e) {
      LOG.atWarn().addKeyValue("cause", e.getMessage()).log("Fetching the metadata again");
    }
    return ClusterMetadata.getDefaultInstance();
  }

  /** A full disk keeps the old base, and gets larger deltas. */
  void writeMetadata(ClusterMetadata metadata) throws IOException {
    ClusterMetadata encoded =
        base.getVersion() == 0 ? metadata : MetadataTables.encodeDeltas(base, metadata);
    Path baseFile = getBaseFile(metadata.getVersion());
    if (MetadataTables.measureTables(encoded) <= MAX_TABLE_BYTES
        || !DurableFiles.tryWriteChecksummedFile(baseFile, metadata.toByteArray())) {
      writer.writeBody(encoded.toByteArray());
      return;
    }
    writer.writeBody(MetadataTables.encodeDeltas(metadata, metadata).toByteArray());
    base = metadata;
    for (Path sibling : DurableFiles.listDirectory(file.resolveSibling("."))) {
      if (sibling.getFileName().toString().startsWith(basePrefix)
          && !sibling.endsWith(baseFile.getFileName())) {
        Files.deleteIfExists(sibling);
      }
    }
  }

  /** See {@link PreallocatedFile#finishStart}. */
  void finishStart() {
    writer.finishStart();
  }

  void renewSpareFiles() throws IOException {
    writer.renewSpareFiles();
  }

  private ClusterMetadata readBase(long version) throws IOException {
    if (version == 0) {
      return ClusterMetadata.getDefaultInstance();
    }
    Path baseFile = getBaseFile(version);
    if (Files.notExists(baseFile)) {
      throw new DeltaBaseException(baseFile + " is missing");
    }
    return MetadataTables.internTables(
        StorageFiles.readMessage(baseFile, ClusterMetadata.parser()));
  }

  private Path getBaseFile(long version) {
    return file.resolveSibling(basePrefix + version);
  }
}
