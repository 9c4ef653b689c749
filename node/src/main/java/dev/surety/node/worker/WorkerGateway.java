package dev.surety.node.worker;

import dev.surety.node.NodeContext;
import dev.surety.node.ProcessLimits;
import dev.surety.node.WorkerRegistry;
import dev.surety.node.http.transport.HttpConnection;
import dev.surety.node.http.transport.RequestHandler;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.protocol.WorkerStatus;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Accepts workers on this node. The HTTP API passes it their authenticated upgrade requests. */
public final class WorkerGateway implements RequestHandler {
  private static final int MAX_CONNECTION_COUNT = ProcessLimits.WORKER_COUNT;

  private final String nodeId;
  private final WorkerRegistry registry;
  private final Set<WorkerConnection> connections = ConcurrentHashMap.newKeySet();
  private volatile Map<String, String> nodeUrls = Map.of();

  private volatile Registrations registrations =
      new Registrations(ClusterConfiguration.getDefaultInstance());

  public WorkerGateway(NodeContext node) {
    this(node.nodeId(), node.workers());
    node.metadata().addListener(this::updateNodeUrls);
    node.metadata().addListener(this::updateRegistrations);
  }

  WorkerGateway(String nodeId, WorkerRegistry registry) {
    this.nodeId = nodeId;
    this.registry = registry;
  }

  public List<WorkerStatus> listWorkers() {
    return connections.stream()
        .flatMap(connection -> connection.getStatus().stream())
        .sorted(Comparator.comparing(WorkerStatus::getWorkerId))
        .toList();
  }

  public List<ProcessorDefinition> listRegisteringProcessors() {
    return connections.stream()
        .flatMap(connection -> connection.listRegisteringProcessors().stream())
        .distinct()
        .toList();
  }

  @Override
  public void handleRequest(HttpConnection client, HttpRequest request) {
    if (!WorkerProtocol.UPGRADE_TOKEN.equalsIgnoreCase(
        request.headers().get(HttpHeaderNames.UPGRADE))) {
      client.addHeader(HttpHeaderNames.UPGRADE, WorkerProtocol.UPGRADE_TOKEN);
      sendProblem(client, 426, "Upgrade: expected " + WorkerProtocol.UPGRADE_TOKEN);
    } else if (connections.size() >= MAX_CONNECTION_COUNT) {
      client.addHeader(HttpHeaderNames.RETRY_AFTER, "1");
      sendProblem(client, 503, "worker connections: the limit is " + MAX_CONNECTION_COUNT);
    } else {
      client.addHeader(HttpHeaderNames.UPGRADE, WorkerProtocol.UPGRADE_TOKEN);
      client.addHeader(WorkerProtocol.NODE_ID_HEADER, nodeId);
      client.addHeader(
          WorkerProtocol.FEATURE_VERSION_HEADER,
          Integer.toString(registrations.getFeatureVersion()));
      client.switchProtocol(this::addConnection);
    }
  }

  private void addConnection(Channel channel) {
    var connection =
        new WorkerConnection(
            channel, registry, () -> nodeUrls, () -> registrations, connections::remove);
    connections.add(connection);
    connection.start();
  }

  void updateRegistrations(ClusterMetadata metadata) {
    registrations = new Registrations(metadata.getConfiguration());
  }

  void updateNodeUrls(ClusterMetadata metadata) {
    nodeUrls =
        metadata.getMembersList().stream()
            .filter(member -> !member.getUrl().isEmpty())
            .collect(Collectors.toUnmodifiableMap(Member::getId, Member::getUrl));
  }

  private static void sendProblem(HttpConnection client, int status, String detail) {
    String title = HttpResponseStatus.valueOf(status).reasonPhrase();
    String problem = JsonObject.of("title", title, "status", status, "detail", detail).encode();
    client.sendResponse(
        status, "application/problem+json", Unpooled.copiedBuffer(problem, StandardCharsets.UTF_8));
  }
}
