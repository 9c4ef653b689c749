package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.Limits;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.JksOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpProviderGatewayTest {
  private static final String HTTP =
      "connector: http, success: {statuses: [200, 201, 204]}, contract: {key_retention: 1h}, ";
  private static final String PROVIDER = HTTP + "url: '$URL/effects', ";

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
    fixture.configure(PROVIDER + "connection_idle_timeout: 1m, call_timeout: 30s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CALL_KIND_SEND", "CALL_KIND_LOOKUP"})
  void doesNotReplayWhenAReusedConnectionCloses(CallKind kind) {
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.server.addAction(Socket::close);
    fixture.server.addResponse(200, "\"third\"");

    assertThat(getKindName(fixture.runCall(kind))).isEqualTo("UNKNOWN");
    assertThat(fixture.runCall(CALL_KIND_SEND).getResultJson().toStringUtf8())
        .isEqualTo("\"third\"");
    assertThat(fixture.server.requests)
        .extracting(ScriptedServer.Request::connectionIndex)
        .containsExactly(0, 0, 1);
  }

  @Test
  void doesNotFollowARedirect() {
    Evidence evidence =
        fixture.runCall(CALL_KIND_SEND, 307, "", "Location: " + fixture.server.getUrl() + "/other");

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(fixture.server.requests).hasSize(1);
  }

  @Test
  void doesNotReuseAConnectionThatTheProviderWillClose() {
    fixture.runCall(CALL_KIND_SEND, 200, "{}", "Connection: close");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(fixture.getLastRequest().connectionIndex()).isEqualTo(1);
  }

  @Test
  void doesNotTakeAnInterimResponseForTheNextCalls() {
    fixture.configure(PROVIDER + "connection_idle_timeout: 1m, call_timeout: 1s");
    fixture.server.addRawResponse("HTTP/1.1 102 Processing\r\n\r\n");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("UNKNOWN");
    fixture.configure(PROVIDER + "connection_idle_timeout: 1m, call_timeout: 30s");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(fixture.getLastRequest().connectionIndex()).isEqualTo(1);
  }

  @Test
  void closesAnIdleConnection() throws InterruptedException {
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.configure(PROVIDER + "connection_idle_timeout: 10ms");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.advanceClock(TimeUnit.MILLISECONDS.toNanos(10));

    assertThat(fixture.server.endedConnections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    assertThat(fixture.server.requests)
        .extracting(ScriptedServer.Request::connectionIndex)
        .containsExactly(0, 0, 0, 1);
  }

  @Test
  void replacesAConnectionThatIsNeverIdle() {
    fixture.configure(PROVIDER + "connection_idle_timeout: 1m");
    for (int count = 0; count < 5; count++) {
      fixture.runCall(CALL_KIND_SEND, 200, "{}");
      fixture.advanceClock(TimeUnit.SECONDS.toNanos(40));
    }

    assertThat(fixture.server.requests)
        .extracting(ScriptedServer.Request::connectionIndex)
        .containsExactly(0, 0, 0, 1, 1);
  }

  @Test
  void doesNotReuseAConnectionNearTheProvidersKeepAliveTimeout() {
    fixture.runCall(CALL_KIND_SEND, 200, "{}", "Keep-Alive: timeout=20, max=100");
    fixture.advanceClock(TimeUnit.SECONDS.toNanos(19));
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(fixture.getLastRequest().connectionIndex()).isEqualTo(1);
  }

  @Test
  void writesNothingAfterTheLeaseOnAnOpenConnection() {
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.leaseNs = 0;

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    assertThat(fixture.server.requests).hasSize(1);
  }

  @Test
  void writesNothingIfTheLeaseEndsWhileConnecting() throws InterruptedException {
    fixture.leaseNs = TimeUnit.SECONDS.toNanos(5);
    fixture.afterStart = () -> fixture.monotonicNs = fixture.leaseNs;

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("NOT_SENT");
    assertThat(evidence.getMessage()).contains("lease");
    fixture.advanceClock(TimeUnit.MINUTES.toNanos(1)); // The unused connection expires.
    assertThat(fixture.server.endedConnections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void writesNothingIfConnectingTakesOverHalfOfTheCallTimeout() throws InterruptedException {
    fixture.afterStart = () -> fixture.monotonicNs = TimeUnit.MILLISECONDS.toNanos(15_001);

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("NOT_SENT");
    assertThat(evidence.getMessage()).contains("half of call_timeout");
    fixture.advanceClock(TimeUnit.MINUTES.toNanos(1)); // The unused connection expires.
    assertThat(fixture.server.endedConnections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void retryUsesTheConnectionThatOpenedTooLate() {
    fixture.afterStart = () -> fixture.monotonicNs = TimeUnit.MILLISECONDS.toNanos(15_001);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
    assertThat(fixture.getLastRequest().connectionIndex()).isZero();
  }

  @Test
  void replacesALateConnectionThatExpiresBeforeTheRetry() throws InterruptedException {
    fixture.configure(PROVIDER + "connection_idle_timeout: 1s, call_timeout: 30s");
    fixture.afterStart = () -> fixture.monotonicNs = TimeUnit.MILLISECONDS.toNanos(15_001);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");

    fixture.advanceClock(TimeUnit.SECONDS.toNanos(2));

    assertThat(fixture.server.acceptedConnections.tryAcquire(2, 30, TimeUnit.SECONDS)).isTrue();
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void keepsASpareConnectionAfterTheLateOneHasServedACall() throws InterruptedException {
    fixture.configure(PROVIDER + "connection_idle_timeout: 1s, call_timeout: 30s");
    fixture.afterStart = () -> fixture.monotonicNs = TimeUnit.MILLISECONDS.toNanos(15_001);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
    fixture.server.acceptedConnections.drainPermits();

    fixture.advanceClock(TimeUnit.SECONDS.toNanos(2));

    assertThat(fixture.server.acceptedConnections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void keepsAConnectionToWhichACallWroteNothing() {
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.tryStartPermit = () -> false;
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    fixture.tryStartPermit = () -> true;
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(fixture.getLastRequest().connectionIndex()).isZero();
  }

  @Test
  void doesNotTakeASurplusResponseForTheNextCalls() {
    fixture.server.addRawResponse("HTTP/1.1 204 No Content\r\n\r\nHTTP/1.1 402 Declined\r\nA: ");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("APPLIED");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
    assertThat(fixture.getLastRequest().connectionIndex()).isEqualTo(1);
  }

  @Test
  void readsTheFinalResponseAfterContinueAndEarlyHints() {
    fixture.server.addRawResponse(
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 204 OK\r\n\r\n");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(ints = {102, 104, 199})
  void readsTheFinalResponseAfterAnyInterimOne(int status) {
    fixture.server.addRawResponse("HTTP/1.1 " + status + " X\r\n\r\nHTTP/1.1 204 OK\r\n\r\n");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("APPLIED");
  }

  @Test
  void writesNothingWithAVoidPermit() {
    fixture.tryStartPermit = () -> false;

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("NOT_SENT");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void reportsARefusedConnectionAsNotSentAndStartsNoPermit() throws IOException {
    var permitStarted = new AtomicBoolean();
    fixture.tryStartPermit = () -> !permitStarted.getAndSet(true);
    try (var boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      fixture.configure(HTTP + "url: 'http://127.0.0.1:" + boundSocket.getLocalPort() + "'");

      assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
      assertThat(permitStarted).isFalse();
    }
  }

  @Test
  void connectsToTheNextAddressOfAName() {
    String url = fixture.server.getUrl().replace("127.0.0.1", TwoAddressResolver.HOST);
    fixture.configure(HTTP + "url: '" + url + "'");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource({"200, true", "202, true", "503, false"})
  void successStatusAcknowledgesASendWhoseBodyIsLost(int status, boolean expected) {
    String response = "HTTP/1.1 " + status + " X\r\nContent-Length: 99\r\n\r\n{";
    fixture.server.addAction(
        socket -> {
          socket.getOutputStream().write(response.getBytes(UTF_8));
          socket.close();
        });

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getAcknowledged()).isEqualTo(expected);
  }

  @Test
  void cutsOffABodyThatTricklesForever() throws InterruptedException {
    fixture.runCall(CALL_KIND_SEND, 200, "{}");
    fixture.configure(PROVIDER + "connection_idle_timeout: 1m, call_timeout: 1s");
    fixture.server.addAction(
        socket -> {
          socket
              .getOutputStream()
              .write("HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n".getBytes(UTF_8));
          while (true) {
            socket.getOutputStream().write(' ');
            Thread.sleep(20);
          }
        });

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getMessage()).contains("call_timeout");
    assertThat(fixture.server.endedConnections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 16_000_000})
  void deliversNoMoreOfARequestAfterItsTimeout(int payloadLength) throws IOException {
    try (var listener = new ServerSocket()) {
      listener.setReceiveBufferSize(4096);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String provider = HTTP + "url: 'http://127.0.0.1:" + listener.getLocalPort() + "', ";
      // The first call leaves an open connection, so the second writes before its timeout can fire.
      fixture.configure(provider + "call_timeout: 30s");
      CompletableFuture<Evidence> firstCall = fixture.startCall(CALL_KIND_SEND);
      try (Socket socket = listener.accept()) {
        InputStream input = socket.getInputStream();
        input.skipNBytes(1);
        socket.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(UTF_8));
        assertThat(getKindName(firstCall.join())).isEqualTo("APPLIED");
        fixture.configure(provider + "call_timeout: 2s");
        // The smaller payload waits in the kernel's send buffer, and the larger also in Netty's.
        fixture.setPayload('"' + "x".repeat(payloadLength) + '"');

        assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("UNKNOWN");

        var received = new ByteArrayOutputStream();
        assertThatThrownBy(() -> input.transferTo(received)).isInstanceOf(SocketException.class);
        assertThat(received.size()).as("bytes beyond the receive buffer").isLessThan(32_768);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "garbage\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{}",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void reportsABrokenResponseAsUnknown(String response) {
    fixture.server.addAction(
        socket -> {
          socket.getOutputStream().write(response.getBytes(UTF_8));
          socket.close();
        });

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("UNKNOWN");
  }

  @Test
  void dropsAnOversizedBodyButKeepsItsStatus() {
    String body = "{\"state\":\"absent\"}" + " ".repeat(ActiveCall.MAX_RESPONSE_BYTES);

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, body))).isEqualTo("UNKNOWN");
    Evidence evidence =
        fixture.runCall(
            CALL_KIND_SEND,
            200,
            "{\"text\":\"" + "x".repeat(ActiveCall.MAX_RESPONSE_BYTES) + "\"}");
    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    assertThat(evidence.getResultJson()).isEmpty();
  }

  @Test
  void readsTheStateBehindAnOversizedString() {
    String padding = "\\u0078\\\"".repeat(ActiveCall.MAX_RESPONSE_BYTES / 7);
    String body = "{\"padding\":\"" + padding + "\",\"state\":\"declined\"}";

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 400, body))).isEqualTo("DECLINED");
  }

  @Test
  void readsTheStateAfterAnOversizedArray() {
    String padding = "1,".repeat(ActiveCall.MAX_RESPONSE_BYTES / 2);
    String body = "{\"padding\":[" + padding + "1],\"state\":\"declined\"}";

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, body))).isEqualTo("DECLINED");
    String fields = "\"a\":1,".repeat(ActiveCall.MAX_RESPONSE_BYTES / 4);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{" + fields + body.substring(1))))
        .isEqualTo("UNKNOWN");
  }

  @Test
  void keepsOnlyValidBoundedResultsInCompactForm() {
    assertThat(sendForResult("{ \"a\" :\n [1.10, 12345678901234567890, \"é\"] }"))
        .isEqualTo("{\"a\":[1.10,12345678901234567890,\"é\"]}");
    assertThat(sendForResult("OK")).isEqualTo("\"OK\"");
    assertThat(sendForResult("{} {}")).isEqualTo("\"{} {}\"");
    assertThat(sendForResult("[".repeat(300) + "]".repeat(300))).isEmpty();
    assertThat(sendForResult('"' + "x".repeat(Limits.MAX_RESULT_BYTES) + '"')).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      7                              | 7000
      Sun, 06 Nov 1994 08:50:07 GMT  | 30000
      Sunday, 06-Nov-94 08:50:07 GMT | 30000
      Sun, 06 Nov 1994 08:00:00 GMT  | 0
      999999999                      | 86400000
      soon                           |
      """)
  void readsRetryAfter(String header, Long expectedMs) {
    Evidence evidence =
        fixture.runCall(
            CALL_KIND_SEND,
            429,
            "",
            "Date: Sun, 06 Nov 1994 08:49:37 GMT",
            "Retry-After: " + header);

    assertThat(getKindName(evidence)).isEqualTo("THROTTLED");
    assertThat(evidence.hasRetryAfterMs() ? evidence.getRetryAfterMs() : null)
        .isEqualTo(expectedMs);
  }

  @Test
  void passesOnAValidTraceContextOnly() {
    String traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    fixture.obligation.setTraceparent(traceparent).setTracestate("a=b");
    fixture.runCall(CALL_KIND_SEND, 200, "");
    assertThat(fixture.getLastRequest().headers())
        .containsEntry("traceparent", traceparent)
        .containsEntry("tracestate", "a=b");

    fixture.obligation.setTraceparent("x\r\nInjected: 1");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, ""))).isEqualTo("APPLIED");
    assertThat(fixture.getLastRequest().headers()).doesNotContainKeys("traceparent", "Injected");
  }

  @Test
  void answersEveryCallOfABurstWithOneRequestEach() {
    List<CompletableFuture<Evidence>> results = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      fixture.server.addResponse(200, "{}");
      results.add(fixture.startCall(CALL_KIND_SEND));
    }

    assertThat(results).allMatch(result -> getKindName(result.join()).equals("APPLIED"));
    assertThat(fixture.server.requests).hasSize(1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"secp384r1", "secp521r1"})
  void verifiesTheProvidersCertificateAndName(String curveName) throws Exception {
    Path store = directory.resolve("server.jks");
    Path certificate = createServerCertificate(store, curveName);
    var options =
        new HttpServerOptions()
            .setSsl(true)
            .setKeyCertOptions(new JksOptions().setPath(store.toString()).setPassword("password"));
    String result = '"' + "x".repeat(60_000) + '"';
    int port =
        fixture
            .vertx
            .createHttpServer(options)
            .exceptionHandler(error -> {})
            .requestHandler(request -> request.response().setChunked(true).end(result))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    fixture.configure(HTTP + "url: 'https://127.0.0.1:" + port + "', ca_file: " + certificate);
    assertThat(fixture.runCall(CALL_KIND_SEND).getResultJson().size()).isEqualTo(result.length());
    fixture.configure(HTTP + "url: 'https://127.0.0.1:" + port + "'");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    fixture.configure(HTTP + "url: 'https://localhost:" + port + "', ca_file: " + certificate);
    Evidence wrongName = fixture.runCall(CALL_KIND_SEND);
    assertThat(getKindName(wrongName)).isEqualTo("NOT_SENT");
    assertThat(wrongName.getMessage()).contains("matching localhost");
  }

  /** The curves select BoringSSL and the JDK's engine. The TCP connection stays open. */
  @ParameterizedTest
  @ValueSource(strings = {"secp384r1", "secp521r1"})
  void closeNotifyEndsAResponseWithoutALength(String curveName) throws Exception {
    Path store = directory.resolve("server.jks");
    Path certificate = createServerCertificate(store, curveName);
    char[] password = "password".toCharArray();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(store.toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), null, null);
    try (var listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> answerWithCloseNotify(listener, context));
      String url = "https://127.0.0.1:" + listener.getLocalPort();
      fixture.configure(HTTP + "call_timeout: 20s, url: '" + url + "', ca_file: " + certificate);

      Evidence evidence = fixture.runCall(CALL_KIND_SEND);

      assertThat(getKindName(evidence)).isEqualTo("APPLIED");
      assertThat(evidence.getResultJson().toStringUtf8()).isEqualTo("{\"id\":1}");
    }
  }

  private static void answerWithCloseNotify(ServerSocket listener, SSLContext context) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        Socket tls = context.getSocketFactory().createSocket(socket, null, /* autoClose= */ false);
        if (tls.getInputStream().read() >= 0) {
          tls.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n{\"id\":1}".getBytes(UTF_8));
          tls.shutdownOutput();
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      } catch (IOException e) {
        // BoringSSL's handshake fails first for P-521, and the client resets its connections.
      }
    }
  }

  private Path createServerCertificate(Path store, String curveName) throws Exception {
    Path certificate = directory.resolve("server.pem");
    runKeytool(
        store,
        "-genkeypair",
        "-keyalg",
        "EC",
        "-groupname",
        curveName,
        "-dname",
        "CN=test",
        "-ext",
        "san=ip:127.0.0.1");
    runKeytool(store, "-exportcert", "-rfc", "-file", certificate.toString());
    return certificate;
  }

  private String sendForResult(String body) {
    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, body);
    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    return evidence.getResultJson().toStringUtf8();
  }

  private static void runKeytool(Path store, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(arguments));
    command.addAll(List.of("-keystore", store.toString(), "-storepass", "password"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
