package dev.surety.raft.wal;

import dev.surety.raft.proto.DiskMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Makes an extracted fixture pass for the original directory, which is not a restore. */
public final class FixtureMarkers {
  private FixtureMarkers() {}

  /** Gives the marker, if the release wrote one, the inode and birth time of its new file. */
  public static void updateFileId(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve("raft/marker");
    if (Files.exists(file)) {
      DiskIdentity.writeMarker(
          file,
          DiskMarker.parseFrom(Objects.requireNonNull(DurableFiles.readChecksummedFile(file))));
    }
  }
}
