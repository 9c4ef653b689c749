package dev.surety.node.http;

import dev.surety.connectors.FairExecutor;
import dev.surety.node.auth.Authenticator;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the routes of one server share. Its futures fail with an ApiException on an error. */
public record ApiContext(
    ApiBackend backend,
    ApiOptions.Capacity capacity,
    Authenticator authenticator,
    ClientBudget requestBudget,
    TenantShares requestShares,
    ClientBudget responseBudget,
    ClientBudget unsentBudget,
    TenantShares unsentShares,
    ClientBudget tailBudget,
    FairExecutor largeBodies,
    PageReader pages) {
  private static final Logger AUDIT = LoggerFactory.getLogger("dev.surety.audit");

  public ApiContext(ApiBackend backend, ApiOptions.Capacity capacity) {
    this(
        backend,
        capacity,
        new Authenticator(() -> backend.clock().getNarrowedTimeRange()),
        new ClientBudget("request", capacity.requests()),
        new TenantShares("request bytes in flight", capacity.requests().getMaxLimit()),
        new ClientBudget("response", capacity.pages()),
        new ClientBudget("response", capacity.unsentOutput()),
        new TenantShares("unsent response bytes", capacity.pages().getMaxLimit()),
        new ClientBudget("tail", new ResourceBudget(capacity.tailCount())),
        new FairExecutor("large-body", /* coresPerThread= */ 3),
        new PageReader(backend.router()));
  }

  public CompletableFuture<PartitionResponse> runRequest(PartitionRequest request) {
    return backend.router().routeRequest(request).thenApply(ApiContext::checkResponse);
  }

  public CompletableFuture<ClusterMetadata> submitCommand(
      Exchange exchange, MetadataCommand.Builder command) {
    return auditChange(
        exchange,
        backend.metadata().submitCommand(command.setDeadlineMs(exchange.getDeadlineMs()).build()));
  }

  /** Logs who made {@code change}, because it belongs to no stream that could record it. */
  public CompletableFuture<ClusterMetadata> auditChange(
      Exchange exchange, CompletableFuture<MetadataResponse> change) {
    return auditCompletion(exchange, change.thenApply(ApiContext::requireMetadata))
        .thenCompose(new ArchivedChanges(backend.metadata(), backend.status())::awaitArchived);
  }

  /** Completes once every partition has answered without an error. */
  public CompletableFuture<List<PartitionResponse>> requestAllPartitions(
      ClusterMetadata metadata, PartitionRequest request) {
    List<CompletableFuture<PartitionResponse>> responses =
        IntStream.range(0, metadata.getPartitionsCount())
            .mapToObj(partition -> backend.router().routeRequest(partition, request))
            .map(response -> response.thenApply(ApiContext::checkResponse))
            .toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> responses.stream().map(CompletableFuture::join).toList());
  }

  public <T> CompletableFuture<T> auditCompletion(Exchange exchange, CompletableFuture<T> change) {
    HttpRequest request = exchange.getRequest();
    String operator = exchange.getPrincipal().name();
    return change.thenApply(
        result -> {
          AUDIT.info(
              "Operator {}: {} {}", operator, request.method(), Router.getPath(request.uri()));
          return result;
        });
  }

  public CompletableFuture<ClusterMetadata> readCurrentMetadata() {
    return backend.metadata().readCurrentMetadata().thenApply(ApiContext::requireMetadata);
  }

  public static ClusterMetadata requireMetadata(MetadataResponse response) {
    if (response.hasError()) {
      throw new ApiException(response.getError());
    }
    return response.getMetadata();
  }

  /** Throws an ApiException until this node has the cluster's metadata. */
  public ClusterMetadata getMetadata() {
    ClusterMetadata metadata = backend.metadata().getMetadata();
    if (metadata.getVersion() == 0) {
      throw new ApiException(503, "This node does not have the cluster's metadata yet");
    }
    return metadata;
  }

  /** Throws an ApiException while a node of release 0.3.0 may lead. */
  public void requireThirdVersion(String field) {
    if (FeatureVersions.getCommitted(getMetadata().getConfiguration()) < FeatureVersions.THIRD) {
      throw new ApiException(409, field + ": needs feature version 3. Finish upgrading the nodes");
    }
  }

  static PartitionResponse checkResponse(PartitionResponse response) {
    if (response.hasError()) {
      throw new ApiException(response.getError());
    }
    return response;
  }
}
