package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.TestCertificate;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSocket;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsHandshakeTest extends NodeTestBase {
  @Test
  void computesTheKeyAgreementOutsideTheEventLoops(@TempDir Path directory) throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory);
    Path recordingFile = directory.resolve("handshake.jfr");
    try (ApiServer server =
            node.startServer(tls, ApiOptions.Capacity.DEFAULT, (_, route) -> route.get());
        var recording = new Recording()) {
      recording.enable("jdk.SecurityProviderService");
      recording.start();
      completeHandshake(server.getPort(), tls.certificateFile());
      recording.dump(recordingFile);
    }

    List<String> serverThreadNames =
        RecordingFile.readAllEvents(recordingFile).stream()
            .filter(event -> event.getString("type").equals("KeyAgreement"))
            .map(event -> event.getThread().getJavaName())
            .filter(name -> !name.equals(Thread.currentThread().getName()))
            .toList();
    assertThat(serverThreadNames).isNotEmpty().noneMatch(name -> name.contains("eventloop"));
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
      socket.startHandshake();
    }
  }
}
