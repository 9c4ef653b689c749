package dev.surety.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Reads the class files of a user's jars and directories, without loading any. */
final class ClassScanner {
  /** The start of the constant pool entries for Processor, ProcessorSpec and ProcessorContext. */
  private static final String MARKER = "dev/surety/sdk/Processor";

  /** A jar that bundles the test kit has the worker's classes, and so its training processor. */
  private static final String WORKER_DIRECTORY = "dev/surety/worker/";

  private static final String CLASS_SUFFIX = ".class";
  private static final int MIN_PARALLEL_CLASS_COUNT = 200;

  private ClassScanner() {}

  /** Returns the sorted names of the classes that mention the SDK's processor types. */
  static List<String> findCandidates(List<Path> paths) {
    return scanPaths(paths, ClassScanner::mentionsSdk);
  }

  static List<String> listClasses(List<Path> paths) {
    return scanPaths(paths, classFile -> true);
  }

  private static List<String> scanPaths(List<Path> paths, Predicate<ClassFile> filter) {
    SortedSet<String> classFiles = new TreeSet<>();
    for (Path path : paths) {
      try {
        classFiles.addAll(
            Files.isDirectory(path) ? scanDirectory(path, filter) : scanJar(path, filter));
      } catch (IOException | UncheckedIOException e) {
        throw new IllegalArgumentException(
            "--processors: cannot read " + path + " as a jar or class directory: " + e, e);
      }
    }
    return classFiles.stream().map(ClassScanner::toClassName).toList();
  }

  private static List<String> scanJar(Path path, Predicate<ClassFile> filter) throws IOException {
    try (var jar = new ZipFile(path.toFile())) {
      Stream<? extends ZipEntry> entries =
          jar.size() < MIN_PARALLEL_CLASS_COUNT ? jar.stream() : jar.stream().parallel();
      return entries
          .filter(entry -> isCandidate(entry.getName()))
          .filter(entry -> filter.test(() -> jar.getInputStream(entry)))
          .map(ZipEntry::getName)
          .toList();
    }
  }

  private static List<String> scanDirectory(Path directory, Predicate<ClassFile> filter)
      throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .map(file -> directory.relativize(file).toString().replace(File.separatorChar, '/'))
          .filter(ClassScanner::isCandidate)
          .filter(name -> filter.test(() -> Files.newInputStream(directory.resolve(name))))
          .toList();
    }
  }

  private static boolean isCandidate(String fileName) {
    return fileName.endsWith(CLASS_SUFFIX)
        && !fileName.startsWith("META-INF/")
        && !fileName.startsWith(WORKER_DIRECTORY)
        && !ProcessorClassLoader.isShared(toClassName(fileName));
  }

  private static boolean mentionsSdk(ClassFile classFile) {
    try (InputStream input = classFile.openStream()) {
      return new String(input.readAllBytes(), ISO_8859_1).contains(MARKER);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String toClassName(String fileName) {
    return fileName.substring(0, fileName.length() - CLASS_SUFFIX.length()).replace('/', '.');
  }

  private interface ClassFile {
    InputStream openStream() throws IOException;
  }
}
