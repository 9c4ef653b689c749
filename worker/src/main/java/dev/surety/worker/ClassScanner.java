package dev.surety.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.objectweb.asm.ClassReader;

/** Reads the class files of a user's jars and directories, without loading any. */
final class ClassScanner {
  /** The start of the constant pool entries for Processor, ProcessorSpec and ProcessorContext. */
  private static final String MARKER = "dev/surety/sdk/Processor";

  /** A jar that bundles the test kit has the worker's classes, and so its training processor. */
  private static final String WORKER_DIRECTORY = "dev/surety/worker/";

  private static final String CLASS_SUFFIX = ".class";
  private static final int MIN_PARALLEL_CLASS_COUNT = 200;

  private record ScannedClass(String name, boolean mentionsSdk, List<String> supertypeNames) {}

  private ClassScanner() {}

  /**
   * Returns the sorted names of the classes that mention the SDK's processor types or inherit
   * {@code Processor}.
   */
  static List<String> findCandidates(List<Path> paths) {
    SortedSet<String> candidates = new TreeSet<>();
    Map<String, List<String>> subtypesByName = new HashMap<>();
    for (ScannedClass scanned : scanPaths(paths, ClassScanner::readClass)) {
      if (scanned.mentionsSdk()) {
        candidates.add(scanned.name());
      }
      for (String supertype : scanned.supertypeNames()) {
        subtypesByName.computeIfAbsent(supertype, name -> new ArrayList<>()).add(scanned.name());
      }
    }
    Deque<String> supertypes = new ArrayDeque<>(List.of(toClassName(MARKER + CLASS_SUFFIX)));
    while (!supertypes.isEmpty()) {
      List<String> subtypes = subtypesByName.remove(supertypes.removeFirst());
      if (subtypes != null) {
        candidates.addAll(subtypes);
        supertypes.addAll(subtypes);
      }
    }
    return List.copyOf(candidates);
  }

  static List<String> listClasses(List<Path> paths) {
    return List.copyOf(new TreeSet<>(scanPaths(paths, (name, classFile) -> name)));
  }

  /** Returns a hash of the class files, whatever their order, times and packaging are. */
  static long computeBuildId(List<Path> paths) {
    return scanPaths(paths, (name, classFile) -> classFile.computeChecksum()).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static <T> List<T> scanPaths(List<Path> paths, BiFunction<String, ClassFile, T> reader) {
    List<T> classes = new ArrayList<>();
    for (Path path : paths) {
      try {
        classes.addAll(
            Files.isDirectory(path) ? scanDirectory(path, reader) : scanJar(path, reader));
      } catch (IOException | UncheckedIOException e) {
        throw new IllegalArgumentException(
            "--processors: cannot read " + path + " as a jar or class directory: " + e, e);
      }
    }
    return classes;
  }

  private static <T> List<T> scanJar(Path path, BiFunction<String, ClassFile, T> reader)
      throws IOException {
    try (var jar = new ZipFile(path.toFile())) {
      Stream<? extends ZipEntry> entries =
          jar.size() < MIN_PARALLEL_CLASS_COUNT ? jar.stream() : jar.stream().parallel();
      return entries
          .filter(entry -> isCandidate(entry.getName()))
          .map(entry -> reader.apply(toClassName(entry.getName()), new JarClassFile(jar, entry)))
          .toList();
    }
  }

  private static <T> List<T> scanDirectory(Path directory, BiFunction<String, ClassFile, T> reader)
      throws IOException {
    List<T> classes = new ArrayList<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String name = directory.relativize(file).toString().replace(File.separatorChar, '/');
            if (isCandidate(name)) {
              classes.add(reader.apply(toClassName(name), () -> Files.newInputStream(file)));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            return error instanceof FileSystemLoopException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, error);
          }
        };
    Files.walkFileTree(directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    return classes;
  }

  private static boolean isCandidate(String fileName) {
    return fileName.endsWith(CLASS_SUFFIX)
        && !fileName.startsWith("META-INF/")
        && !fileName.startsWith(WORKER_DIRECTORY)
        && !ProcessorClassLoader.isShared(toClassName(fileName));
  }

  private static ScannedClass readClass(String name, ClassFile classFile) {
    try (InputStream input = classFile.openStream()) {
      byte[] bytes = input.readAllBytes();
      return new ScannedClass(
          name, new String(bytes, ISO_8859_1).contains(MARKER), readSupertypeNames(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> readSupertypeNames(byte[] bytes) {
    try {
      var reader = new ClassReader(bytes);
      return Stream.concat(
              Stream.ofNullable(reader.getSuperName()), Stream.of(reader.getInterfaces()))
          .map(name -> name.replace('/', '.'))
          .toList();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return List.of(); // No class file, such as macOS's ._A.class.
    }
  }

  private static String toClassName(String fileName) {
    return fileName.substring(0, fileName.length() - CLASS_SUFFIX.length()).replace('/', '.');
  }

  private interface ClassFile {
    InputStream openStream() throws IOException;

    /** Returns the CRC-32. */
    default long computeChecksum() {
      try (InputStream input = openStream()) {
        var checksum = new CRC32();
        checksum.update(input.readAllBytes());
        return checksum.getValue();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private record JarClassFile(ZipFile jar, ZipEntry entry) implements ClassFile {
    @Override
    public InputStream openStream() throws IOException {
      return jar.getInputStream(entry);
    }

    @Override
    public long computeChecksum() {
      return entry.getCrc();
    }
  }
}
