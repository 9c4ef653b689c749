package dev.surety.node.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Json;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorStatistics;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.RolloutCounts;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.VersionCounts;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Writes one processor's rollout, with the figures of both versions side by side.
 *
 * @param connected the processor's definition in each worker that is not draining
 */
record RolloutJson(
    ClusterConfiguration configuration,
    ClusterStatistics statistics,
    ProcessorDefinition registered,
    List<ProcessorDefinition> connected) {
  void writeFields(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("barred_versions");
    for (int version : Rollouts.listBarredVersions(configuration, registered.getId())) {
      json.writeNumber(version);
    }
    json.writeEndArray();
    Rollout rollout = Rollouts.findRollout(configuration, registered.getId());
    if (rollout == null) {
      json.writeNullField("rollout");
      return;
    }
    json.writeObjectFieldStart("rollout");
    json.writeNumberField("version", rollout.getVersion());
    json.writeNumberField("percent", rollout.getPercent());
    json.writeStringField(
        "standby_reason",
        connected.stream()
            .map(each -> Rollouts.findStandbyReason(configuration, registered, each))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
    json.writeArrayFieldStart("versions");
    writeVersion(json, rollout, registered.getVersion(), RolloutCounts::getRegistered);
    writeVersion(json, rollout, rollout.getVersion(), RolloutCounts::getCanary);
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeVersion(
      JsonGenerator json,
      Rollout rollout,
      int version,
      Function<RolloutCounts, VersionCounts> selectVersion)
      throws IOException {
    List<VersionCounts> counts =
        statistics.partitions().values().stream()
            .map(
                each ->
                    each.getProcessorsOrDefault(
                            registered.getId(), ProcessorStatistics.getDefaultInstance())
                        .getRollout())
            .filter(each -> each.getRolloutId() == rollout.getId())
            .map(selectVersion)
            .toList();
    json.writeStartObject();
    json.writeNumberField("version", version);
    json.writeNumberField(
        "worker_count", connected.stream().filter(each -> each.getVersion() == version).count());
    writeSum(json, "event_count", counts, VersionCounts::getEventCount);
    writeSum(json, "failure_count", counts, VersionCounts::getFailureCount);
    writeSum(json, "park_count", counts, VersionCounts::getParkCount);
    writeSum(json, "lost_delivery_count", counts, VersionCounts::getLostDeliveryCount);
    writeSum(json, "fulfilled_count", counts, VersionCounts::getFulfilledCount);
    writeSum(json, "expired_count", counts, VersionCounts::getExpiredCount);
    writeSum(json, "failed_count", counts, VersionCounts::getFailedCount);
    writeSum(json, "unknown_count", counts, VersionCounts::getUnknownCount);
    json.writeEndObject();
  }

  private void writeSum(
      JsonGenerator json,
      String field,
      List<VersionCounts> counts,
      ToLongFunction<VersionCounts> figure)
      throws IOException {
    Json.writeLowerBound(
        json, field, statistics.isComplete(), counts.stream().mapToLong(figure).sum());
  }
}
