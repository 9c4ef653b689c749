package dev.surety.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.util.Collections;
import java.util.Enumeration;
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

  private static final String JACKSON_SERVICES = "META-INF/services/com.fasterxml.jackson.";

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

  static byte[] readResource(URL url) throws IOException {
    URLConnection connection = url.openConnection();
    connection.setUseCaches(false); // A cached jar stays open, also after it was replaced.
    try (InputStream input = connection.getInputStream()) {
      return input.readAllBytes();
    }
  }

  /** Returns the class names in a file of META-INF/services. */
  static List<String> readServiceFile(URL url) throws IOException {
    return new String(readResource(url), UTF_8)
        .lines()
        .map(line -> line.replace("\uFEFF", "").split("#", -1)[0].strip())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** Adds the service files that name only shared classes, such as Jackson's modules. */
  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    List<URL> urls = Collections.list(super.findResources(name));
    if (name.startsWith(JACKSON_SERVICES)) {
      for (URL url :
          Collections.list(ProcessorClassLoader.class.getClassLoader().getResources(name))) {
        if (readServiceFile(url).stream().allMatch(ProcessorClassLoader::isShared)) {
          urls.add(url);
        }
      }
    }
    return Collections.enumeration(urls);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return isShared(name)
        ? Class.forName(name, false, ProcessorClassLoader.class.getClassLoader())
        : super.loadClass(name, resolve);
  }
}
