package dev.surety.connectors;

import dev.surety.sdk.connector.Connector;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.jar.JarFile;

/** The connectors of one node, by name. Immutable. */
public final class ConnectorRegistry {
  private static final String SERVICE_FILE = "META-INF/services/" + Connector.class.getName();

  private final Map<String, Connector> connectors = new TreeMap<>();

  private ConnectorRegistry(Iterable<? extends Connector> instances) {
    for (Connector connector : instances) {
      Connector other = connectors.put(connector.getName(), connector);
      if (other != null) {
        throw new ConfigurationException(
            "connector name \"%s\" is used by both %s and %s"
                .formatted(
                    connector.getName(),
                    other.getClass().getName(),
                    connector.getClass().getName()));
      }
    }
  }

  public static ConnectorRegistry of(Connector... connectors) {
    return new ConnectorRegistry(List.of(connectors));
  }

  /** Loads the built-in connectors and those in {@code jars}. */
  public static ConnectorRegistry load(List<Path> jars) {
    List<URL> urls = new ArrayList<>();
    for (Path jar : jars) {
      try (var file = new JarFile(jar.toFile())) {
        if (file.getEntry(SERVICE_FILE) == null) {
          throw new ConfigurationException("connector jar " + jar + " has no " + SERVICE_FILE);
        }
        urls.add(jar.toUri().toURL());
      } catch (IOException e) {
        throw new ConfigurationException("cannot read connector jar " + jar + ": " + e);
      }
    }
    var loader = new ConnectorClassLoader(urls, ConnectorRegistry.class.getClassLoader());
    try {
      return new ConnectorRegistry(ServiceLoader.load(Connector.class, loader));
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new ConfigurationException("cannot load a connector from " + jars + ": " + e);
    }
  }

  /** Throws {@link ConfigurationException} if no connector has this name. */
  public Connector getConnector(String name) {
    Connector connector = connectors.get(name);
    if (connector == null) {
      throw new ConfigurationException(
          "unknown connector \"" + name + "\", expected one of " + connectors.keySet());
    }
    return connector;
  }
}
