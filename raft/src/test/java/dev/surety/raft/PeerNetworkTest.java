package dev.surety.raft;

import static dev.surety.raft.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.proto.HandshakeMessage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerNetworkTest {
  private static final int ECHO = 16;
  private static final int OTHER = 17;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SECRET = "the-cluster-secret";

  private final InetSocketAddress serverAddress = TestCluster.findFreeAddress();
  private final List<PeerTransport> transports = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeTransports() {
    transports.forEach(PeerTransport::close);
  }

  private PeerTransport startTransport(RaftNodeOptions options) throws IOException {
    var transport = new PeerTransport(options, Runnable::run, (_, _) -> {});
    transports.add(transport);
    transport.registerHandler(ECHO, (_, request) -> CompletableFuture.completedFuture(request));
    transport.start();
    return transport;
  }

  private RaftNodeOptions createServerOptions() {
    return RaftNodeOptions.of("server", directory, serverAddress, Map.of(), SECRET);
  }

  private RaftNodeOptions createClientOptions(String nodeId) {
    return RaftNodeOptions.of(nodeId, directory, null, Map.of("server", serverAddress), SECRET);
  }

  private PeerTransport connectClient(RaftNodeOptions options) throws IOException {
    PeerTransport client = startTransport(options);
    waitUntil("the client is connected", () -> client.isReachable("server"));
    return client;
  }

  private static void waitForRefusal(PeerNetwork client, String nodeId, String pattern) {
    waitUntil(
        "requests fail with " + pattern,
        () ->
            client
                .sendRequest(nodeId, ECHO, new byte[0], TIMEOUT)
                .handle(
                    (_, error) ->
                        error != null && error.getMessage().matches("(?s).*" + pattern + ".*"))
                .join());
  }

  @Test
  void carriesLargeRequestsBothWaysOverOneConnection() throws IOException {
    PeerTransport server = startTransport(createServerOptions());
    PeerTransport client = connectClient(createClientOptions("client"));
    byte[] request = new byte[40 << 20];
    new Random(1).nextBytes(request);
    assertThat(Arrays.equals(client.sendRequest("server", ECHO, request, TIMEOUT).join(), request))
        .isTrue();
    client.registerHandler(
        OTHER, (senderId, _) -> CompletableFuture.completedFuture(senderId.getBytes(UTF_8)));
    assertThat(server.sendRequest("client", OTHER, new byte[0], TIMEOUT).join())
        .asString(UTF_8)
        .isEqualTo("server");
    assertThat(client.sendRequest("client", OTHER, new byte[0], TIMEOUT).join())
        .asString(UTF_8)
        .isEqualTo("client");
  }

  @Test
  void reportsFailuresAndReconnects() throws IOException {
    PeerTransport server = startTransport(createServerOptions());
    PeerTransport client = connectClient(createClientOptions("client"));
    assertThatThrownBy(client.sendRequest("server", OTHER, new byte[0], TIMEOUT)::join)
        .hasMessageContaining("service 17 is not running");
    server.registerHandler(OTHER, (_, _) -> new CompletableFuture<>());
    assertThatThrownBy(client.sendRequest("server", OTHER, new byte[0], Duration.ofMillis(1))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    CompletableFuture<byte[]> unanswered =
        client.sendRequest("server", OTHER, new byte[0], TIMEOUT);
    server.close();
    assertThatThrownBy(unanswered::join).hasMessageContaining("closed");
    assertThat(client.isReachable("server")).isFalse();
    startTransport(createServerOptions());
    waitUntil("the client reconnects", () -> client.isReachable("server"));
  }

  @Test
  void refusesRequestsWhileThePeerDoesNotRead() throws IOException {
    var release = new CompletableFuture<byte[]>();
    startTransport(createServerOptions())
        .registerHandler(OTHER, (_, _) -> CompletableFuture.completedFuture(release.join()));
    PeerTransport client = connectClient(createClientOptions("client"));
    try {
      byte[] request = new byte[1 << 20];
      int acceptedCount = 0;
      while (acceptedCount < 200
          && !client.sendRequest("server", OTHER, request, TIMEOUT).isCompletedExceptionally()) {
        acceptedCount++;
      }
      assertThat(acceptedCount).isBetween(1, 199);
    } finally {
      release.complete(new byte[0]);
    }
  }

  @Test
  void refusesWrongSecretAndWrongNodeButAcceptsRotatedSecret() throws IOException {
    startTransport(createServerOptions().withSecrets(() -> List.of(SECRET, "next")));
    waitForRefusal(
        startTransport(createClientOptions("stranger").withSecrets(() -> List.of("wrong"))),
        "server",
        "different cluster secrets");
    PeerTransport client =
        connectClient(createClientOptions("client").withSecrets(() -> List.of("next", SECRET)));
    client.setAddress("third", serverAddress);
    waitForRefusal(client, "third", "belongs to another node");
  }

  @Test
  void refusesUnknownFormatVersionWithoutRevealingTheSecret() throws IOException {
    startTransport(createServerOptions());
    assertThat(sendGreeting(99, "newer").getRefusal())
        .contains("unknown peer format version 99")
        .doesNotContain(SECRET);
  }

  /** Release 0.1.0 reads only the first message, so that has to be the refusal. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesAReleaseWithoutRunIdsAndNamesTheRemedy(int formatVersion) throws IOException {
    startTransport(createServerOptions());
    assertThat(sendGreeting(formatVersion, "older").getRefusal())
        .contains("node older runs release 0.1.0 or 0.2.0", "stop all nodes");
  }

  /** Sends a greeting without a run id, and returns the only message before the server closes. */
  private HandshakeMessage sendGreeting(int formatVersion, String nodeId) throws IOException {
    try (var socket = new Socket(serverAddress.getAddress(), serverAddress.getPort())) {
      byte[] greeting =
          HandshakeMessage.newBuilder()
              .setFormatVersion(formatVersion)
              .setNodeId(nodeId)
              .build()
              .toByteArray();
      var output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(greeting.length);
      output.write(greeting);
      var input = new DataInputStream(socket.getInputStream());
      var reply = HandshakeMessage.parseFrom(input.readNBytes(input.readInt()));
      assertThat(input.readAllBytes()).isEmpty();
      assertThat(reply.getProof()).isEmpty();
      return reply;
    }
  }

  @Test
  void mutualTlsAcceptsOnlyTheAuthoritysCertificates() throws Exception {
    PeerTls trusted = createCertificate("trusted");
    PeerTls foreign = createCertificate("foreign");
    PeerTransport server = startTransport(createServerOptions().withTls(trusted));
    PeerTransport client = connectClient(createClientOptions("client").withTls(trusted));
    assertThat(client.sendRequest("server", ECHO, new byte[] {7}, TIMEOUT).join())
        .containsExactly(7);
    var untrusted =
        new PeerTls(foreign.certificateFile(), foreign.keyFile(), trusted.authorityFile());
    waitForRefusal(
        startTransport(createClientOptions("foreign").withTls(untrusted)),
        "server",
        "is not connected: ");
    waitForRefusal(startTransport(createClientOptions("plain")), "server", "is not connected: ");
    assertThat(server.isReachable("foreign") || server.isReachable("plain")).isFalse();
  }

  @Test
  void usesReplacedTlsFilesWithoutARestart() throws Exception {
    PeerTls tls = createCertificate("old");
    PeerTls renewed = createCertificate("renewed");
    startTransport(createServerOptions().withTls(tls));
    PeerTransport client = startTransport(createClientOptions("client").withTls(renewed));
    waitForRefusal(client, "server", "is not connected: ");

    Files.write(tls.certificateFile(), Files.readAllBytes(renewed.certificateFile()));
    Files.write(tls.keyFile(), Files.readAllBytes(renewed.keyFile()));

    waitUntil("the client is connected", () -> client.isReachable("server"));
  }

  @Test
  void loadsReplacedTlsFilesBeforeTheNextConnection() throws Exception {
    PeerTls tls = createCertificate("old");
    PeerTls renewed = createCertificate("renewed");
    var loadCount = new AtomicInteger();
    var reloader = new TlsReloader<>(tls, "the test", loadCount::incrementAndGet);

    Files.write(tls.certificateFile(), Files.readAllBytes(renewed.certificateFile()));
    Files.write(tls.keyFile(), Files.readAllBytes(renewed.keyFile()));

    waitUntil("the files are loaded without a call of get", () -> loadCount.get() == 2);
    waitUntil("get returns the new value", () -> reloader.get() == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "authority", "truncated certificate"})
  void loadsNoTlsFilesThatDoNotFitEachOther(String wrongFile) throws Exception {
    PeerTls old = createCertificate("old");
    PeerTls renewed = createCertificate("renewed");
    Path authority = Files.copy(old.authorityFile(), directory.resolve("ca.pem"));
    var tls = new PeerTls(old.certificateFile(), old.keyFile(), authority);
    var loadCount = new AtomicInteger();
    var reloader = new TlsReloader<>(tls, "the test", loadCount::incrementAndGet);
    Map<Path, byte[]> contents =
        Map.of(
            tls.certificateFile(),
            Files.readAllBytes(renewed.certificateFile()),
            tls.keyFile(),
            Files.readAllBytes(renewed.keyFile()),
            authority,
            Files.readAllBytes(renewed.authorityFile()));
    switch (wrongFile) {
      case "key" -> Files.write(tls.keyFile(), contents.get(tls.keyFile()));
      case "authority" -> Files.write(authority, contents.get(authority));
      default -> Files.writeString(tls.certificateFile(), "-----BEGIN CERTIFICATE-----\n");
    }

    reloader.checkFiles();
    assertThat(loadCount).hasValue(1);

    for (Map.Entry<Path, byte[]> entry : contents.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }
    reloader.checkFiles();
    assertThat(reloader.get()).isEqualTo(2);
  }

  @Test
  void mutualTlsWorksWithP521Keys() throws Exception {
    PeerTls tls = createCertificate("large", "secp521r1");
    startTransport(createServerOptions().withTls(tls));

    PeerTransport client = connectClient(createClientOptions("client").withTls(tls));

    assertThat(client.sendRequest("server", ECHO, new byte[] {7}, TIMEOUT).join())
        .containsExactly(7);
  }

  @Test
  void connectionEndsOnceItsSecretIsRemoved() throws Exception {
    var secrets = new AtomicReference<>(List.of(SECRET));
    startTransport(createServerOptions().withSecrets(secrets::get));
    PeerTransport client = connectClient(createClientOptions("client"));

    secrets.set(List.of("another secret"));

    TestCluster.waitUntil("the connection ends", () -> !client.isReachable("server"));
  }

  /** Creates a self-signed certificate, which is its own authority. */
  private PeerTls createCertificate(String name) throws Exception {
    return createCertificate(name, "secp384r1");
  }

  private PeerTls createCertificate(String name, String curveName) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-groupname",
                curveName,
                "-alias",
                name,
                "-dname",
                "CN=" + name,
                "-keystore",
                storeFile.toString(),
                "-storepass",
                SECRET)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), SECRET.toCharArray());
    Path certificate =
        writePem(name + ".crt", "CERTIFICATE", store.getCertificate(name).getEncoded());
    return new PeerTls(
        certificate,
        writePem(
            name + ".key", "PRIVATE KEY", store.getKey(name, SECRET.toCharArray()).getEncoded()),
        certificate);
  }

  private Path writePem(String fileName, String type, byte[] content) throws IOException {
    return Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN "
            + type
            + "-----\n"
            + Base64.getMimeEncoder().encodeToString(content)
            + "\n-----END "
            + type
            + "-----\n");
  }
}
