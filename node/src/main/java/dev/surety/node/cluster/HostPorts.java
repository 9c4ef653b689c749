package dev.surety.node.cluster;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** Parses addresses of the form HOST:PORT. */
public final class HostPorts {
  private HostPorts() {}

  /** Returns an unresolved address, so that a name is looked up at each connection. */
  public static InetSocketAddress parseAddress(String text) {
    String message = "expected HOST:PORT with a port from 1 to 65535, but got '" + text + "'";
    try {
      var uri = new URI(null, text, null, null, null).parseServerAuthority();
      if (uri.getPort() < 1 || uri.getPort() > 65_535 || uri.getUserInfo() != null) {
        throw new IllegalArgumentException(message);
      }
      return InetSocketAddress.createUnresolved(
          uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  public static String formatAddress(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
