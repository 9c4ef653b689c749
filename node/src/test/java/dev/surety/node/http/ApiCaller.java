package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.node.http.event.PercentEncoding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Calls the API over HTTP, and checks each response against the OpenAPI document. */
record ApiCaller(int port, String token) {
  record Reply(int status, HttpHeaders headers, String body) {
    /** Requires status 200. */
    JsonNode json() throws IOException {
      assertThat(status).as(body).isEqualTo(200);
      return MAPPER.readTree(body);
    }

    /** Requires a problem document with {@code expectedStatus}. */
    JsonNode problem(int expectedStatus) throws IOException {
      assertThat(status).as(body).isEqualTo(expectedStatus);
      return MAPPER.readTree(body);
    }
  }

  static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  static String getStreamPath(String stream) {
    return "/v1/streams/" + PercentEncoding.encodeText(stream);
  }

  String getUrl() {
    return "http://127.0.0.1:" + port;
  }

  ApiCaller withToken(String newToken) {
    return new ApiCaller(port, newToken);
  }

  Reply get(String target) throws Exception {
    return send("GET", target, BodyPublishers.noBody());
  }

  Reply post(String target, String json) throws Exception {
    return send("POST", target, BodyPublishers.ofString(json), "content-type", "application/json");
  }

  Reply append(String stream, String json) throws Exception {
    return post(getStreamPath(stream) + "/events", json);
  }

  Reply send(String method, String target, BodyPublisher body, String... headers) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(getUrl() + target))
            .timeout(Duration.ofSeconds(60))
            .method(method, body);
    if (!token.isEmpty()) {
      request.header("authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    var response = HTTP.send(request.build(), BodyHandlers.ofString());
    var reply = new Reply(response.statusCode(), response.headers(), response.body());
    OpenApiDocument.checkReply(method, target, reply);
    return reply;
  }

  /** Sends a request's head on a socket of its own, with a small receive buffer. */
  Socket openSocket(String requestLine, String... headers) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    var head = new StringBuilder(requestLine + " HTTP/1.1\r\nhost: localhost\r\n");
    head.append("authorization: Bearer ").append(token).append("\r\n");
    for (String header : headers) {
      head.append(header).append("\r\n");
    }
    socket.getOutputStream().write(head.append("\r\n").toString().getBytes(ISO_8859_1));
    return socket;
  }

  /** Returns what arrives up to and including {@code marker}. */
  static String readUntil(Socket socket, String marker) throws IOException {
    var text = new StringBuilder();
    while (text.indexOf(marker, Math.max(0, text.length() - marker.length())) < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the connection ended after: %s", text).isNotNegative();
      text.append((char) next);
    }
    return new String(text.toString().getBytes(ISO_8859_1), UTF_8);
  }

  double getMetric(String name) throws Exception {
    String line =
        get("/metrics")
            .body()
            .lines()
            .filter(l -> l.startsWith(name + " "))
            .findAny()
            .orElseThrow();
    return Double.parseDouble(line.substring(name.length()));
  }
}
