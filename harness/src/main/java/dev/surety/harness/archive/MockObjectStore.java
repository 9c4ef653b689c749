package dev.surety.harness.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of S3 that the archive uses, with a fixed delay before each request. Keys must need no
 * XML escaping. Thread-safe.
 */
public final class MockObjectStore implements AutoCloseable {
  private static final String BUCKET_PATH = "/archive";

  private final Path directory;
  private final Duration delay;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final NavigableMap<String, Path> files = new ConcurrentSkipListMap<>();
  private final AtomicLong putCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong readBytes = new AtomicLong();
  private volatile boolean discardsChunks;

  /** The requests so far. {@code readCount} includes listings. */
  public record Usage(long putCount, long readCount, long writtenBytes, long readBytes) {}

  /** Listens on a free port of the loopback interface. */
  public MockObjectStore(Path directory, Duration delay) throws IOException {
    this(directory, delay, new InetSocketAddress(InetAddress.ofLiteral(PortRange.HOST), 0));
  }

  public MockObjectStore(Path directory, Duration delay, InetSocketAddress address)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.delay = delay;
    // Otherwise a reply's body waits for the acknowledgement of its headers.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(address, 1024, BUCKET_PATH, this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  public String getUrl() {
    return formatUrl(PortRange.HOST, server.getAddress().getPort());
  }

  public static String formatUrl(String host, int port) {
    return "s3://%s?endpoint=http://%s:%d".formatted(BUCKET_PATH.substring(1), host, port);
  }

  /**
   * Stores the chunks of base snapshots as empty objects, so that a small disk holds a long run.
   */
  public void discardChunks() {
    discardsChunks = true;
  }

  /** Gives a node static keys, so that it looks for no others. */
  public static void setCredentials(ProcessSpec node) {
    node.setEnvironment("AWS_ACCESS_KEY_ID", "mock")
        .setEnvironment("AWS_SECRET_ACCESS_KEY", "mock")
        .setEnvironment("AWS_EC2_METADATA_DISABLED", "true");
  }

  public Usage getUsage() {
    return new Usage(putCount.get(), readCount.get(), writtenBytes.get(), readBytes.get());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Waits.sleep(delay);
      var uri = new QueryStringDecoder(exchange.getRequestURI());
      String key = uri.path().replaceFirst(BUCKET_PATH + "/?", "");
      switch (exchange.getRequestMethod()) {
        case "PUT" -> putObject(exchange, key);
        case "DELETE" -> deleteObject(exchange, key);
        default -> {
          readCount.incrementAndGet();
          if (key.isEmpty()) {
            listKeys(exchange, uri.parameters().getOrDefault("prefix", List.of("")).getFirst());
          } else {
            getObject(exchange, key);
          }
        }
      }
    }
  }

  private void putObject(HttpExchange exchange, String key) throws IOException {
    Path file = directory.resolve(Long.toString(putCount.incrementAndGet()));
    if (discardsChunks && key.matches(".*/chunks/.*/[0-9]+")) {
      writtenBytes.addAndGet(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
      Files.createFile(file);
    } else {
      writtenBytes.addAndGet(Files.copy(exchange.getRequestBody(), file));
    }
    if (files.putIfAbsent(key, file) == null) {
      exchange.sendResponseHeaders(200, -1);
    } else {
      Files.delete(file);
      sendXml(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
    }
  }

  private void getObject(HttpExchange exchange, String key) throws IOException {
    Path file = files.get(key);
    if (file == null) {
      sendXml(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
      return;
    }
    exchange.sendResponseHeaders(200, Files.size(file));
    readBytes.addAndGet(Files.copy(file, exchange.getResponseBody()));
  }

  private void deleteObject(HttpExchange exchange, String key) throws IOException {
    Path file = files.remove(key);
    if (file != null) {
      Files.delete(file);
    }
    exchange.sendResponseHeaders(204, -1);
  }

  /** Lists one level, in one page. */
  private void listKeys(HttpExchange exchange, String prefix) throws IOException {
    var xml = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    String key = files.ceilingKey(prefix);
    while (key != null && key.startsWith(prefix)) {
      int slashIndex = key.indexOf('/', prefix.length());
      if (slashIndex < 0) {
        xml.append("<Contents><Key>%s</Key></Contents>".formatted(key));
        key = files.higherKey(key);
      } else {
        String child = key.substring(0, slashIndex + 1);
        xml.append("<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(child));
        key = files.higherKey(child + Character.MAX_VALUE);
      }
    }
    sendXml(exchange, 200, xml + "</ListBucketResult>");
  }

  private static void sendXml(HttpExchange exchange, int status, String xml) throws IOException {
    byte[] body = xml.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
