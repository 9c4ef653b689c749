package dev.surety.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Answers health checks. It uses plain sockets, because an HTTP server would slow every start. */
final class HealthServer extends Thread {
  private static final int READ_TIMEOUT_MS = 2_000;
  private static final int MAX_REQUEST_BYTES = 8 << 10;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final ServerSocket listener;
  private final Worker worker;

  private HealthServer(ServerSocket listener, Worker worker) {
    super("surety-health");
    setDaemon(true);
    this.listener = listener;
    this.worker = worker;
  }

  /** Serves until the process exits. */
  static void start(InetSocketAddress address, Worker worker) throws IOException {
    var listener = new ServerSocket();
    try {
      listener.bind(address);
    } catch (IOException e) {
      throw new IOException(
          "--health-listen: cannot listen on " + address + ": " + e.getMessage(), e);
    }
    new HealthServer(listener, worker).start();
  }

  @Override
  public void run() {
    while (true) {
      try {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> answerRequest(socket));
      } catch (IOException | OutOfMemoryError e) {
        // A processor has exhausted the descriptors or the heap.
        LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
      }
    }
  }

  private void answerRequest(Socket socket) {
    try (socket) {
      socket.setSoTimeout(READ_TIMEOUT_MS);
      String status =
          switch (readPath(new BufferedInputStream(socket.getInputStream()))) {
            case "/health/live" -> "200 OK";
            case "/health/ready" -> worker.isReady() ? "200 OK" : "503 Service Unavailable";
            default -> "404 Not Found";
          };
      socket
          .getOutputStream()
          .write(
              ("HTTP/1.1 " + status + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                  .getBytes(UTF_8));
    } catch (IOException e) {
      // The client has timed out or closed the connection.
    }
  }

  /** Also reads the headers, because closing a socket with unread bytes resets the connection. */
  private static String readPath(InputStream input) throws IOException {
    var request = new StringBuilder();
    while (request.indexOf("\r\n\r\n", request.length() - 4) < 0) {
      int value = input.read();
      if (value < 0 || request.length() == MAX_REQUEST_BYTES) {
        return "";
      }
      request.append((char) value);
    }
    String[] parts = request.toString().split("[ ?]", 3);
    return parts.length == 3 ? parts[1] : "";
  }
}
