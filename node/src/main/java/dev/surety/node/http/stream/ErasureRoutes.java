package dev.surety.node.http.stream;

import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ListErasuresRequest;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Erases a stream, and reports whether its bytes have left the nodes and the archive. */
public final class ErasureRoutes {
  private static final Logger AUDIT = LoggerFactory.getLogger("dev.surety.audit");
  private static final String STREAM_PATH = "/v1/streams/{stream}";
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 1000;
  private static final long ARCHIVE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final Executor AFTER_POLL_INTERVAL =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private final ApiContext api;

  public ErasureRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.delete(STREAM_PATH, Access.ADMIN, this::eraseStream, "force"),
        Route.get(STREAM_PATH + "/erasure", Access.READ, this::getErasure),
        Route.get("/v1/erasures", Access.READ, this::listErasures, "limit"));
  }

  private void eraseStream(Exchange exchange) {
    String operator = exchange.getPrincipal().name();
    EraseRequest.Builder request =
        EraseRequest.newBuilder()
            .setOperator(operator)
            .setForce(QueryParameters.parseFlag(exchange, "force"));
    exchange.sendJson(
        runRequest(exchange, PartitionRequest.newBuilder().setErase(request))
            .thenCompose(
                erasure -> {
                  // The path has the name, which must not reach the process's log.
                  AUDIT.info(
                      "Operator {}: erasure {}", operator, ErasureIds.formatId(erasure.getId()));
                  return awaitListed(erasure, System.nanoTime() + ARCHIVE_TIMEOUT_NS);
                }),
        (json, status) -> status.writeFields(json));
  }

  private void getErasure(Exchange exchange) {
    exchange.sendJson(
        runRequest(exchange, PartitionRequest.newBuilder().setGetErasure(true))
            .thenCombine(api.backend().status().collectStatuses(), this::describeErasure),
        (json, status) -> status.writeFields(json));
  }

  private void listErasures(Exchange exchange) {
    int limit = (int) exchange.getLong("limit", DEFAULT_LIMIT, 1, MAX_LIMIT);
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setListErasures(ListErasuresRequest.newBuilder().setLimit(limit))
            .build();
    exchange.sendJson(
        api.requestAllPartitions(api.getMetadata(), request)
            .thenCombine(
                api.backend().status().collectStatuses(),
                (responses, nodes) ->
                    responses.stream()
                        .flatMap(response -> response.getErasures().getErasuresList().stream())
                        .sorted(Comparator.comparingLong(Erasure::getErasedAtMs).reversed())
                        .limit(limit)
                        .map(erasure -> describeErasure(erasure, nodes))
                        .toList()),
        (json, statuses) ->
            Json.writeObjects(
                json, "erasures", statuses, (item, status) -> status.writeFields(item)));
  }

  /** An erasure counts only once a restore to an earlier time would repeat it. */
  private CompletableFuture<ErasureStatus> awaitListed(Erasure erasure, long deadlineNs) {
    return api.backend()
        .status()
        .collectStatuses()
        .thenCompose(
            nodes -> {
              ErasureStatus status = describeErasure(erasure, nodes);
              if (status.archiveState() != ErasureStatus.ArchiveState.UNRECORDED) {
                return CompletableFuture.completedFuture(status);
              }
              if (System.nanoTime() - deadlineNs >= 0) {
                throw new ApiException(
                    503,
                    "The stream is erased, but the archive does not have the erasure yet, so a"
                        + " restore could lose it. Run `surety archive status`, and repeat the request");
              }
              return CompletableFuture.completedFuture(erasure)
                  .thenComposeAsync(_ -> awaitListed(erasure, deadlineNs), AFTER_POLL_INTERVAL);
            });
  }

  private CompletableFuture<Erasure> runRequest(
      Exchange exchange, PartitionRequest.Builder request) {
    return api.runRequest(
            request.setStream(exchange.getStream()).setDeadlineMs(exchange.getDeadlineMs()).build())
        .thenApply(PartitionResponse::getErasure);
  }

  private ErasureStatus describeErasure(Erasure erasure, List<NodeStatus> nodes) {
    return ErasureStatus.describeErasure(
        erasure, api.getMetadata(), nodes, api.backend().clock().getTimeRange().latestMs());
  }
}
