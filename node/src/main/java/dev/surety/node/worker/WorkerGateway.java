package dev.surety.node.worker;

import dev.surety.node.NodeContext;
import dev.surety.node.ProcessLimits;
import dev.surety.node.WorkerRegistry;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.protocol.WorkerStatus;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import io.vertx.core.net.NetSocket;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Accepts workers on this node. The HTTP API passes it their authenticated upgrade requests. */
public final class WorkerGateway implements Handler<HttpServerRequest> {
  private static final int MAX_CONNECTION_COUNT = ProcessLimits.WORKER_COUNT;

  private final String nodeId;
  private final Vertx vertx;
  private final WorkerRegistry registry;
  private final Set<WorkerConnection> connections = ConcurrentHashMap.newKeySet();
  private volatile Map<String, String> nodeUrls = Map.of();
  private volatile Registrations registrations = new Registrations(List.of());

  public WorkerGateway(NodeContext node) {
    this(node.nodeId(), node.vertx(), node.workers());
    node.metadata().addListener(this::updateNodeUrls);
    node.metadata().addListener(this::updateRegistrations);
  }

  WorkerGateway(String nodeId, Vertx vertx, WorkerRegistry registry) {
    this.nodeId = nodeId;
    this.vertx = vertx;
    this.registry = registry;
  }

  public List<WorkerStatus> listWorkers() {
    return connections.stream()
        .flatMap(connection -> connection.getStatus().stream())
        .sorted(Comparator.comparing(WorkerStatus::getWorkerId))
        .toList();
  }

  @Override
  public void handle(HttpServerRequest request) {
    if (!WorkerProtocol.UPGRADE_TOKEN.equalsIgnoreCase(request.getHeader(HttpHeaders.UPGRADE))) {
      request.response().putHeader(HttpHeaders.UPGRADE, WorkerProtocol.UPGRADE_TOKEN);
      refuseRequest(request, 426, "Upgrade: expected " + WorkerProtocol.UPGRADE_TOKEN);
    } else if (connections.size() >= MAX_CONNECTION_COUNT) {
      request.response().putHeader(HttpHeaders.RETRY_AFTER, "1");
      refuseRequest(request, 503, "worker connections: the limit is " + MAX_CONNECTION_COUNT);
    } else {
      request
          .response()
          .putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
          .putHeader(HttpHeaders.UPGRADE, WorkerProtocol.UPGRADE_TOKEN)
          .putHeader(WorkerProtocol.NODE_ID_HEADER, nodeId);
      request
          .toNetSocket()
          .onSuccess(this::addConnection)
          .onFailure(error -> request.connection().close());
    }
  }

  private void addConnection(NetSocket socket) {
    var connection =
        new WorkerConnection(
            vertx, socket, registry, () -> nodeUrls, () -> registrations, connections::remove);
    connections.add(connection);
    connection.start();
  }

  void updateRegistrations(ClusterMetadata metadata) {
    registrations = new Registrations(metadata.getConfiguration().getProcessorsList());
  }

  void updateNodeUrls(ClusterMetadata metadata) {
    nodeUrls =
        metadata.getMembersList().stream()
            .filter(member -> !member.getUrl().isEmpty())
            .collect(Collectors.toUnmodifiableMap(Member::getId, Member::getUrl));
  }

  private static void refuseRequest(HttpServerRequest request, int status, String detail) {
    var response = request.response().setStatusCode(status);
    response
        .putHeader(HttpHeaders.CONTENT_TYPE, "application/problem+json")
        .end(
            JsonObject.of("title", response.getStatusMessage(), "status", status, "detail", detail)
                .toBuffer());
  }
}
