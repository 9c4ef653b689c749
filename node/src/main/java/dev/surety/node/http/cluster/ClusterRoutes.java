package dev.surety.node.http.cluster;

import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.node.http.ApiBackend;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SetMemberState;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;

/** Health, the cluster's status and membership, and the workers' entry point. */
public final class ClusterRoutes {
  private static final String MEMBER_PATH = "/v1/cluster/members/{member}";

  private final ApiContext api;
  private final ApiBackend backend;

  public ClusterRoutes(ApiContext api) {
    this.api = api;
    this.backend = api.backend();
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/health/live", Access.PUBLIC, exchange -> sendHealth(exchange, "live")),
        Route.get("/health/ready", Access.PUBLIC, this::checkReadiness),
        Route.get("/health/serving", Access.PUBLIC, this::checkServing),
        Route.get("/v1/worker", Access.WORKER, this::connectWorker),
        Route.get("/v1/cluster", Access.READ, this::getCluster),
        Route.get("/v1/cluster/leaders", Access.ANY_TOKEN, this::getLeaders),
        Route.put("/v1/cluster/replicas", Access.ADMIN, this::setReplicaCount),
        Route.post(
            MEMBER_PATH + "/drain",
            Access.ADMIN,
            exchange -> setMemberState(exchange, MemberState.MEMBER_STATE_DRAINING)),
        Route.post(
            MEMBER_PATH + "/activate",
            Access.ADMIN,
            exchange -> setMemberState(exchange, MemberState.MEMBER_STATE_ACTIVE)),
        Route.delete(MEMBER_PATH, Access.ADMIN, this::removeMember));
  }

  private void checkReadiness(Exchange exchange) {
    exchange.addHeader("surety-time", Long.toString(backend.clock().getTimeRange().latestMs()));
    String reason = backend.status().getNotReadyReason();
    if (reason != null) {
      throw new ApiException(503, reason);
    }
    sendHealth(exchange, "ready");
  }

  private void checkServing(Exchange exchange) {
    String reason = backend.status().getNotServingReason();
    if (reason != null) {
      throw new ApiException(503, reason);
    }
    sendHealth(exchange, "serving");
  }

  private static void sendHealth(Exchange exchange, String status) {
    exchange.sendJson(json -> json.writeStringField("status", status));
  }

  private void connectWorker(Exchange exchange) {
    backend.workerEndpoint().handleRequest(exchange.getConnection(), exchange.getRequest());
    int status = exchange.getConnection().getLastStatus();
    if (status == HttpResponseStatus.SWITCHING_PROTOCOLS.code()) {
      exchange.startSession();
    } else {
      exchange.finishRequest(status);
    }
  }

  private void getCluster(Exchange exchange) {
    ClusterMetadata metadata = api.getMetadata();
    exchange.sendJson(
        backend
            .status()
            .collectStatuses()
            .thenCombine(
                ClusterStatistics.collectStatistics(api),
                (statuses, statistics) ->
                    new ClusterJson(metadata, statuses, statistics, backend.router())),
        (json, cluster) -> {
          json.writeStringField("node_id", backend.nodeId());
          json.writeStringField("metadata_leader", backend.metadata().getLeaderId());
          cluster.writeCluster(json);
        });
  }

  /** Answers from local knowledge, so clients can ask often and during an outage. */
  private void getLeaders(Exchange exchange) {
    ClusterMetadata metadata = api.getMetadata();
    exchange.sendJson(
        json -> {
          json.writeStringField("node_id", backend.nodeId());
          json.writeNumberField("recovery_count", metadata.getConfiguration().getRecoveryCount());
          json.writeObjectFieldStart("urls");
          for (Member member : metadata.getMembersList()) {
            Json.writeText(json, member.getId(), member.getUrl());
          }
          json.writeEndObject();
          json.writeArrayFieldStart("leaders");
          for (int index = 0; index < metadata.getPartitionsCount(); index++) {
            json.writeString(backend.router().getLeaderId(index));
          }
          json.writeEndArray();
        });
  }

  private void setReplicaCount(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("replica_count"),
        fields -> {
          int replicaCount =
              (int) fields.getLong("replica_count", ReplicaCounts.DEFAULT, ReplicaCounts.MAX);
          exchange.sendJson(
              api.submitCommand(
                  exchange, MetadataCommand.newBuilder().setSetReplicaCount(replicaCount)),
              (json, metadata) ->
                  json.writeNumberField("replica_count", ReplicaCounts.getCount(metadata)));
        });
  }

  private void setMemberState(Exchange exchange, MemberState state) {
    var command =
        SetMemberState.newBuilder().setId(exchange.getParameter("member")).setState(state);
    changeMembers(exchange, MetadataCommand.newBuilder().setSetMemberState(command));
  }

  /** A removed node exits at once, and can commit nothing more. */
  private void removeMember(Exchange exchange) {
    String id = exchange.getParameter("member");
    exchange.whenComplete(
        api.backend().status().collectStatuses(),
        statuses -> {
          if (statuses.stream()
              .anyMatch(
                  node ->
                      node.getNodeId().equals(id)
                          && node.getReachable()
                          && node.getReplicasList().stream().noneMatch(ReplicaStatus::getLeading)
                          && node.getUnfinishedCallCount() > 0)) {
            throw new ApiException(503, "Node '" + id + "' is still finishing calls to providers");
          }
          changeMembers(exchange, MetadataCommand.newBuilder().setRemoveMemberId(id));
        });
  }

  private void changeMembers(Exchange exchange, MetadataCommand.Builder command) {
    exchange.sendJson(
        api.submitCommand(exchange, command),
        (json, metadata) ->
            Json.writeObjects(
                json, "members", metadata.getMembersList(), ClusterJson::writeMember));
  }
}
