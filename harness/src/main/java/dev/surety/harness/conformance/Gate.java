package dev.surety.harness.conformance;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The URL of a {@code call} operation. A request blocks until the gate is opened, so a check knows
 * which calls of the processor are running without measuring time.
 */
final class Gate implements AutoCloseable {
  private final AtomicInteger callCount = new AtomicInteger();
  private final Listener listener;
  private volatile CompletableFuture<String> operations = new CompletableFuture<>();

  Gate() {
    listener = new Listener(this::answerRequest);
  }

  String formatCall() {
    return "{'op':'call','url':'%s/operations'}".formatted(listener.getUrl());
  }

  int getCallCount() {
    return callCount.get();
  }

  void open() {
    open("");
  }

  /** Makes every waiting and later call continue with {@code nextOperations}. */
  void open(String nextOperations) {
    operations.complete(nextOperations);
  }

  /** Blocks later calls again, and counts from 0. Requires that no worker is running. */
  void reset() {
    operations = new CompletableFuture<>();
    callCount.set(0);
  }

  @Override
  public void close() {
    listener.close();
    open();
  }

  private void answerRequest(FrameSocket socket) throws IOException {
    socket.readHead();
    CompletableFuture<String> response = operations;
    callCount.incrementAndGet();
    byte[] body = JsonValues.encodeLiteral("[" + response.join() + "]").toByteArray();
    socket.writeHead(
        "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nConnection: close\r\n"
            + ("Content-Length: " + body.length + "\r\n\r\n"));
    socket.writeBytes(body);
  }
}
