package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientHandshakeTest {
  @Test
  void keepsAConnectionWhoseHandshakeTakesSeconds() throws Exception {
    var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    try (SuretyClient client =
        SuretyClient.builder("https://127.0.0.1:" + server.getLocalPort())
            .token("token")
            .discoverLeaders(false)
            .requestTimeout(Duration.ofSeconds(30))
            .retryTimeout(Duration.ZERO)
            .build()) {
      var unused = client.appendAsync("s", NewEvent.of("1", "t", 1));
      try (Socket connection = server.accept();
          server) {
        connection.setSoTimeout(4000);

        assertThatThrownBy(() -> connection.getInputStream().readAllBytes())
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }
}
