package dev.surety.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class NodeSocketTest {
  @Test
  void dialsTheNextAddressOfANameIfTheFirstHasNoListener() throws Exception {
    InetAddress address = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    InetAddress deadAddress = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    try (var listener = new ServerSocket(0, 1, address);
        var placeholder = new Socket()) {
      placeholder.bind(new InetSocketAddress(deadAddress, listener.getLocalPort()));
      var server =
          new FutureTask<Socket>(
              () -> {
                Socket socket = listener.accept();
                String head = "HTTP/1.1 101 Switching Protocols\r\nSurety-Node-Id: n1\r\n\r\n";
                socket.getOutputStream().write(head.getBytes(UTF_8));
                return socket;
              });
      Thread.ofPlatform().daemon().start(server);
      URI url = URI.create("http://localhost:" + listener.getLocalPort());
      List<InetAddress> addresses = List.of(deadAddress, address);

      try (NodeSocket socket = NodeSocket.open(url, addresses, "token", null)) {
        assertThat(socket.getNodeId()).isEqualTo("n1");
        server.get().close();
      }
    }
  }
}
