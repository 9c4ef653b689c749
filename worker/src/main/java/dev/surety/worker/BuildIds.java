package dev.surety.worker;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Identifies code by the content of its class files, whatever their order, times and packaging. */
final class BuildIds {
  private final Map<Path, Long> idsByPath = new HashMap<>();

  /** Sums the CRC-32 of each class file in the jar or directory of {@code type}. */
  long computeId(Class<?> type) throws IOException {
    URL location = type.getProtectionDomain().getCodeSource().getLocation();
    Path path;
    try {
      path = Path.of(location.toURI());
    } catch (URISyntaxException e) {
      throw new IOException(location + ": is not a valid URI", e);
    }
    Long id = idsByPath.get(path);
    if (id == null) {
      id = Files.isDirectory(path) ? sumDirectory(path) : sumJar(path);
      idsByPath.put(path, id);
    }
    return id;
  }

  private static long sumJar(Path path) throws IOException {
    try (var jar = new ZipFile(path.toFile())) {
      return jar.stream()
          .filter(entry -> isClassFile(entry.getName()))
          .mapToLong(ZipEntry::getCrc)
          .sum();
    }
  }

  private static long sumDirectory(Path directory) throws IOException {
    long sum = 0;
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files
              .filter(each -> isClassFile(each.toString()) && Files.isRegularFile(each))
              .toList()) {
        var checksum = new CRC32();
        checksum.update(Files.readAllBytes(file));
        sum += checksum.getValue();
      }
    }
    return sum;
  }

  private static boolean isClassFile(String name) {
    return name.endsWith(".class");
  }
}
