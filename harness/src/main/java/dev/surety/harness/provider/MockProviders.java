package dev.surety.harness.provider;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Controls a running {@code surety mock-providers} process and reads its log. Thread-safe. */
public final class MockProviders {
  /** No effect happens later than this after its request. */
  public static final Duration MAX_EFFECT_DELAY =
      Duration.ofMillis(MockContext.MAX_COMMIT_DELAY_MS + 2_000);

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final URI url;

  /**
   * @param url such as {@code http://127.0.0.1:9001}, as the nodes reach it
   */
  public MockProviders(URI url) {
    this.url = url;
  }

  /** Blocks until the process answers. Throws the last failure after {@code timeout}. */
  public void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        getStatuses();
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("mock providers at " + url + ": no reply within " + timeout, e);
        }
        Thread.sleep(50);
      }
    }
  }

  /** Returns a whole {@code --config} file that names every mock. */
  public String getConfigurationYaml() throws IOException {
    return new String(send(createRequest("/configuration")), StandardCharsets.UTF_8);
  }

  public List<MockStatus> getStatuses() throws IOException {
    return List.of(
        MockStatus.JSON.readValue(send(createRequest("/providers")), MockStatus[].class));
  }

  public List<Stall> listStalls() throws IOException {
    return List.of(MockStatus.JSON.readValue(send(createRequest("/stalls")), Stall[].class));
  }

  /** For example {@code updateBehavior("chat", b -> b.withOutage(Outage.STATUS_503))}. */
  public synchronized void updateBehavior(String provider, UnaryOperator<Behavior> change)
      throws IOException {
    MockStatus status =
        getStatuses().stream()
            .filter(candidate -> candidate.name().equals(provider))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("provider: unknown name " + provider));
    byte[] json = MockStatus.JSON.writeValueAsBytes(change.apply(status.behavior()));
    send(createRequest("/providers/" + provider).PUT(HttpRequest.BodyPublishers.ofByteArray(json)));
  }

  /**
   * Passes the log's entries from {@code position} to its current end to {@code consumer}.
   *
   * @param position zero, or the result of an earlier call
   * @return the position after the last entry
   */
  public long readLog(long position, Consumer<ProviderLogEntry> consumer) throws IOException {
    while (true) {
      ByteBuffer page = fetchLogPage(position);
      position += decodeEntries(page, consumer);
      if (page.limit() < MockProviderServer.MAX_LOG_PAGE_BYTES) {
        return position;
      }
    }
  }

  /** Like {@link #readLog}, but stops after one page. */
  public long readLogPage(long position, Consumer<ProviderLogEntry> consumer) throws IOException {
    return position + decodeEntries(fetchLogPage(position), consumer);
  }

  private ByteBuffer fetchLogPage(long position) throws IOException {
    return ByteBuffer.wrap(send(createRequest("/log?from=" + position)));
  }

  /** Returns the byte count of the page's complete entries. */
  private static int decodeEntries(ByteBuffer page, Consumer<ProviderLogEntry> consumer) {
    int byteCount = 0;
    while (page.hasRemaining()) {
      ProviderLogEntry entry;
      try {
        entry = ProviderLogEntry.decode(page);
      } catch (BufferUnderflowException e) {
        break; // The next page starts with this entry.
      }
      byteCount = page.position();
      consumer.accept(entry);
    }
    return byteCount;
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(url.resolve("/control" + path)).timeout(Duration.ofSeconds(60));
  }

  private byte[] send(HttpRequest.Builder request) throws IOException {
    HttpResponse<byte[]> response;
    try {
      response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling " + url);
    }
    if (response.statusCode() != 200) {
      throw new IOException(
          "%s: status %d: %s"
              .formatted(
                  response.uri(),
                  response.statusCode(),
                  new String(response.body(), StandardCharsets.UTF_8)));
    }
    return response.body();
  }

  /** Returns the configuration {@code yaml}, with that setting in each provider. */
  public static String addMaxSenderPause(String yaml, Duration maxSenderPause) {
    String line = "max_sender_pause: " + maxSenderPause.toMillis() + "ms\n";
    return yaml.replaceAll("(?m)^( +)connector: .*\\n", "$0$1" + line);
  }
}
