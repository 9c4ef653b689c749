package dev.surety.node.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.connectors.rest.RestConnector;
import dev.surety.core.control.ObservedStatus;
import dev.surety.core.metadata.DeployConfirmation;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.core.record.WireNames;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.node.RequestRouter;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Json;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.WorkerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Renders the cluster as one node sees it. */
record ClusterJson(
    ClusterMetadata metadata,
    List<NodeStatus> statuses,
    ClusterStatistics statistics,
    RequestRouter router) {
  private record ConnectedWorker(WorkerStatus status, List<String> nodeIds) {}

  void writeCluster(JsonGenerator json) throws IOException {
    json.writeStringField("cluster_id", metadata.getConfiguration().getClusterId());
    json.writeNumberField("recovery_count", metadata.getConfiguration().getRecoveryCount());
    json.writeNumberField(
        "feature_version", FeatureVersions.getCommitted(metadata.getConfiguration()));
    json.writeBooleanField(
        "awaits_disk_confirmation", metadata.getConfiguration().getAwaitsDiskConfirmation());
    json.writeBooleanField(
        "awaits_deploy_confirmation", metadata.getConfiguration().getAwaitsDeployConfirmation());
    Json.writeStrings(
        json, "awaited_processors", DeployConfirmation.listAwaitedIds(metadata.getConfiguration()));
    json.writeObjectFieldStart("archive");
    ArchiveJson.writeStatus(json, ArchiveStatus.mergeStatuses(metadata, statuses));
    json.writeEndObject();
    var redundancy = new Redundancy(metadata);
    json.writeNumberField("replica_count", ReplicaCounts.getCount(metadata));
    List<String> warnings = new ArrayList<>(redundancy.listWarnings());
    for (var provider : metadata.getConfiguration().getProvidersList()) {
      RestConnector.findLongHoldWarning(provider).ifPresent(warnings::add);
    }
    Json.writeStrings(json, "warnings", warnings);
    Json.writeObjects(
        json,
        "zones",
        redundancy.listZones(),
        (output, zone) -> redundancy.writeZone(output, zone, statuses));
    Json.writeObjects(json, "nodes", metadata.getMembersList(), this::writeNode);
    json.writeObjectFieldStart("metadata_group");
    writePlacement(json, Groups.METADATA, redundancy);
    json.writeEndObject();
    Json.writeObjects(
        json,
        "partitions",
        IntStream.range(0, metadata.getPartitionsCount()).boxed().toList(),
        (output, index) -> writePartition(output, index, redundancy));
    List<ConnectedWorker> workers = listWorkers();
    Json.writeObjects(json, "workers", workers, ClusterJson::writeWorker);
    Json.writeObjects(
        json,
        "processors",
        metadata.getConfiguration().getProcessorsList(),
        (output, processor) -> writeProcessor(output, processor, workers));
    Json.writeLowerBound(
        json,
        "behind_host_count",
        statistics.hasCompleteHostCounts(),
        statistics.sumPartitions(PartitionStatistics::getBehindHostCount));
    Json.writeLowerBound(
        json,
        "parked_host_count",
        statistics.hasCompleteHostCounts(),
        statistics.sumPartitions(PartitionStatistics::getParkedHostCount));
    writeRecovery(json);
    json.writeBooleanField("complete", statistics.hasCompleteHostCounts());
    json.writeBooleanField("workers_complete", isEveryNodeReachable());
  }

  private void writeRecovery(JsonGenerator json) throws IOException {
    boolean isComplete = statistics.isComplete();
    json.writeNumberField(
        "lossy_recovery_count", RestorePolicy.getLossyCount(metadata.getConfiguration()));
    Json.writeLowerBound(
        json, "withheld_count", isComplete, sumProviders(ProviderCounts::getWithheldCount));
    Json.writeLowerBound(
        json, "denied_count", isComplete, sumProviders(ProviderCounts::getDeniedCount));
    Json.writeLowerBound(
        json,
        "unconfirmed_timer_count",
        isComplete,
        statistics.sumPartitions(PartitionStatistics::getUnconfirmedTimerCount));
  }

  private long sumProviders(ToLongFunction<ProviderCounts> figure) {
    return statistics.sumPartitions(
        partition ->
            partition.getProvidersMap().values().stream()
                .map(ProviderStatistics::getCounts)
                .mapToLong(figure)
                .sum());
  }

  static void writeMember(JsonGenerator json, Member member) throws IOException {
    json.writeStringField("id", member.getId());
    Json.writeText(json, "url", member.getUrl());
    Json.writeText(json, "peer_address", member.getPeerAddress());
    Json.writeText(json, "zone", member.getZone());
    json.writeStringField("state", WireNames.getName(member.getState()));
  }

  private void writeNode(JsonGenerator json, Member member) throws IOException {
    NodeStatus status = getStatus(member.getId());
    List<ReplicaStatus> replicas = status.getReplicasList();
    writeMember(json, member);
    json.writeBooleanField("reachable", status.getReachable());
    json.writeBooleanField("ready", status.getReachable() && status.getNotReadyReason().isEmpty());
    Json.writeText(json, "not_ready_reason", status.getNotReadyReason());
    Json.writeText(json, "sick_reason", status.getSickReason());
    json.writeNumberField("feature_version", member.getFeatureVersion());
    Json.writeTime(json, "started_at", status.getStartedAtMs());
    Json.writeNumber(json, "clock_offset_ms", status.getReachable(), status.getClockOffsetMs());
    Json.writeNumber(
        json, "clock_uncertainty_ms", status.getReachable(), status.getClockUncertaintyMs());
    Json.writeFlag(json, "clock_outlier", status.getReachable(), status.getClockOutlier());
    json.writeNumberField(
        "replica_count", status.getReachable() ? replicas.size() : countPlacements(member.getId()));
    Json.writeNumber(
        json,
        "leader_count",
        status.getReachable(),
        replicas.stream().filter(ReplicaStatus::getLeading).count());
    Json.writeNumber(
        json,
        "stored_bytes",
        status.getReachable(),
        replicas.stream().mapToLong(ReplicaStatus::getStoredBytes).sum());
    Json.writeNumber(json, "disk_free_bytes", status.getReachable(), status.getDiskFreeBytes());
    Json.writeFlag(json, "disk_full", status.getReachable(), status.getDiskFull());
    Json.writeTime(json, "scrubbed_at", status.getScrubbedAtMs());
    Json.writeNumber(json, "rebuild_count", status.getReachable(), status.getRebuildCount());
  }

  private void writePartition(JsonGenerator json, int index, Redundancy redundancy)
      throws IOException {
    PartitionStatistics figures =
        statistics.partitions().getOrDefault(index, PartitionStatistics.getDefaultInstance());
    json.writeNumberField("index", index);
    json.writeStringField("leader", router.getLeaderId(index));
    json.writeBooleanField("available", statistics.partitions().containsKey(index));
    json.writeBooleanField("recovered", figures.getRecovered());
    Json.writeNumber(
        json,
        "recovery_read_count",
        statistics.partitions().containsKey(index),
        figures.getRecoveryReadCount());
    writePlacement(json, index, redundancy);
  }

  private void writePlacement(JsonGenerator json, int group, Redundancy redundancy)
      throws IOException {
    Placement placement = Groups.getPlacement(metadata, group);
    Json.writeText(json, "majority_zone", redundancy.getMajorityZone(group));
    Json.writeStrings(json, "moving_to", placement.getTargetIdsList());
    Json.writeObjects(
        json,
        "replicas",
        placement.getReplicaIdsList(),
        (output, nodeId) -> writeReplica(output, nodeId, group));
  }

  private void writeReplica(JsonGenerator json, String nodeId, int group) throws IOException {
    Optional<ReplicaStatus> found =
        Optional.ofNullable(ObservedStatus.findReplica(getStatus(nodeId), group));
    ReplicaStatus replica = found.orElse(ReplicaStatus.getDefaultInstance());
    json.writeStringField("node", nodeId);
    json.writeBooleanField("reachable", found.isPresent());
    Json.writeNumber(json, "applied_index", found.isPresent(), replica.getAppliedIndex());
    Json.writeText(json, "quarantine_reason", replica.getQuarantineReason());
    Json.writeText(json, "damage", replica.getDamage());
  }

  private static void writeWorker(JsonGenerator json, ConnectedWorker worker) throws IOException {
    json.writeStringField("id", worker.status().getWorkerId());
    json.writeBooleanField("draining", worker.status().getDraining());
    Json.writeStrings(json, "nodes", worker.nodeIds());
    Json.writeObjects(
        json,
        "processors",
        worker.status().getProcessorsList(),
        (output, processor) -> {
          output.writeStringField("id", processor.getId());
          output.writeNumberField("version", processor.getVersion());
        });
  }

  private void writeProcessor(
      JsonGenerator json, ProcessorDefinition processor, List<ConnectedWorker> workers)
      throws IOException {
    json.writeStringField("id", processor.getId());
    json.writeNumberField("version", processor.getVersion());
    json.writeStringField(
        "state", ProcessorRoutes.describeState(metadata.getConfiguration(), processor.getId()));
    json.writeNumberField("state_version", processor.getStateVersion());
    json.writeStringField("start_position", WireNames.getName(processor.getStartPosition()));
    Json.writeStrings(json, "event_types", processor.getEventTypesList());
    Json.writeStrings(json, "timer_names", processor.getTimerNamesList());
    json.writeStringField(
        "on_state_version_change", WireNames.getName(processor.getOnStateVersionChange()));
    List<ProcessorDefinition> connected =
        workers.stream()
            .map(ConnectedWorker::status)
            .filter(worker -> !worker.getDraining())
            .flatMap(worker -> worker.getProcessorsList().stream())
            .filter(each -> each.getId().equals(processor.getId()))
            .toList();
    new RolloutJson(metadata.getConfiguration(), statistics, processor, connected)
        .writeFields(json);
    Json.writeLowerBound(
        json, "lag_ms", statistics.isComplete(), statistics.getLagMs(processor.getId()));
    Json.writeLowerBound(
        json,
        "worker_count",
        isEveryNodeReachable(),
        workers.stream()
            .flatMap(worker -> worker.status().getProcessorsList().stream())
            .filter(hosted -> hosted.getId().equals(processor.getId()))
            .count());
  }

  private List<ConnectedWorker> listWorkers() {
    Map<String, ConnectedWorker> workers = new TreeMap<>();
    for (NodeStatus node : statuses) {
      for (WorkerStatus worker : node.getWorkersList()) {
        workers
            .computeIfAbsent(
                worker.getWorkerId(), id -> new ConnectedWorker(worker, new ArrayList<>()))
            .nodeIds()
            .add(node.getNodeId());
      }
    }
    return List.copyOf(workers.values());
  }

  private boolean isEveryNodeReachable() {
    return metadata.getMembersList().stream()
        .allMatch(member -> getStatus(member.getId()).getReachable());
  }

  private long countPlacements(String nodeId) {
    return metadata.getPartitionsList().stream()
        .filter(placement -> placement.getReplicaIdsList().contains(nodeId))
        .count();
  }

  private NodeStatus getStatus(String nodeId) {
    return statuses.stream()
        .filter(status -> status.getNodeId().equals(nodeId))
        .findAny()
        .orElse(NodeStatus.getDefaultInstance());
  }
}
