package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.metadata.RetentionRules;
import dev.surety.core.query.StorageEstimator;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.ConfigurationBarrier;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.PrefixStorage;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.RetentionStatistics;
import dev.surety.protocol.Rule;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sets and shows the retention rules, and estimates the storage of each stream prefix. */
public final class RetentionRoutes {
  private static final String PATH = "/v1/retention";
  private static final int MAX_PREFIX_COUNT = 100;

  private record Status(ClusterConfiguration configuration, ClusterStatistics statistics) {}

  private final ApiContext api;

  public RetentionRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get(PATH, Access.READ, exchange -> sendStatus(exchange, api.readCurrentMetadata())),
        Route.put(PATH, Access.ADMIN, this::setRule),
        new Route(HttpMethod.DELETE, PATH, Access.ADMIN, List.of("prefix"), this::removeRule),
        Route.get("/v1/storage", Access.READ, this::getStorage));
  }

  private void setRule(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("prefix", "retention_seconds", "deduplication_seconds"),
        fields -> {
          RetentionRule.Builder rule =
              RetentionRule.newBuilder()
                  .setPrefix(parsePrefix(fields))
                  .setRetentionMs(parsePeriodMs(fields, "retention_seconds"))
                  .setDeduplicationMs(parsePeriodMs(fields, "deduplication_seconds"));
          changeRules(exchange, MetadataCommand.newBuilder().setSetRetentionRule(rule));
        });
  }

  /** An exception such as "audit-*" would match no stream, and so keep nothing. */
  private static String parsePrefix(RequestFields fields) {
    String prefix = fields.getText("prefix");
    if (!prefix.isEmpty()) {
      InputValidator.validateName("prefix", prefix);
    }
    if (prefix.endsWith("*")) {
      throw new ApiException(
          400,
          "prefix: expected the start of a stream name, not a pattern. Remove the final \"*\"");
    }
    return prefix;
  }

  private void removeRule(Exchange exchange) {
    changeRules(
        exchange,
        MetadataCommand.newBuilder().setRemoveRetentionPrefix(exchange.getParameter("prefix")));
  }

  /** Once it has answered, no partition deletes by the earlier rules. */
  private void changeRules(Exchange exchange, MetadataCommand.Builder command) {
    // A metadata leader of release 0.3.0 must not get the command.
    if (!Rule.RETENTION.holdsAt(api.getMetadata().getConfiguration().getFeatureVersion())) {
      throw new ApiException(409, RetentionRules.UPGRADE_MESSAGE);
    }
    sendStatus(
        exchange,
        api.submitCommand(exchange, command)
            .thenCompose(metadata -> ConfigurationBarrier.awaitPartitions(api, metadata)));
  }

  private void sendStatus(Exchange exchange, CompletableFuture<ClusterMetadata> metadata) {
    exchange.sendJson(
        metadata.thenCompose(
            current ->
                ClusterStatistics.collectStatistics(api)
                    .thenApply(statistics -> new Status(current.getConfiguration(), statistics))),
        RetentionRoutes::writeStatus);
  }

  private static void writeStatus(JsonGenerator json, Status status) throws IOException {
    ClusterStatistics statistics = status.statistics();
    Json.writeObjects(
        json,
        "rules",
        status.configuration().getRetentionRulesList(),
        (item, rule) -> {
          item.writeStringField("prefix", rule.getPrefix());
          writePeriods(item, rule);
        });
    int pendingCount = statistics.listMissingPartitions().size();
    long backlogMs = 0;
    for (PartitionStatistics partition : statistics.partitions().values()) {
      boolean isPending =
          partition.getConfigurationVersion() < status.configuration().getVersion()
              || (partition.hasRetention() && !partition.getRetention().getRulesApplied());
      pendingCount += isPending ? 1 : 0;
      backlogMs = Math.max(backlogMs, partition.getRetention().getBacklogMs());
    }
    json.writeNumberField("pending_partition_count", pendingCount);
    json.writeNumberField("backlog_ms", backlogMs);
    writeSum(json, "scheduled_stream_count", status, RetentionStatistics::getScheduledStreamCount);
    writeSum(json, "trimmed_record_count", status, RetentionStatistics::getTrimmedRecordCount);
    writeSum(json, "blocked_stream_count", status, RetentionStatistics::getBlockedStreamCount);
    json.writeBooleanField("complete", statistics.listMissingPartitions().isEmpty());
  }

  private void getStorage(Exchange exchange) {
    ClusterConfiguration configuration = api.getMetadata().getConfiguration();
    exchange.sendJson(
        ClusterStatistics.collectStatistics(
            api, GetStatisticsRequest.newBuilder().setIncludesStorage(true)),
        (json, statistics) -> {
          Json.writeObjects(
              json,
              "prefixes",
              sumPrefixes(statistics),
              (item, storage) -> {
                item.writeStringField("prefix", storage.getPrefix());
                item.writeNumberField("stream_count", storage.getStreamCount());
                item.writeNumberField("record_count", storage.getRecordCount());
                item.writeNumberField("estimated_bytes", storage.getEstimatedBytes());
                writePeriods(item, RetentionPolicy.selectRule(configuration, storage.getPrefix()));
              });
          json.writeBooleanField(
              "complete",
              statistics.listMissingPartitions().isEmpty()
                  && statistics.partitions().values().stream()
                      .allMatch(partition -> partition.getStorage().getComplete()));
        });
  }

  /** Returns the largest first. The empty prefix includes those that are too many. */
  private static List<PrefixStorage> sumPrefixes(ClusterStatistics statistics) {
    List<PrefixStorage> sums =
        mergePrefixes(
            statistics.partitions().values().stream()
                .flatMap(partition -> partition.getStorage().getPrefixesList().stream())
                .toList());
    return mergePrefixes(
        IntStream.range(0, sums.size())
            .mapToObj(
                index ->
                    index < MAX_PREFIX_COUNT
                        ? sums.get(index)
                        : sums.get(index).toBuilder().clearPrefix().build())
            .toList());
  }

  private static List<PrefixStorage> mergePrefixes(List<PrefixStorage> items) {
    Map<String, PrefixStorage> sums =
        items.stream()
            .collect(
                Collectors.toMap(
                    PrefixStorage::getPrefix, item -> item, StorageEstimator::addStorage));
    return sums.values().stream()
        .sorted(Comparator.comparingLong(PrefixStorage::getEstimatedBytes).reversed())
        .toList();
  }

  private static long parsePeriodMs(RequestFields fields, String name) {
    return fields.hasField(name)
        ? 1000 * fields.getLong(name, 1, RetentionRules.MAX_PERIOD_SECONDS)
        : 0;
  }

  private static void writePeriods(JsonGenerator json, RetentionRule rule) throws IOException {
    writePeriod(json, "retention_seconds", rule.getRetentionMs());
    writePeriod(json, "deduplication_seconds", rule.getDeduplicationMs());
  }

  private static void writePeriod(JsonGenerator json, String name, long periodMs)
      throws IOException {
    if (periodMs == 0) {
      json.writeNullField(name);
    } else {
      json.writeNumberField(name, periodMs / 1000);
    }
  }

  private static void writeSum(
      JsonGenerator json, String name, Status status, ToLongFunction<RetentionStatistics> figure)
      throws IOException {
    json.writeNumberField(
        name, status.statistics().sumPartitions(each -> figure.applyAsLong(each.getRetention())));
  }
}
