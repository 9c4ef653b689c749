package dev.surety.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.worker.host.LoadedProcessor;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Finds the processors in a user's jars. It scans class files instead of reading a list of names,
 * from which a processor could be missing unnoticed, and loads only those that mention the SDK.
 */
final class ProcessorFinder {
  /** The start of the constant pool entries for Processor, ProcessorSpec and ProcessorContext. */
  private static final String MARKER = "dev/surety/sdk/Processor";

  /** A jar that bundles the test kit has the worker's classes, and so its training processor. */
  private static final String WORKER_DIRECTORY = "dev/surety/worker/";

  private static final String CLASS_SUFFIX = ".class";
  private static final int MIN_PARALLEL_CLASS_COUNT = 200;

  private ProcessorFinder() {}

  static ClassLoader createClassLoader(List<Path> paths) throws IOException {
    URL[] urls = new URL[paths.size()];
    for (int index = 0; index < urls.length; index++) {
      urls[index] = paths.get(index).toUri().toURL();
    }
    return new ProcessorClassLoader(urls);
  }

  /** Throws IllegalArgumentException unless there is a processor and all of them are valid. */
  static List<LoadedProcessor> findProcessors(List<Path> paths, ClassLoader loader) {
    List<LoadedProcessor> processors = loadProcessors(findCandidates(paths), loader);
    if (processors.isEmpty()) {
      throw new IllegalArgumentException(
          "--processors: "
              + paths
              + " has no class that implements dev.surety.sdk.Processor and has @ProcessorSpec");
    }
    return processors;
  }

  /** Returns the sorted names of the classes that mention the SDK's processor types. */
  static List<String> findCandidates(List<Path> paths) {
    SortedSet<String> classFiles = new TreeSet<>();
    for (Path path : paths) {
      try {
        classFiles.addAll(Files.isDirectory(path) ? scanDirectory(path) : scanJar(path));
      } catch (IOException | UncheckedIOException e) {
        throw new IllegalArgumentException(
            "--processors: cannot read " + path + " as a jar or class directory: " + e, e);
      }
    }
    return classFiles.stream().map(ProcessorFinder::toClassName).toList();
  }

  static List<LoadedProcessor> loadProcessors(List<String> classNames, ClassLoader loader) {
    List<LoadedProcessor> processors = new ArrayList<>();
    for (String className : classNames) {
      try {
        Class<?> type = Class.forName(className, false, loader);
        if (isProcessor(type)) {
          processors.add(LoadedProcessor.of(createProcessor(type)));
        }
      } catch (ClassNotFoundException | LinkageError e) {
        throw new IllegalArgumentException(
            className + ": cannot be loaded. Is every library in --processors? " + describeError(e),
            e);
      }
    }
    return processors;
  }

  /** A public implementation that a worker could create counts even without its annotation. */
  private static boolean isProcessor(Class<?> type) {
    return type.isAnnotationPresent(ProcessorSpec.class)
        || (Processor.class.isAssignableFrom(type)
            && Modifier.isPublic(type.getModifiers())
            && !Modifier.isAbstract(type.getModifiers())
            && Stream.of(type.getConstructors()).anyMatch(each -> each.getParameterCount() == 0));
  }

  private static Processor createProcessor(Class<?> type) {
    if (!Processor.class.isAssignableFrom(type)) {
      throw new IllegalArgumentException(
          type.getName() + ": has @ProcessorSpec but does not implement dev.surety.sdk.Processor");
    }
    try {
      return type.asSubclass(Processor.class).getConstructor().newInstance();
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(
          type.getName() + ": its constructor threw " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          type.getName()
              + ": expected a public, concrete class with a public constructor without parameters",
          e);
    }
  }

  private static List<String> scanJar(Path path) throws IOException {
    try (var jar = new ZipFile(path.toFile())) {
      Stream<? extends ZipEntry> entries =
          jar.size() < MIN_PARALLEL_CLASS_COUNT ? jar.stream() : jar.stream().parallel();
      return entries
          .filter(entry -> isCandidate(entry.getName()))
          .filter(entry -> mentionsSdk(() -> jar.getInputStream(entry)))
          .map(ZipEntry::getName)
          .toList();
    }
  }

  private static List<String> scanDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .map(file -> directory.relativize(file).toString().replace(File.separatorChar, '/'))
          .filter(ProcessorFinder::isCandidate)
          .filter(name -> mentionsSdk(() -> Files.newInputStream(directory.resolve(name))))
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

  private static String describeError(Throwable error) {
    return error.getCause() == null ? error.toString() : error + ", caused by " + error.getCause();
  }

  private interface ClassFile {
    InputStream openStream() throws IOException;
  }
}
