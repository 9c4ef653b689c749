package dev.surety.raft.wal;

import dev.surety.raft.proto.DiskMarker;
import java.io.IOException;
import java.nio.file.Path;

/** Lets tests imitate an image of a block device, which keeps inodes and birth times. */
public final class Markers {
  private Markers() {}

  /** Makes the copied marker {@code file} match its own inode and birth time. */
  public static void bindToFile(Path file) throws IOException {
    DiskIdentity.writeMarker(file, DiskMarker.parseFrom(DurableFiles.readChecksummedFile(file)));
  }
}
