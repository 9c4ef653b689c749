package dev.surety.worker;

import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.worker.host.LoadedProcessor;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the processors in a user's jars. By default it scans class files, because a processor could
 * be missing unnoticed from a list of names.
 */
final class ProcessorFinder {
  /** Optional. Saves the scan, which takes about 20 ms for each 1,000 classes. */
  private static final String INDEX_FILE = "META-INF/services/" + Processor.class.getName();

  private static final Duration INDEX_CHECK_DELAY = Duration.ofSeconds(10);

  private ProcessorFinder() {}

  /**
   * Resolves each linked directory, whose link the next release may switch. A jar stays open, and
   * its Class-Path is relative to its link.
   */
  static List<Path> resolveLinks(List<Path> paths) throws IOException {
    List<Path> targets = new ArrayList<>();
    for (Path path : paths) {
      targets.add(Files.isDirectory(path) ? path.toRealPath() : path);
    }
    return targets;
  }

  static ClassLoader createClassLoader(List<Path> paths) throws IOException {
    List<Path> targets = resolveLinks(paths);
    URL[] urls = new URL[targets.size()];
    for (int index = 0; index < urls.length; index++) {
      urls[index] = targets.get(index).toUri().toURL();
    }
    return new ProcessorClassLoader(urls);
  }

  /** Throws IllegalArgumentException unless there is a processor and all of them are valid. */
  static List<LoadedProcessor> findProcessors(List<Path> paths, ClassLoader loader)
      throws IOException {
    List<String> indexedNames = readIndex(loader);
    List<LoadedProcessor> processors =
        loadProcessors(
            indexedNames.isEmpty() ? ClassScanner.findCandidates(paths) : indexedNames, loader);
    if (!indexedNames.isEmpty()) {
      CompletableFuture.delayedExecutor(INDEX_CHECK_DELAY.toSeconds(), TimeUnit.SECONDS)
          .execute(() -> findIndexOmissions(paths, loader).forEach(Log::logWarning));
    }
    if (processors.isEmpty()) {
      throw new IllegalArgumentException(
          "--processors: "
              + paths
              + " has no class that implements dev.surety.sdk.Processor and has @ProcessorSpec");
    }
    long buildId = ClassScanner.computeBuildId(paths);
    return processors.stream().map(processor -> processor.withBuildId(buildId)).toList();
  }

  static List<LoadedProcessor> loadProcessors(List<String> classNames, ClassLoader loader) {
    List<LoadedProcessor> processors = new ArrayList<>();
    for (String className : classNames) {
      try {
        Class<?> type = Class.forName(className, false, loader);
        if (isProcessor(type)) {
          requireOneBuild(className, loader);
          processors.add(LoadedProcessor.of(createProcessor(type)));
        }
      } catch (ClassNotFoundException | IOException | LinkageError e) {
        throw new IllegalArgumentException(
            className + ": cannot be loaded. Is every library in --processors? " + describeError(e),
            e);
      }
    }
    return processors;
  }

  /** Returns a message for each processor that the index file omits. */
  static List<String> findIndexOmissions(List<Path> paths, ClassLoader loader) {
    try {
      List<String> classNames = new ArrayList<>(ClassScanner.findCandidates(paths));
      classNames.removeAll(readIndex(loader));
      List<String> messages = new ArrayList<>();
      for (String className : classNames) {
        if (isProcessor(Class.forName(className, false, loader))) {
          messages.add(className + " does not run, because " + INDEX_FILE + " omits it");
        }
      }
      return messages;
    } catch (IOException | ClassNotFoundException | LinkageError | IllegalArgumentException e) {
      return List.of("Cannot check " + INDEX_FILE + ": " + e);
    }
  }

  private static List<String> readIndex(ClassLoader loader) throws IOException {
    List<String> classNames = new ArrayList<>();
    for (URL url : Collections.list(loader.getResources(INDEX_FILE))) {
      ProcessorClassLoader.readServiceFile(url).stream()
          .filter(name -> !classNames.contains(name))
          .forEach(classNames::add);
    }
    return classNames;
  }

  /** Of two class files with one name, the first would silently win, even a leftover old one. */
  private static void requireOneBuild(String className, ClassLoader loader) throws IOException {
    List<URL> urls = Collections.list(loader.getResources(className.replace('.', '/') + ".class"));
    for (int index = 1; index < urls.size(); index++) {
      if (!Arrays.equals(
          ProcessorClassLoader.readResource(urls.getFirst()),
          ProcessorClassLoader.readResource(urls.get(index)))) {
        throw new IllegalArgumentException(
            "%s: --processors has two different builds of it, %s and %s"
                .formatted(className, urls.getFirst(), urls.get(index)));
      }
    }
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

  private static String describeError(Throwable error) {
    return error.getCause() == null ? error.toString() : error + ", caused by " + error.getCause();
  }
}
