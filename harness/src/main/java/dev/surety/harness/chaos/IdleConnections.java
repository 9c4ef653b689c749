package dev.surety.harness.chaos;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Connections without a token to one local node. Half send nothing, and half a single byte. */
public final class IdleConnections implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int TLS_HANDSHAKE_RECORD_TYPE = 0x16;

  private final List<Socket> sockets = new ArrayList<>();

  /** Opens up to {@code count} connections to each of the node's two ports, fewer if it is down. */
  public IdleConnections(LocalCluster cluster, int nodeIndex, int count) {
    PortRange ports = cluster.getOptions().ports();
    openConnections(ports.getHttpPort(nodeIndex), count);
    openConnections(ports.getPeerPort(nodeIndex), count);
  }

  public long countConnected() {
    return sockets.stream().filter(Socket::isConnected).count();
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void openConnections(int port, int count) {
    for (int index = 0; index < count; index++) {
      var socket = new Socket();
      sockets.add(socket);
      try {
        socket.connect(
            new InetSocketAddress(InetAddress.ofLiteral(PortRange.HOST), port), CONNECT_TIMEOUT_MS);
        if (index % 2 == 1) {
          socket.getOutputStream().write(TLS_HANDSHAKE_RECORD_TYPE);
        }
      } catch (IOException e) {
        if (!socket.isConnected()) {
          return;
        }
      }
    }
  }
}
