package dev.surety.harness.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Finds the files that contain a marker, also in blocks that RocksDB has compressed. LZ4 replaces
 * only what repeats four earlier bytes of the block, so it stores a random marker's first
 * occurrence as it is, except for a few bytes at each end. This covers deleted keys too, which no
 * reader of a table file would return.
 */
public final class FileSearch {
  private static final int MARKER_LENGTH = 32;
  private static final int END_LENGTH = 8;
  private static final int BLOCK_BYTES = 1 << 20;

  private FileSearch() {}

  /** Returns letters that are valid in any name. */
  public static String createMarker(RandomGenerator random) {
    var marker = new StringBuilder();
    while (marker.length() < MARKER_LENGTH) {
      marker.append((char) ((random.nextBoolean() ? 'a' : 'A') + random.nextInt(26)));
    }
    return marker.toString();
  }

  /** Searches again if a node deletes or renames a file meanwhile. {@code root} may be absent. */
  public static List<Path> findFiles(Path root, String marker) {
    String text = marker.substring(END_LENGTH, MARKER_LENGTH - END_LENGTH);
    while (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        List<Path> found = new ArrayList<>();
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          if (containsText(file, text)) {
            found.add(file);
          }
        }
        return found;
      } catch (IOException | UncheckedIOException e) {
        if (!(e instanceof NoSuchFileException || e.getCause() instanceof NoSuchFileException)) {
          throw new ClusterException("Cannot search " + root + ": " + e);
        }
      }
    }
    return List.of();
  }

  private static boolean containsText(Path file, String text) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String tail = "";
      for (byte[] block = input.readNBytes(BLOCK_BYTES);
          block.length > 0;
          block = input.readNBytes(BLOCK_BYTES)) {
        String content = tail + new String(block, ISO_8859_1);
        if (content.contains(text)) {
          return true;
        }
        tail = content.substring(Math.max(0, content.length() - text.length()));
      }
      return false;
    }
  }
}
