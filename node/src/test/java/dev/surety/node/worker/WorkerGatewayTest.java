package dev.surety.node.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.node.BarrierTimeoutException;
import dev.surety.node.TestCertificate;
import dev.surety.node.http.ApiOptions;
import dev.surety.node.http.transport.HttpPort;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.protocol.WorkerStatus;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.worker.Worker;
import dev.surety.worker.WorkerOptions;
import dev.surety.worker.host.LoadedProcessor;
import io.netty.handler.ssl.SslContext;
import io.vertx.core.Vertx;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both ends of the connection: real workers, and raw sockets that break the protocol. */
@Timeout(120)
class WorkerGatewayTest {
  @ProcessorSpec(id = "echo", start = StartPosition.EARLIEST)
  public static final class EchoProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      context.recordObligation(
          Obligation.of(
              "chat", event.attributes().getOrDefault("subject", "general"), event.data()));
    }
  }

  private static final LoadedProcessor ECHO = LoadedProcessor.of(new EchoProcessor());
  private static final WorkerHello HELLO =
      WorkerHello.newBuilder()
          .setProtocolVersion(WorkerProtocol.VERSION)
          .setWorkerId("raw")
          .addProcessors(ECHO.definition())
          .build();

  @TempDir Path directory;
  private final Vertx vertx = Vertx.vertx();
  private final List<FakeNode> nodes = new ArrayList<>();
  private final FakeNode node = startNode("node-1", null);
  private final BlockingQueue<String> fatalErrors = new LinkedBlockingQueue<>();
  private final List<Worker> workers = new ArrayList<>();

  private FakeNode startNode(String id, SslContext tls) {
    nodes.add(new FakeNode(id, vertx, tls));
    return nodes.getLast();
  }

  @AfterEach
  void stopAll() {
    nodes.forEach(FakeNode::close);
    vertx.close().await();
    workers.forEach(Worker::close);
  }

  @Test
  void answersEveryDeliveryOfSmallAndLargeBatches() throws Exception {
    Worker worker = startWorker(FakeNode.TOKEN, node.getUrl());
    WorkerLink link = node.takeCall(FakeNode.Added.class).worker();
    assertThat(node.gateway.listWorkers())
        .extracting(WorkerStatus::getWorkerId)
        .containsExactly(worker.getId());

    link.sendDeliveries(
        LongStream.range(0, 2000)
            .mapToObj(epoch -> createDelivery(epoch, epoch % 100 == 0 ? 900_000 : 10).build())
            .toList());

    Set<Long> epochs = new HashSet<>();
    while (epochs.size() < 2000) {
      DeliveryResult result = node.takeCall(DeliveryResult.class);
      assertThat(epochs.add(result.getEpoch())).isTrue();
      assertThat(result.getOutputs(0).getObligations(0).getPayloadJson().size())
          .isEqualTo(result.getEpoch() % 100 == 0 ? 900_002 : 12);
    }
  }

  @Test
  void announcesEachIsolatedDeliveryAfterTheResultOfThePreviousOne() throws Exception {
    startWorker(FakeNode.TOKEN, node.getUrl());
    WorkerLink link = node.takeCall(FakeNode.Added.class).worker();

    link.sendDeliveries(
        LongStream.range(0, 50)
            .mapToObj(
                epoch -> createDelivery(epoch, 1).setIsolation(Isolation.ISOLATION_SERIAL).build())
            .toList());

    for (long epoch = 0; epoch < 50; epoch++) {
      assertThat(node.takeCall(DeliveryStarted.class).getEpoch()).isEqualTo(epoch);
      assertThat(node.takeCall(DeliveryResult.class).getEpoch()).isEqualTo(epoch);
    }
  }

  @Test
  void drainingWorkerAnswersDeliveriesThatRaceTheDrain() throws Exception {
    Worker worker = startWorker(FakeNode.TOKEN, node.getUrl());
    WorkerLink link = node.takeCall(FakeNode.Added.class).worker();

    CompletableFuture<Void> closed = CompletableFuture.runAsync(worker::close);
    FakeNode.Draining draining = node.takeCall(FakeNode.Draining.class);
    link.sendDeliveries(List.of(createDelivery(7, 1).build()));
    draining.completion().complete(null);

    assertThat(node.takeCall(DeliveryResult.class).getProcessedCount()).isEqualTo(1);
    node.takeCall(FakeNode.Removed.class);
    closed.get();
    assertThat(node.gateway.listWorkers()).isEmpty();
  }

  @Test
  void workerKeepsOneLiveConnectionToEachListedNode() throws Exception {
    var other = startNode("node-2", null);
    node.gateway.updateNodeUrls(
        ClusterMetadata.newBuilder()
            .addMembers(Member.newBuilder().setId("node-1").setUrl(node.getUrl()))
            .addMembers(Member.newBuilder().setId("node-2").setUrl(other.getUrl()))
            .build());

    startWorker(FakeNode.TOKEN, "http://localhost:" + node.port);

    node.takeCall(FakeNode.Added.class);
    other.takeCall(FakeNode.Added.class);
    // Neither a second connection nor a timeout: heartbeats keep an idle connection open.
    assertThat(node.calls.poll(WorkerProtocol.READ_TIMEOUT_MS + 1500, TimeUnit.MILLISECONDS))
        .isNull();
    assertThat(other.calls).isEmpty();
  }

  @Test
  void workerDialsANodeAtTheFormerAddressOfAnother() throws Exception {
    FakeNode moved = startNode("node-1", null);
    node.gateway.updateNodeUrls(createMembers(Map.of("node-1", moved.getUrl())));
    startWorker(FakeNode.TOKEN, node.getUrl());
    node.takeCall(FakeNode.Added.class);
    node.close();
    moved.takeCall(FakeNode.Added.class);

    var successor = new FakeNode("node-2", vertx, null, node.port);
    nodes.add(successor);
    moved.gateway.updateNodeUrls(
        createMembers(Map.of("node-1", moved.getUrl(), "node-2", successor.getUrl())));

    successor.takeCall(FakeNode.Added.class);
  }

  @Test
  void refusalOfTheTokenByOneSeedIsNotFatal() throws Exception {
    FakeNode stale = startNode("node-2", null);
    stale.refusalStatus = 401;
    node.refusalStatus = 503;
    startWorker(FakeNode.TOKEN, stale.getUrl() + "," + node.getUrl());
    stale.refusals.acquire(2);
    node.refusalStatus = 0;

    node.takeCall(FakeNode.Added.class);
    assertThat(fatalErrors).isEmpty();
  }

  private static ClusterMetadata createMembers(Map<String, String> urls) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    urls.forEach((id, url) -> metadata.addMembersBuilder().setId(id).setUrl(url));
    return metadata.build();
  }

  @Test
  void workerServesOtherPartitionsWhileOneHasNotCommittedItsRegistration() throws Exception {
    node.registrationErrors.addAll(Collections.nCopies(10_000, new BarrierTimeoutException()));
    Worker worker = startWorker(FakeNode.TOKEN, node.getUrl());
    WorkerLink link = node.takeCall(FakeNode.Added.class).worker();

    link.sendDeliveries(List.of(createDelivery(1, 1).build()));

    assertThat(node.takeCall(DeliveryResult.class).getProcessedCount()).isEqualTo(1);
    assertThat(node.gateway.listWorkers()).isEmpty();
    assertThat(node.gateway.listRegisteringProcessors())
        .isEqualTo(link.getHello().getProcessorsList());
    CompletableFuture<Void> closed = CompletableFuture.runAsync(worker::close);
    node.takeCall(FakeNode.Draining.class).completion().complete(null);
    node.takeCall(FakeNode.Removed.class);
    closed.get();
  }

  @Test
  void retriesRegistrationUntilItSucceeds() throws Exception {
    node.registrationErrors.add(new IllegalStateException("no leader"));
    startWorker(FakeNode.TOKEN, node.getUrl());

    node.takeCall(FakeNode.Added.class);
    assertThat(node.registrationErrors).isEmpty();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void refusedRegistrationIsFatalForTheWorker() throws Exception {
    node.registrationErrors.add(
        new InvalidInputException(ErrorCode.ERROR_CODE_INVALID, "start position: cannot change"));
    startWorker(FakeNode.TOKEN, node.getUrl());

    assertThat(fatalErrors.take()).contains("start position: cannot change");
  }

  @Test
  void laterRegistrationOfAConflictingDeclarationIsFatalForTheWorker() throws Exception {
    startWorker(FakeNode.TOKEN, node.getUrl());
    node.takeCall(FakeNode.Added.class);

    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    metadata
        .getConfigurationBuilder()
        .addProcessors(ECHO.definition().toBuilder().setStateVersion(2));
    node.gateway.updateRegistrations(metadata.build());

    assertThat(fatalErrors.take()).contains("'echo' is now registered in version 1");
    assertThat(node.gateway.listWorkers()).isEmpty();
  }

  @Test
  void workerSendsNoHelloBeforeItsFeatureVersion() throws Exception {
    node.setFeatureVersion(WorkerProtocol.FEATURE_VERSION - 1);
    startWorker(FakeNode.TOKEN, node.getUrl());
    assertThat(node.upgrades.tryAcquire(3, 30, TimeUnit.SECONDS)).isTrue();
    assertThat(node.gateway.listWorkers()).isEmpty();

    node.setFeatureVersion(WorkerProtocol.FEATURE_VERSION);

    WorkerLink link = node.takeCall(FakeNode.Added.class).worker();
    assertThat(link.getHello().getFeatureVersion()).isEqualTo(WorkerProtocol.FEATURE_VERSION);
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void wrongTokenIsFatalForTheWorker() throws Exception {
    startWorker("wrong", node.getUrl());

    assertThat(fatalErrors.take()).contains("token", "401");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void connectsOverTlsOnlyToTheCertifiedHostName() throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory);
    String caFile = tls.certificateFile().toString();
    var secure =
        startNode("node-2", HttpPort.createTlsContext(vertx, tls.certificateFile(), tls.keyFile()));

    startWorker(FakeNode.TOKEN, "https://127.0.0.1:" + secure.port, "--ca-file", caFile);
    assertThat(secure.calls.poll(2, TimeUnit.SECONDS)).isNull();
    Worker worker =
        startWorker(FakeNode.TOKEN, "https://localhost:" + secure.port, "--ca-file", caFile);

    WorkerLink link = secure.takeCall(FakeNode.Added.class).worker();
    assertThat(link.getHello().getWorkerId()).isEqualTo(worker.getId());
    link.sendDeliveries(List.of(createDelivery(1, 100_000).build()));
    assertThat(secure.takeCall(DeliveryResult.class).getProcessedCount()).isEqualTo(1);
  }

  @Test
  void trustsAReplacedAuthorityWithoutARestart() throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory);
    Path caFile =
        TestCertificate.createFiles(Files.createDirectory(directory.resolve("old")))
            .authorityFile();
    var secure =
        startNode("node-2", HttpPort.createTlsContext(vertx, tls.certificateFile(), tls.keyFile()));
    Worker worker =
        startWorker(
            FakeNode.TOKEN, "https://localhost:" + secure.port, "--ca-file", caFile.toString());
    assertThat(secure.calls.poll(1, TimeUnit.SECONDS)).isNull();

    Files.write(caFile, Files.readAllBytes(tls.authorityFile()));

    WorkerLink link = secure.takeCall(FakeNode.Added.class).worker();
    assertThat(link.getHello().getWorkerId()).isEqualTo(worker.getId());
  }

  @Test
  void connectsToANodeWithAP521Key() throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory, "secp521r1");
    var secure =
        startNode("node-2", HttpPort.createTlsContext(vertx, tls.certificateFile(), tls.keyFile()));

    startWorker(
        FakeNode.TOKEN,
        "https://localhost:" + secure.port,
        "--ca-file",
        tls.certificateFile().toString());

    secure
        .takeCall(FakeNode.Added.class)
        .worker()
        .sendDeliveries(List.of(createDelivery(1, 300_000).build()));
    assertThat(secure.takeCall(DeliveryResult.class).getProcessedCount()).isEqualTo(1);
  }

  @Test
  void closesInsteadOfUsingACorruptedResult() throws Exception {
    try (Socket socket = openRawSocket(HELLO)) {
      node.takeCall(FakeNode.Added.class);
      byte[] frame =
          WorkerFrames.encodeFrame(
              WorkerMessage.newBuilder()
                  .addResults(DeliveryResult.newBuilder().setEpoch(4))
                  .build(),
              true);
      frame[frame.length - 1] ^= 1;

      socket.getOutputStream().write(frame);

      node.takeCall(FakeNode.Removed.class);
      assertThat(node.calls).isEmpty();
    }
  }

  @Test
  void handlesStartedBeforeTheClose() throws Exception {
    try (Socket socket = openRawSocket(HELLO)) {
      node.takeCall(FakeNode.Added.class);
      writeMessage(
          socket, WorkerMessage.newBuilder().setStarted(DeliveryStarted.newBuilder().setEpoch(5)));
      socket.shutdownOutput();

      assertThat(node.takeCall(DeliveryStarted.class).getEpoch()).isEqualTo(5);
      node.takeCall(FakeNode.Removed.class);
    }
  }

  /** A process that exits with unread input resets its socket. */
  @Test
  void handlesStartedBeforeAResetThatAWriteFindsFirst() throws Exception {
    var isReset = new CompletableFuture<Void>();
    var isListening = new CompletableFuture<Void>();
    try (Socket socket = openRawSocket(HELLO)) {
      node.takeCall(FakeNode.Added.class);
      node.startedListener =
          link -> {
            isListening.complete(null);
            isReset.join();
            link.sendDeliveries(List.of(createDelivery(9, 1).build()));
          };
      writeMessage(
          socket, WorkerMessage.newBuilder().setStarted(DeliveryStarted.newBuilder().setEpoch(4)));
      isListening.get();
      writeMessage(
          socket, WorkerMessage.newBuilder().setStarted(DeliveryStarted.newBuilder().setEpoch(5)));
      socket.setSoLinger(true, 0);
    } finally {
      isReset.complete(null);
    }

    assertThat(node.takeCall(DeliveryStarted.class).getEpoch()).isEqualTo(4);
    assertThat(node.takeCall(DeliveryStarted.class).getEpoch()).isEqualTo(5);
    node.takeCall(FakeNode.Removed.class);
  }

  @Test
  void decodesAttributesForAWorkerThatDoesNotAcceptThemEncoded() throws Exception {
    Delivery.Builder expected = createDelivery(1, 1);
    expected.getEventsBuilder(0).getEventBuilder().putAttributes("subject", "order");
    Delivery.Builder encoded = expected.clone();
    encoded
        .getEventsBuilder(0)
        .setEvent(
            EncodedAttributes.encodeEvent(expected.getEvents(0).getEvent(), ByteString.EMPTY));
    try (Socket socket = openRawSocket(HELLO)) {
      node.takeCall(FakeNode.Added.class).worker().sendDeliveries(List.of(encoded.build()));

      var input = new DataInputStream(socket.getInputStream());
      NodeMessage message;
      do {
        message = NodeMessage.parseFrom(input.readNBytes(input.readInt()));
      } while (message.getDeliveriesCount() == 0);

      assertThat(message.getDeliveriesList()).containsExactly(expected.build());
    }
  }

  @Test
  void processorSeesEncodedAttributes() throws Exception {
    startWorker(FakeNode.TOKEN, node.getUrl());
    Delivery.Builder delivery = createDelivery(1, 1);
    delivery
        .getEventsBuilder(0)
        .getEventBuilder()
        .setEncodedAttributes(EncodedAttributes.encodeAttributes(Map.of("subject", "order")));

    node.takeCall(FakeNode.Added.class).worker().sendDeliveries(List.of(delivery.build()));

    assertThat(node.takeCall(DeliveryResult.class).getOutputs(0).getObligations(0).getTarget())
        .isEqualTo("order");
  }

  @Test
  void removesSilentWorkerThatReadsNothing() throws Exception {
    try (Socket socket = openRawSocket(HELLO)) {
      WorkerLink link = node.takeCall(FakeNode.Added.class).worker();
      link.sendDeliveries(
          LongStream.range(0, 30)
              .mapToObj(epoch -> createDelivery(epoch, 900_000).build())
              .toList());

      assertThat(node.takeCall(FakeNode.Removed.class).worker()).isSameAs(link);
      assertThat(socket.isClosed()).isFalse();
    }
  }

  @Test
  void keepsASilentWorkerForAsLongAsItsHelloAsks() throws Exception {
    try (Socket socket = openRawSocket(HELLO.toBuilder().setMaxSilenceMs(600_000).build())) {
      WorkerLink link = node.takeCall(FakeNode.Added.class).worker();
      var input = new DataInputStream(socket.getInputStream());

      // The node sends one heartbeat for each tick of its timeout.
      int defaultTickCount = WorkerProtocol.READ_TIMEOUT_MS / WorkerProtocol.HEARTBEAT_INTERVAL_MS;
      for (int count = 0; count < defaultTickCount + 8; count++) {
        input.skipNBytes(input.readInt());
      }

      assertThat(link.isSilent()).isTrue();
    }
  }

  @Test
  void closesConnectionOnMessagePastTheLimit() throws Exception {
    try (Socket socket = openRawSocket(HELLO)) {
      node.takeCall(FakeNode.Added.class);
      new DataOutputStream(socket.getOutputStream()).writeInt(WorkerProtocol.MAX_MESSAGE_BYTES + 1);

      node.takeCall(FakeNode.Removed.class);
    }
  }

  @Test
  void refusesUnknownProtocolVersion() throws Exception {
    try (Socket socket = openRawSocket(HELLO.toBuilder().setProtocolVersion(99).build())) {
      var input = new DataInputStream(socket.getInputStream());

      assertThat(NodeMessage.parseFrom(input.readNBytes(input.readInt())).getRefusal())
          .isEqualTo("hello.protocol_version: expected 1, actual 99");
      assertThat(node.calls).isEmpty();
    }
  }

  private Worker startWorker(String token, String url, String... extraArguments)
      throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "\uFEFF" + token + "\r\n");
    List<String> arguments = new ArrayList<>(List.of(extraArguments));
    arguments.addAll(List.of("--nodes", url, "--token-file=" + tokenFile, "--processors=unused"));
    Worker worker = Worker.start(WorkerOptions.parse(arguments), List.of(ECHO), fatalErrors::add);
    workers.add(worker);
    return worker;
  }

  private Socket openRawSocket(WorkerHello hello) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), node.port);
    socket.setTcpNoDelay(true);
    String request =
        "GET /v1/worker HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n"
            .formatted(FakeNode.TOKEN);
    socket
        .getOutputStream()
        .write((request + "Connection: Upgrade\r\nUpgrade: surety-worker\r\n\r\n").getBytes(UTF_8));
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
    }
    assertThat(head).startsWith("HTTP/1.1 101");
    writeMessage(socket, WorkerMessage.newBuilder().setHello(hello));
    return socket;
  }

  private static void writeMessage(Socket socket, WorkerMessage.Builder message)
      throws IOException {
    var output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(message.build().getSerializedSize());
    message.build().writeTo(output);
  }

  private static Delivery.Builder createDelivery(long epoch, int textLength) {
    var event =
        dev.surety.protocol.Event.newBuilder()
            .setType("test")
            .setData(ByteString.copyFromUtf8('"' + "x".repeat(textLength) + '"'));
    return Delivery.newBuilder()
        .setEpoch(epoch)
        .setStream("stream-" + epoch)
        .setProcessorId("echo")
        .setStateIncluded(true)
        .addEvents(DeliveredEvent.newBuilder().setEvent(event));
  }
}
