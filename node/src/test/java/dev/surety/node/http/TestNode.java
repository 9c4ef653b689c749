package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.core.port.WorkerLink;
import dev.surety.node.NodeContext;
import dev.surety.node.RequestRouter;
import dev.surety.node.TestPorts;
import dev.surety.node.auth.TokenFile;
import dev.surety.node.server.ApiServer;
import dev.surety.node.server.Node;
import dev.surety.node.server.NodeCommand;
import dev.surety.node.server.SystemClock;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import picocli.CommandLine;

/**
 * A real node that runs alone, with a provider server and a worker. The worker records an
 * obligation for an event of type "effect.PROVIDER", and fails on type "effect.fail". Provider
 * "applied" answers 200, "declined" 402, and "ambiguous" 500.
 */
final class TestNode implements AutoCloseable, WorkerLink {
  /** Stands between a second API server and the node's router. */
  interface Interceptor
      extends BiFunction<
          PartitionRequest,
          Supplier<CompletableFuture<PartitionResponse>>,
          CompletableFuture<PartitionResponse>> {}

  static final String TOKEN = "root-token";
  static final String PROCESSOR = "scripted";

  final Path tokenFile;
  final String configuration;
  final ApiCaller api;
  private final HttpServer provider;
  private final Node node;
  private final WorkerHello hello =
      WorkerHello.newBuilder()
          .setWorkerId("worker")
          .setSupportsRerun(true)
          .addProcessors(
              ProcessorDefinition.newBuilder()
                  .setId(PROCESSOR)
                  .setStartPosition(StartPosition.START_POSITION_EARLIEST)
                  .addEventTypes("effect.*"))
          .build();

  TestNode(Path directory) throws Exception {
    provider = startProvider();
    var yaml = new StringBuilder("providers:\n");
    for (String name : List.of("applied", "declined", "ambiguous")) {
      yaml.append(
          """
            %s:
              connector: http
              success: {statuses: [200, 201, 204]}
              url: http://127.0.0.1:%d/%s
              rate_limit: 1000/s
              contract: {request_lifetime: 1h}
          """
              .formatted(name, provider.getAddress().getPort(), name));
    }
    configuration = yaml.toString();
    tokenFile = Files.writeString(directory.resolve("token"), TOKEN + "\n");
    int port = TestPorts.findFreePort();
    var command =
        CommandLine.populateCommand(
            new NodeCommand(),
            "--id=node-1",
            "--data=" + directory.resolve("data"),
            "--listen=127.0.0.1:" + port,
            "--token-file=" + tokenFile,
            "--config=" + Files.writeString(directory.resolve("providers.yaml"), configuration),
            "--partitions=4",
            "--threads=2");
    node =
        Node.start(
            command.createOptions(),
            (message, cause) -> {
              throw new AssertionError(message, cause);
            });
    api = new ApiCaller(port, TOKEN);
    waitUntil("the node is ready", () -> api.get("/health/ready").status() == 200);
    node.getContext()
        .workers()
        .registerProcessors(hello.getProcessorsList())
        .get(60, TimeUnit.SECONDS);
    node.getContext().workers().addWorker(this);
  }

  /** Registers a version that rebuilds the state. */
  void raiseStateVersion() throws Exception {
    ProcessorDefinition.Builder next =
        hello.getProcessors(0).toBuilder()
            .setVersion(2)
            .setStateVersion(2)
            .setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD);
    node.getContext().workers().removeWorker(this);
    node.getContext().workers().registerProcessors(List.of(next.build())).get(60, TimeUnit.SECONDS);
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new AssertionError("Timed out waiting until " + description);
      }
      Thread.sleep(20);
    }
  }

  /** Appends an event for {@code provider}, and returns the id of its obligation. */
  String recordObligation(String stream, String provider) throws Exception {
    String path = ApiCaller.getStreamPath(stream);
    long offset = api.get(path).json().get("next_offset").asLong();
    api.append(stream, "{\"id\":\"e%d\",\"type\":\"effect.%s\"}".formatted(offset, provider))
        .json();
    Callable<List<JsonNode>> findRecorded =
        () -> api.get(path + "/events?from=" + offset).json().findParents("source_offset");
    waitUntil("the obligation is recorded", () -> !findRecorded.call().isEmpty());
    return findRecorded.call().getFirst().get("obligation_id").asText();
  }

  NodeContext getContext() {
    return node.getContext();
  }

  /** Starts another API server for this node. */
  ApiServer startServer(ApiOptions.Capacity capacity, Interceptor interceptor) throws IOException {
    return startServer(null, capacity, interceptor);
  }

  ApiServer startServer(ApiOptions.Tls tls, ApiOptions.Capacity capacity, Interceptor interceptor)
      throws IOException {
    NodeContext context = node.getContext();
    RequestRouter real = context.router();
    var router =
        new RequestRouter() {
          @Override
          public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
            return interceptor.apply(request, () -> real.routeRequest(request));
          }

          @Override
          public CompletableFuture<PartitionResponse> routeRequest(
              int index, PartitionRequest request) {
            return interceptor.apply(request, () -> real.routeRequest(index, request));
          }

          @Override
          public int getPartitionCount() {
            return real.getPartitionCount();
          }

          @Override
          public String getLeaderId(int partition) {
            return real.getLeaderId(partition);
          }
        };
    return ApiServer.start(
        context.vertx(),
        context.eventLoops(),
        new ApiOptions("127.0.0.1", 0, TokenFile.open(tokenFile), tls, capacity),
        new ApiBackend(
            "node-1",
            new SystemClock(),
            router,
            context.metadata(),
            context.status(),
            List::of,
            ConnectorRegistry.load(List.of()),
            (connection, _) -> connection.switchProtocol(_ -> {})));
  }

  @Override
  public WorkerHello getHello() {
    return hello;
  }

  @Override
  public void sendDeliveries(List<Delivery> deliveries) {
    node.getContext()
        .workers()
        .handleDeliveryResults(this, deliveries.stream().map(TestNode::processEvent).toList());
  }

  @Override
  public void close() {
    node.close();
    provider.stop(0);
  }

  private static DeliveryResult processEvent(Delivery delivery) {
    DeliveredEvent event = delivery.getEvents(0);
    String provider = event.getEvent().getType().substring("effect.".length());
    var result =
        DeliveryResult.newBuilder()
            .setPartition(delivery.getPartition())
            .setEpoch(delivery.getEpoch());
    if (provider.equals("fail")) {
      return result.setError("scripted failure").build();
    }
    ByteString offset = ByteString.copyFromUtf8(Long.toString(event.getOffset()));
    return result
        .setProcessedCount(1)
        .addStateChanges(StateEntry.newBuilder().setKey("last_offset").setValueJson(offset))
        .addOutputs(
            EventOutput.newBuilder()
                .setSourceOffset(event.getOffset())
                .addObligations(
                    ObligationRequest.newBuilder()
                        .setProvider(provider)
                        .setTarget("target")
                        .setPayloadJson(offset)))
        .build();
  }

  private static HttpServer startProvider() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          int status =
              switch (exchange.getRequestURI().getPath()) {
                case "/applied" -> 200;
                case "/declined" -> 402;
                default -> 500;
              };
          String json =
              status == 402
                  ? "{\"state\":\"declined\"}"
                  : "{\r\n  \"result\": {\r\n  \"id\": 7\r\n  }\r\n}";
          byte[] body = json.getBytes(UTF_8);
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return server;
  }
}
