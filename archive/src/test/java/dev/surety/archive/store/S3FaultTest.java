package dev.surety.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.RecordingListener;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The S3 client against a mock whose PUTs fail as scripted, and whose lists are empty. */
@Timeout(120)
class S3FaultTest {
  enum Fault {
    SLOW,
    CONFLICT,
    UNAVAILABLE,
    HANG,
    HANG_AFTER_STORING,
    DISCONNECT_AFTER_STORING
  }

  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(500);

  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final Queue<String> listings = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean ignoresCondition;
  private volatile String notFoundCode = "NoSuchKey";
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(executor);
    server.createContext("/", this::handleRequest);
    server.start();
    store =
        new S3Store(
            S3Location.parseUrl(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()),
            S3Server.CREDENTIALS,
            new S3Store.Timeouts(IDLE_TIMEOUT, Duration.ofSeconds(10)));
  }

  @AfterEach
  void stopServer() {
    store.close();
    executor.shutdownNow();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    try (exchange) {
      if (exchange.getRequestMethod().equals("PUT")) {
        handlePut(exchange, path);
      } else if (exchange.getRequestMethod().equals("DELETE")) {
        objects.remove(path);
        exchange.sendResponseHeaders(204, -1);
      } else if (exchange.getRequestURI().getQuery() != null) {
        String listing =
            Objects.requireNonNullElse(
                listings.poll(),
                "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
        sendResponse(exchange, 200, listing.getBytes(UTF_8));
      } else if (objects.containsKey(path)) {
        sendResponse(exchange, 200, objects.get(path));
      } else {
        sendError(exchange, 404, notFoundCode);
      }
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  private void handlePut(HttpExchange exchange, String path)
      throws IOException, InterruptedException {
    byte[] content = exchange.getRequestBody().readAllBytes();
    switch (faults.poll()) {
      case null -> storeObject(exchange, path, content);
      case SLOW -> {
        Thread.sleep(IDLE_TIMEOUT.dividedBy(2));
        storeObject(exchange, path, content);
      }
      case CONFLICT -> sendError(exchange, 409, "ConditionalRequestConflict");
      case UNAVAILABLE -> sendError(exchange, 500, "InternalError");
      case HANG -> Thread.sleep(Long.MAX_VALUE);
      case HANG_AFTER_STORING -> {
        objects.putIfAbsent(path, content);
        Thread.sleep(Long.MAX_VALUE);
      }
      case DISCONNECT_AFTER_STORING -> objects.putIfAbsent(path, content);
    }
  }

  private void storeObject(HttpExchange exchange, String path, byte[] content) throws IOException {
    if (ignoresCondition || !"*".equals(exchange.getRequestHeaders().getFirst("If-None-Match"))) {
      objects.put(path, content);
    } else if (objects.putIfAbsent(path, content) != null) {
      sendError(exchange, 412, "PreconditionFailed");
      return;
    }
    exchange.sendResponseHeaders(200, -1);
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendResponse(exchange, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  /** Five faults exceed the client's attempts, so that the writer has to repeat the upload. */
  @ParameterizedTest
  @EnumSource
  void completesUploadOnceAfterFaults(Fault fault) throws Exception {
    faults.addAll(Collections.nCopies(5, fault));
    var listener = new RecordingListener();
    Run run = Run.newBuilder().setHistoryNumber(1).setNumber(1).build();
    try (var writer =
        new Archive(store, InstantSource.system())
            .startWriter(History.getDefaultInstance(), run, listener)) {
      writer.markArchived(0, 9);
      listener.awaitArchivedIndex(0, 9);
    }
    assertThat(objects).containsOnlyKeys("/bucket/000001/log/000001/000000/001");
    assertThat(listener.getRetryCount() > 0 || fault == Fault.SLOW).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<ListBucketResult/>", "<ListBucketResult><Conte"})
  void repeatsAnEmptyOrBrokenListing(String body) throws IOException {
    listings.add(body);
    listings.add(
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a/b</Key></Contents></ListBucketResult>");

    assertThat(store.listNames("a/")).containsExactly("b");
  }

  @Test
  void retriesConflict() throws IOException {
    faults.add(Fault.CONFLICT);
    store.putIfAbsent("a", new byte[] {1});
    assertThat(store.getObject("a")).containsExactly(1);
  }

  @Test
  void takesOnlyNoSuchKeyForAbsence() throws IOException {
    assertThat(store.getObject("a")).isNull();
    notFoundCode = "NoSuchBucket";
    assertThatIOException()
        .isThrownBy(() -> store.getObject("a"))
        .withMessageContaining("s3://bucket/");
  }

  @Test
  void refusesStoreThatIgnoresConditions() {
    ignoresCondition = true;
    assertThatIOException()
        .isThrownBy(
            () -> new Archive(store, InstantSource.system()).startHistory("c", List.of(0), "r"))
        .isInstanceOf(ArchiveException.class)
        .withMessageContaining("accepted two conditional PUTs");
    assertThat(objects).isEmpty();
  }

  @Test
  void refusesStoreWhoseListOmitsNewObject() {
    assertThatIOException()
        .isThrownBy(() -> new Archive(store, InstantSource.system()).probeStore())
        .withMessageContaining("read-after-write");
  }
}
