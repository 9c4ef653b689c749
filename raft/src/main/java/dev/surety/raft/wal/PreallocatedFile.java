package dev.surety.raft.wal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** A checksummed file that a start can replace a few times on a full disk. One thread writes it. */
public final class PreallocatedFile {
  private static final int SPARE_COUNT = 4;

  private final Path file;
  private final List<Path> spareFiles;
  private volatile boolean isStarting = true;

  public PreallocatedFile(Path file) {
    this.file = file;
    spareFiles =
        IntStream.range(0, SPARE_COUNT)
            .mapToObj(index -> file.resolveSibling(file.getFileName() + ".spare-" + index))
            .toList();
  }

  /** Keeps the spare files for the next start, so that later writes wait for space. */
  public void finishStart() {
    isStarting = false;
  }

  /** Replaces the file as {@link DurableFiles#writeChecksummedFile} does. */
  public void writeBody(byte[] body) throws IOException {
    if (!DurableFiles.tryWriteChecksummedFile(file, body)) {
      if (isStarting && writeSpareFile(DurableFiles.prependChecksum(body))) {
        return;
      }
      DurableFiles.writeChecksummedFile(file, body);
    }
    allocateSpareFiles(body.length);
  }

  /** Replaces the spare files that a start has used, if there is space. Runs on the writer. */
  public void renewSpareFiles() throws IOException {
    if (!isStarting) {
      allocateSpareFiles(Math.toIntExact(Files.size(file)));
    }
  }

  private void allocateSpareFiles(int bodyBytes) throws IOException {
    for (Path spareFile : spareFiles) {
      SpareFile.allocateFile(spareFile, bodyBytes + SpareFile.BLOCK_BYTES);
    }
  }

  private boolean writeSpareFile(byte[] content) throws IOException {
    for (Path spareFile : spareFiles) {
      if (SpareFile.isUsable(spareFile, content.length)
          && FullDisk.tryWrite(
              () -> {
                SpareFile.overwriteFile(spareFile, content);
                DurableFiles.syncPath(spareFile);
              })) {
        DurableFiles.movePath(spareFile, file);
        return true;
      }
    }
    return false;
  }
}
