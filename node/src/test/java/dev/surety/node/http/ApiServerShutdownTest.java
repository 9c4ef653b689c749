package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.server.ApiServer;
import io.vertx.core.Context;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ApiServerShutdownTest extends NodeTestBase {
  /** An open port would accept connections after the event loops were detached from it. */
  @Test
  void closesThePortWhileTheEventLoopsAreBusy() throws Exception {
    ApiServer server = node.startServer(ApiOptions.Capacity.DEFAULT, (_, route) -> route.get());
    int port = server.getPort();
    var closeTask = new FutureTask<>(server::close, true);
    var release = new CompletableFuture<Boolean>();
    try (Socket socket = new ApiCaller(port, TestNode.TOKEN).openSocket("GET /health/live")) {
      assertThat(ApiCaller.readUntil(socket, "}")).startsWith("HTTP/1.1 200");
      try {
        for (Context eventLoop : node.getContext().eventLoops()) {
          eventLoop.runOnContext(_ -> release.join());
        }
        Thread.ofPlatform().start(closeTask);
        TestNode.waitUntil("port " + port + " is closed", () -> !canConnect(port));
      } finally {
        release.complete(true);
      }
      closeTask.get();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static boolean canConnect(int port) throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (SocketException e) {
      return false;
    }
  }
}
