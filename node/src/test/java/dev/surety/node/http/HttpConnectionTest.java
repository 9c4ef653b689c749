package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.server.ApiServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The framing of HTTP/1.1: pipelining, persistence and malformed messages. */
class HttpConnectionTest extends NodeTestBase {
  private static final String HEADERS =
      " HTTP/1.1\r\nhost: a\r\nauthorization: Bearer "
          + TestNode.TOKEN
          + "\r\ncontent-type: application/json\r\n";
  private static final String LAST_REQUEST =
      "GET /health/live" + HEADERS + "connection: close\r\n\r\n";

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    var requests = new StringBuilder();
    IntStream.range(0, 300).forEach(index -> requests.append(formatAppend("piped", "e" + index)));

    String responses = exchangeBytes(requests + LAST_REQUEST);

    assertThat(Pattern.compile("offsets\":\\[(\\d+)").matcher(responses).results())
        .map(match -> Integer.parseInt(match.group(1)))
        .containsExactlyElementsOf(IntStream.range(0, 300).boxed().toList());
  }

  @Test
  void leavesPipelinedRequestsInTheSocketWhileOneIsUnanswered() throws Exception {
    ByteBuffer requests = ISO_8859_1.encode(formatAppend("held", "a").repeat(200_000));
    try (ApiServer server =
            node.startServer(ApiOptions.Capacity.DEFAULT, (_, _) -> new CompletableFuture<>());
        var channel =
            SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
        var selector = Selector.open()) {
      channel.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
      while (requests.hasRemaining() && selector.select(_ -> {}, 1000) > 0) {
        channel.write(requests);
      }

      assertThat(requests.position()).isLessThan(requests.limit() / 2);
    }
  }

  @Test
  void discardsTheBodyOfARefusedRequest() throws IOException {
    String body = formatAppend("smuggled", "a");
    String refused =
        "POST /none" + HEADERS + "content-length: " + body.length() + "\r\n\r\n" + body;

    assertThat(exchangeBytes(refused + LAST_REQUEST))
        .startsWith("HTTP/1.1 404")
        .containsOnlyOnce("HTTP/1.1 200")
        .doesNotContain("offsets");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transfer-encoding: chunked\r\n\r\nzz\r\n",
        "transfer-encoding: chunked\r\ncontent-length: 5\r\n\r\n0\r\n\r\n",
        "content-length: 1\r\ncontent-length: 2\r\n\r\n"
      })
  void closesAfterInvalidFraming(String framing) throws IOException {
    assertThat(exchangeBytes("POST /v1/streams/a/events" + HEADERS + framing + LAST_REQUEST))
        .startsWith("HTTP/1.1 400")
        .doesNotContain("HTTP/1.1 200");
  }

  @Test
  void sendsNoBodyForHead() throws IOException {
    assertThat(exchangeBytes("HEAD /health/live" + HEADERS + "\r\n" + LAST_REQUEST))
        .startsWith("HTTP/1.1 405")
        .contains("\r\n\r\nHTTP/1.1 200");
  }

  @Test
  void keepsAnHttp10ConnectionOnlyOnRequest() throws IOException {
    String request = "GET http://a/health/live HTTP/1.0\r\n";

    assertThat(exchangeBytes(request + "connection: keep-alive\r\n\r\n" + request + "\r\n"))
        .containsSubsequence("200 OK", "connection: keep-alive", "200 OK", "connection: close");
  }

  @Test
  void answersAHealthCheckThatClosesItsOutput() throws IOException {
    for (int count = 0; count < 500; count++) {
      try (Socket socket = api.openSocket("GET /health/live")) {
        socket.shutdownOutput();
        assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 200");
      }
    }
  }

  private static String formatAppend(String stream, String id) {
    String body = createEvent(id, "1");
    return "POST /v1/streams/%s/events%scontent-length: %d\r\n\r\n%s"
        .formatted(stream, HEADERS, body.length(), body);
  }

  /** Returns what the node sends until it closes the connection. */
  private String exchangeBytes(String requests) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), api.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(requests.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
