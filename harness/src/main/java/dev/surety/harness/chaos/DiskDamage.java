package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.Directories;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a node. */
public final class DiskDamage {
  private static final int MAX_TORN_BYTES = 64 << 10;
  private static final int MAX_CORRUPT_BYTES = 512;
  private static final String MARKER = "raft/marker";
  private static final String MARKER_INODE = "marker-inode";
  private static final String LOG_SEGMENTS = ".*\\.wal";
  private static final String SET_ASIDE_FILES = ".*(damaged|\\.corrupt).*";

  /**
   * Drawn with equal weight, because a uniform draw of files would hardly hit the few small ones.
   */
  private static final List<String> FILE_CLASSES =
      List.of(
          LOG_SEGMENTS,
          "state/.*\\.sst",
          "state/.*(?<!\\.sst)",
          "raft/(?!wal/).*",
          "(?!reserve)[^/]*");

  private DiskDamage() {}

  /** Cuts off, zeroes or garbles the end of the newest log segment. Returns what it did. */
  static String tearLogTail(Path dataDirectory, RandomGenerator random) throws IOException {
    List<Path> segments = listFiles(dataDirectory, LOG_SEGMENTS);
    if (segments.isEmpty()) {
      throw new IOException("no log segment (*.wal) in " + dataDirectory);
    }
    Path segment = segments.getLast();
    int usedLength = getUsedLength(segment);
    int tornLength = 1 + random.nextInt(Math.min(usedLength, MAX_TORN_BYTES));
    String method = List.of("truncated", "zeroed", "garbled").get(random.nextInt(3));
    if (method.equals("truncated")) {
      try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.setLength(usedLength - tornLength);
      }
    } else {
      byte[] bytes = new byte[tornLength];
      if (method.equals("garbled")) {
        random.nextBytes(bytes);
      }
      overwrite(segment, usedLength - tornLength, bytes);
    }
    return "%s the last %d bytes of %s"
        .formatted(method, tornLength, dataDirectory.relativize(segment));
  }

  /** Overwrites a few bytes of a log segment, a table file or any file. Returns what it did. */
  static String corruptFile(Path dataDirectory, RandomGenerator random) throws IOException {
    List<Path> files =
        listFiles(dataDirectory, FILE_CLASSES.get(random.nextInt(FILE_CLASSES.size())));
    if (files.isEmpty()) {
      files = listFiles(dataDirectory, ".*");
    }
    Path file = files.get(random.nextInt(files.size()));
    int usedLength = getUsedLength(file);
    int position = random.nextInt(usedLength);
    byte[] bytes = new byte[1 + random.nextInt(Math.min(usedLength - position, MAX_CORRUPT_BYTES))];
    random.nextBytes(bytes);
    overwrite(file, position, bytes);
    return "%d bytes at %d of %s".formatted(bytes.length, position, dataDirectory.relativize(file));
  }

  /** Returns the most recently written table file of a node that may be running. */
  public static Optional<Path> findNewestTable(Path dataDirectory) {
    long completedBeforeMs = System.currentTimeMillis() - 1_000;
    return listChildren(dataDirectory.resolve("state").toFile())
        .filter(state -> state.getName().matches("partition-\\d+"))
        .flatMap(DiskDamage::listChildren)
        .filter(
            file ->
                file.getName().endsWith(".sst")
                    && file.length() > 0
                    && file.lastModified() < completedBeforeMs)
        .max(Comparator.comparingLong(File::lastModified))
        .map(File::toPath);
  }

  /** Flips a bit in the first data block of {@code tableFile}. */
  static void flipBit(Path tableFile, RandomGenerator random) throws IOException {
    int position = random.nextInt(Long.BYTES);
    int flipped = Files.readAllBytes(tableFile)[position] ^ (1 << random.nextInt(Byte.SIZE));
    overwrite(tableFile, position, new byte[] {(byte) flipped});
  }

  private static Stream<File> listChildren(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
  }

  static void copyDirectory(Path source, Path destination) {
    Directories.deleteRecursively(destination);
    Commands.run("cp", "-pR", source.toString(), destination.toString());
  }

  /** An image of a device keeps the inode and birth time of the marker, which a copy does not. */
  static void createImage(Path dataDirectory, Path image) throws IOException {
    copyDirectory(dataDirectory, image);
    Files.createLink(image.resolve(MARKER_INODE), dataDirectory.resolve(MARKER));
  }

  /** The node empties a shared marker when it renews it, so the inode gets its content back. */
  static void loadImage(Path dataDirectory, Path image) throws IOException {
    Files.write(image.resolve(MARKER_INODE), Files.readAllBytes(image.resolve(MARKER)));
    Files.move(image.resolve(MARKER_INODE), image.resolve(MARKER), StandardCopyOption.ATOMIC_MOVE);
    replaceDirectory(dataDirectory, image);
  }

  static void replaceDirectory(Path directory, Path replacement) throws IOException {
    Directories.deleteRecursively(directory);
    Files.move(replacement, directory);
  }

  /** Returns the non-empty files, sorted, except those that the node has set aside as damaged. */
  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .filter(path -> directory.relativize(path).toString().matches(pattern))
          .filter(path -> !directory.relativize(path).toString().matches(SET_ASIDE_FILES))
          .sorted()
          .toList();
    }
  }

  /** Returns the length without the zeros of preallocation, and at least one. */
  private static int getUsedLength(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length;
    while (length > 1 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static void overwrite(Path path, long position, byte[] bytes) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      file.write(bytes);
    }
  }
}
