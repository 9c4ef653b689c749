package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/** An HTTP server on raw sockets, which can misbehave in ways that a real one prevents. */
final class ScriptedServer implements AutoCloseable {
  record Request(int connectionIndex, String line, Map<String, String> headers, String body) {}

  interface Action {
    void run(Socket socket) throws IOException, InterruptedException;
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();

  /** Has one permit for each connection that has ended. */
  final Semaphore endedConnections = new Semaphore(0);

  /** Has one permit for each connection that was accepted. */
  final Semaphore acceptedConnections = new Semaphore(0);

  private final BlockingQueue<Action> actions = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ServerSocket listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());

  ScriptedServer() throws IOException {
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void addAction(Action action) {
    actions.add(action);
  }

  void addRawResponse(String text) {
    addAction(socket -> socket.getOutputStream().write(text.getBytes(UTF_8)));
  }

  void addResponse(int status, String body, String... headerLines) {
    var head = new StringBuilder("HTTP/1.1 " + status + " X\r\n");
    for (String line : headerLines) {
      head.append(line).append("\r\n");
    }
    addRawResponse(head + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        int connectionIndex = sockets.size();
        sockets.add(socket);
        acceptedConnections.release();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket, connectionIndex));
      }
    } catch (IOException e) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket, int connectionIndex) {
    try (socket) {
      InputStream input = socket.getInputStream();
      while (true) {
        List<String> lines = readHead(input).lines().toList();
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line : lines.subList(1, lines.size())) {
          int colonIndex = line.indexOf(':');
          headers.put(line.substring(0, colonIndex), line.substring(colonIndex + 1).strip());
        }
        byte[] body =
            input.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
        requests.add(
            new Request(connectionIndex, lines.getFirst(), headers, new String(body, UTF_8)));
        actions.take().run(socket);
      }
    } catch (IOException | InterruptedException e) {
      endedConnections.release();
    }
  }

  private static String readHead(InputStream input) throws IOException {
    var head = new ByteArrayOutputStream();
    while (!head.toString(ISO_8859_1).endsWith("\r\n\r\n")) {
      int next = input.read();
      if (next < 0) {
        throw new IOException("end of stream");
      }
      head.write(next);
    }
    return head.toString(ISO_8859_1).strip();
  }
}
