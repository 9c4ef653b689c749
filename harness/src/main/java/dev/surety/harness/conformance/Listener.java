package dev.surety.harness.conformance;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A server on an ephemeral loopback port, with a thread for each connection. */
final class Listener implements AutoCloseable {
  interface Handler {
    void handleConnection(FrameSocket socket) throws IOException;
  }

  private final ServerSocket server;
  private final Set<FrameSocket> sockets = ConcurrentHashMap.newKeySet();

  Listener(Handler handler) {
    try {
      server = new ServerSocket(0, 0, InetAddress.ofLiteral(PortRange.HOST));
    } catch (IOException e) {
      throw new ClusterException("Cannot listen on " + PortRange.HOST + ": " + e, e);
    }
    Thread.ofPlatform().daemon().start(() -> acceptConnections(handler));
  }

  URI getUrl() {
    return URI.create("http://" + PortRange.HOST + ":" + server.getLocalPort());
  }

  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException _) {
      // The descriptor is released even so.
    }
    sockets.forEach(FrameSocket::close);
  }

  private void acceptConnections(Handler handler) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket, handler));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket socket, Handler handler) {
    try (socket) {
      var frameSocket = new FrameSocket(socket);
      sockets.add(frameSocket);
      try {
        handler.handleConnection(frameSocket);
      } finally {
        sockets.remove(frameSocket);
      }
    } catch (IOException _) {
      // The connection has ended.
    }
  }
}
