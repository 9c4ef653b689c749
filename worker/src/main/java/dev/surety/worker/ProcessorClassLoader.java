package dev.surety.worker;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;

/**
 * Loads a user's jars. They see the JDK, the SDK and the Jackson packages that are part of its API,
 * and nothing else of the worker, so they can bundle any other library in any version.
 */
final class ProcessorClassLoader extends URLClassLoader {
  /** A bundled copy of Jackson's annotations would be invisible to the SDK's mapper. */
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "dev.surety.sdk.",
          "com.fasterxml.jackson.annotation.",
          "com.fasterxml.jackson.core.",
          "com.fasterxml.jackson.databind.",
          "com.fasterxml.jackson.datatype.jdk8.",
          "com.fasterxml.jackson.datatype.jsr310.");

  static {
    registerAsParallelCapable();
  }

  ProcessorClassLoader(URL[] urls) {
    super(urls, ClassLoader.getPlatformClassLoader());
  }

  static boolean isShared(String className) {
    for (String prefix : SHARED_PREFIXES) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return isShared(name)
        ? Class.forName(name, false, ProcessorClassLoader.class.getClassLoader())
        : super.loadClass(name, resolve);
  }
}
