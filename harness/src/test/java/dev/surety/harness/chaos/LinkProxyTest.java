package dev.surety.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.harness.cluster.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LinkProxyTest {
  @Test
  void holdsOneDirectionAndDeliversItLate() throws IOException {
    var repliesBlocked = new AtomicBoolean(true);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = PortRange.findFreeRange().basePort();
    try (var listener = new ServerSocket(0, 1, loopback);
        var _ = new LinkProxy(port, listener.getLocalPort(), () -> false, repliesBlocked::get);
        var client = new Socket(loopback, port);
        Socket server = listener.accept()) {
      server.getOutputStream().write(2);
      client.getOutputStream().write(1);
      assertThat(server.getInputStream().read()).isEqualTo(1);
      client.setSoTimeout(300);
      assertThatThrownBy(() -> client.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);

      repliesBlocked.set(false);
      client.setSoTimeout(60_000);
      assertThat(client.getInputStream().read()).isEqualTo(2);
      server.shutdownOutput();
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }
}
