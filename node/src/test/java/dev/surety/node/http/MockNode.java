package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** A node whose requests a test of the Java client answers one by one. */
final class MockNode implements AutoCloseable {
  /** A request that stays unanswered until the test responds to it. */
  record Call(HttpExchange exchange, String body) {
    void sendResponse(int status, String json) throws IOException {
      sendResponse(status, status == 200 ? "application/json" : "application/problem+json", json);
    }

    void sendResponse(int status, String contentType, String text) throws IOException {
      byte[] bytes = text.getBytes(UTF_8);
      exchange.getResponseHeaders().add("content-type", contentType);
      exchange.getResponseHeaders().add("retry-after", "1");
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
      exchange.close();
    }
  }

  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  final Semaphore probes = new Semaphore(0);
  final HttpServer server;
  volatile boolean silent;
  volatile int readinessStatus = 200;
  volatile long probeDelayMs;

  /** If positive, a request for the leaders is answered at once, with this many unknown ones. */
  volatile int partitionCount;

  /** If positive, the cluster's time in the response to a probe. */
  volatile long timeMs;

  MockNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          var call =
              new Call(exchange, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          String path = exchange.getRequestURI().getPath();
          if (partitionCount > 0 && path.equals("/v1/cluster/leaders")) {
            call.sendResponse(
                200, "{\"leaders\":" + Collections.nCopies(partitionCount, null) + "}");
          } else if (!path.equals("/health/ready")) {
            calls.add(call);
          } else if (!silent) {
            LockSupport.parkNanos(probeDelayMs * 1_000_000);
            if (timeMs > 0) {
              exchange.getResponseHeaders().add("surety-time", Long.toString(timeMs));
            }
            exchange.sendResponseHeaders(readinessStatus, -1);
            exchange.close();
            probes.release();
          }
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
