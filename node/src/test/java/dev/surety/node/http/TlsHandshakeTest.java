package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.surety.node.TestCertificate;
import dev.surety.node.server.ApiServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.Context;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsHandshakeTest extends NodeTestBase {
  @Test
  void computesTheKeyAgreementOutsideTheEventLoops(@TempDir Path directory) throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory);
    var release = new CompletableFuture<Boolean>();
    try (ApiServer server =
        node.startServer(tls, ApiOptions.Capacity.DEFAULT, (_, route) -> route.get())) {
      try {
        for (Context eventLoop : node.getContext().eventLoops()) {
          var blocked = new CompletableFuture<Boolean>();
          eventLoop.runOnContext(
              _ -> {
                blocked.complete(true);
                release.join();
              });
          blocked.join();
        }

        assertThatCode(() -> completeHandshake(server.getPort(), tls.certificateFile()))
            .doesNotThrowAnyException();
      } finally {
        release.complete(true);
      }
    }
  }

  private static void completeHandshake(int port, Path caFile) throws Exception {
    var client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(caFile.toFile())
                .build();
    try (var socket =
        (SSLSocket) client.context().getSocketFactory().createSocket("localhost", port)) {
      socket.setSoTimeout(30_000);
      socket.startHandshake();
    }
  }
}
