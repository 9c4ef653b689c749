package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(300)
class TlsStreamsTest {
  /** Around the sizes of a record and of the socket's buffers. */
  private static final int[] LENGTHS = {1, 16_383, 16_384, 16_385, 98_304, 131_072, 1_000_001};

  @ParameterizedTest
  @EnumSource(names = {"OPENSSL", "JDK"})
  void transfersEveryLengthWithEitherEngine(SslProvider provider) throws Exception {
    try (var credentials = new TrainingCredentials();
        ServerSocket server = credentials.openServerSocket();
        var socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      var echo = new FutureTask<>(() -> echoMessages(server));
      Thread.ofPlatform().daemon().start(echo);
      SSLEngine engine =
          SslContextBuilder.forClient()
              .sslProvider(provider)
              .trustManager(credentials.caFile.toFile())
              .build()
              .newEngine(UnpooledByteBufAllocator.DEFAULT, "127.0.0.1", server.getLocalPort());
      var streams = new TlsStreams(engine, socket);

      for (int length : LENGTHS) {
        var bytes = new byte[length + 2];
        new Random(length).nextBytes(bytes);
        streams.output.write(bytes, 1, length);

        assertThat(streams.input.readNBytes(length))
            .isEqualTo(Arrays.copyOfRange(bytes, 1, length + 1));
      }
      assertThat(echo.get()).isEqualTo(LENGTHS.length);
    }
  }

  private static int echoMessages(ServerSocket server) throws Exception {
    try (Socket socket = server.accept()) {
      for (int length : LENGTHS) {
        socket.getOutputStream().write(socket.getInputStream().readNBytes(length));
      }
    }
    return LENGTHS.length;
  }
}
