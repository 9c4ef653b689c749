package dev.surety.connectors;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prefers the libraries in connector jars to the node's, except those that both have to share. */
final class ConnectorClassLoader extends URLClassLoader {
  /** The connector interface has Jackson's types, and the node owns the log. */
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "dev.surety.",
          "com.fasterxml.jackson.core.",
          "com.fasterxml.jackson.databind.",
          "com.fasterxml.jackson.annotation.",
          "org.slf4j.");

  static {
    registerAsParallelCapable();
  }

  ConnectorClassLoader(List<URL> jars, ClassLoader parent) {
    super(jars.toArray(URL[]::new), parent);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String resource = name.replace('.', '/') + ".class";
    if (SHARED_PREFIXES.stream().anyMatch(name::startsWith)
        || findResource(resource) == null
        || getPlatformClassLoader().getResource(resource) != null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findResource(name);
    return own != null ? own : super.getResource(name);
  }
}
