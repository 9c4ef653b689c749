package dev.surety.node.http.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.connectors.ProviderEntries;
import dev.surety.core.metadata.OriginRules;
import dev.surety.node.ProcessLimits;
import dev.surety.node.cluster.ProviderUpdater;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ConfigurationBarrier;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Limits;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ResourceBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Exports and applies the configuration of all providers. */
public final class ConfigurationRoutes {
  /** A null value is absent. The empty key stands for the whole provider. */
  private record Change(String provider, String key, @Nullable Object from, @Nullable Object to) {}

  private static final int MIN_BUDGETED_BYTES = 256 << 10;

  /** Admits one large body at a time. */
  private final ResourceBudget bodyBudget = new ResourceBudget(MIN_BUDGETED_BYTES);

  private final ApiContext api;
  private final ConnectorRegistry registry;
  private final ProviderUpdater updater;

  public ConfigurationRoutes(ApiContext api) {
    this.api = api;
    registry = api.backend().connectors();
    updater = new ProviderUpdater(api.backend().metadata(), api.backend().router());
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/v1/providers/export", Access.ADMIN, this::exportConfiguration),
        Route.put("/v1/providers", Access.ADMIN, this::handleConfiguration, "dry_run"));
  }

  private void exportConfiguration(Exchange exchange) {
    exchange.whenComplete(
        api.readCurrentMetadata()
            .thenApplyAsync(
                metadata ->
                    ProviderEntries.exportProviders(
                            metadata.getConfiguration().getProvidersList(), registry)
                        .getBytes(UTF_8),
                Exchange.BACKGROUND),
        yaml -> exchange.sendBody("application/yaml", yaml));
  }

  private void handleConfiguration(Exchange exchange) {
    boolean isDryRun = QueryParameters.parseFlag(exchange, "dry_run");
    exchange.readBody(
        Limits.MAX_CONFIGURATION_BYTES,
        body -> {
          MetadataCommand template =
              ProviderRoutes.createCommand(exchange)
                  .setDeadlineMs(exchange.getDeadlineMs())
                  .build();
          BudgetReservation reservation = reserveMemory(body.length);
          CompletableFuture<List<ProviderDefinition>> providers = parseProviders(body);
          if (isDryRun) {
            exchange.sendJson(
                providers
                    .thenCompose(parsed -> previewChanges(parsed, template))
                    .whenComplete((_, _) -> reservation.close()),
                (json, changes) ->
                    Json.writeObjects(json, "changes", changes, ConfigurationRoutes::writeChange));
            return;
          }
          exchange.sendJson(
              api.auditChange(
                      exchange,
                      providers
                          .thenCompose(
                              parsed -> updater.replaceProviders(parsed, registry, template))
                          .whenComplete((_, _) -> reservation.close()))
                  .thenCompose(metadata -> ConfigurationBarrier.awaitPartitions(api, metadata)),
              (json, metadata) ->
                  Json.writeObjects(
                      json,
                      "providers",
                      metadata.getConfiguration().getProvidersList(),
                      ProviderJson::writeDefinition));
        });
  }

  /** A client repeats a request that times out, and the first one may still be running. */
  private BudgetReservation reserveMemory(int bodyBytes) {
    var reservation = new BudgetReservation("configuration");
    if (bodyBytes >= MIN_BUDGETED_BYTES && !reservation.tryReserve(bodyBudget, bodyBytes)) {
      throw new ApiException(429, "body: this node is still applying another large configuration");
    }
    return reservation;
  }

  /** Every node has to hold the result, so the smallest heap counts. */
  private CompletableFuture<List<ProviderDefinition>> parseProviders(byte[] body) {
    return api.backend()
        .status()
        .collectStatuses()
        .thenApplyAsync(
            statuses -> {
              long maxHeapBytes =
                  statuses.stream()
                      .mapToLong(NodeStatus::getMaxHeapBytes)
                      .filter(byteCount -> byteCount > 0)
                      .reduce(ProcessLimits.HEAP_BYTES, Math::min);
              return ProviderRoutes.parseYaml(
                  body, yaml -> ProviderConfiguration.parse(yaml, registry, maxHeapBytes));
            },
            Exchange.BACKGROUND);
  }

  private CompletableFuture<List<Change>> previewChanges(
      List<ProviderDefinition> providers, MetadataCommand template) {
    return api.readCurrentMetadata()
        .thenComposeAsync(
            current ->
                updater
                    .previewProviders(current, providers, registry, template)
                    .thenApplyAsync(
                        response -> listChanges(current, ApiContext.requireMetadata(response)),
                        Exchange.BACKGROUND),
            Exchange.BACKGROUND);
  }

  private List<Change> listChanges(ClusterMetadata before, ClusterMetadata after) {
    List<Change> changes = new ArrayList<>();
    for (ProviderDefinition provider : after.getConfiguration().getProvidersList()) {
      String name = provider.getName();
      Map<String, Object> from = listEntries(before, name);
      Map<String, Object> to = listEntries(after, name);
      if (from.isEmpty() != to.isEmpty()) {
        changes.add(
            new Change(name, OriginRules.PROVIDER_KEY, from.get("connector"), to.get("connector")));
        continue;
      }
      var keys = new TreeSet<>(from.keySet());
      keys.addAll(to.keySet());
      keys.stream()
          .filter(key -> !Objects.equals(from.get(key), to.get(key)))
          .forEach(key -> changes.add(new Change(name, key, from.get(key), to.get(key))));
    }
    return changes;
  }

  /** Returns no entry for a provider that is missing or removed. */
  private Map<String, Object> listEntries(ClusterMetadata metadata, String name) {
    return metadata.getConfiguration().getProvidersList().stream()
        .filter(provider -> provider.getName().equals(name) && !provider.getRemoved())
        .findAny()
        .map(provider -> ProviderEntries.listEntries(provider, registry))
        .orElse(Map.of());
  }

  private static void writeChange(JsonGenerator json, Change change) throws IOException {
    json.writeStringField("provider", change.provider());
    Json.writeText(json, "key", change.key());
    json.writeStringField(
        "change", change.from() == null ? "add" : change.to() == null ? "remove" : "replace");
    writeValue(json, "from", change.from());
    writeValue(json, "to", change.to());
  }

  private static void writeValue(JsonGenerator json, String field, @Nullable Object value)
      throws IOException {
    json.writeFieldName(field);
    json.writeRawValue(
        value == null ? "null" : new String(dev.surety.sdk.Json.encode(field, value), UTF_8));
  }
}
