package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.harness.cluster.ClusterClient;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Locale;

/**
 * One HTTP/1.1 connection to a node, for a virtual thread. The JDK's clients cost more CPU time for
 * a request than a node does, so they cannot overload one.
 */
final class BlockingConnection implements AutoCloseable {
  private static final int TIMEOUT_MS = 10_000;
  private static final int BUFFER_BYTES = 1024;

  record Response(int status, int retryAfterSeconds, boolean isLast, String body) {}

  private final Socket socket;
  private final InputStream input;
  private final String headers;

  BlockingConnection(ClusterClient client, URI nodeUrl) throws IOException {
    socket = client.openSocket(nodeUrl);
    socket.setSoTimeout(TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
    headers =
        " HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"
            .formatted(nodeUrl.getAuthority(), client.getToken());
  }

  /** Posts the ASCII text {@code json}. Throws SocketTimeoutException after 10 s of silence. */
  Response postJson(String path, String json) throws IOException {
    String request =
        "POST " + path + headers + "Content-Length: " + json.length() + "\r\n\r\n" + json;
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    int contentLength = 0;
    int retryAfterSeconds = 0;
    boolean isLast = false;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] field = line.toLowerCase(Locale.ROOT).split(":", 2);
      switch (field[0]) {
        case "content-length" -> contentLength = Integer.parseInt(field[1].strip());
        case "retry-after" -> retryAfterSeconds = Integer.parseInt(field[1].strip());
        case "connection" -> isLast = field[1].contains("close");
        default -> {}
      }
    }
    return new Response(
        status, retryAfterSeconds, isLast, new String(input.readNBytes(contentLength), UTF_8));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("The node closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
