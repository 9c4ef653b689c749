package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.core.metadata.RestoreRules;
import dev.surety.core.time.ClusterClock;
import dev.surety.node.ProcessLimits;
import dev.surety.node.StatusService;
import dev.surety.node.storage.DiskMonitor;
import dev.surety.protocol.ArchiveProgress;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ControlStatus;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.PurgedGenerations;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SurvivorDisk;
import dev.surety.protocol.WorkerStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds this node's status and decides whether it is ready. */
public final class NodeHealth implements StatusService {
  private final NodeStatus constantFields;
  private final ClusterView view;
  private final MetadataCopy copy;
  private final ReplicaSet replicas;
  private final DiskMonitor disk;
  private final Scrubber scrubber;
  private final HealthProbes probes;
  private final LongSupplier countUnfinishedCalls;
  private final ClusterClock clock;
  private volatile Supplier<List<WorkerStatus>> workers = List::of;
  private volatile Supplier<List<ProcessorDefinition>> registeringProcessors = List::of;
  private volatile @Nullable String startupStep = "The node is starting";
  private volatile ControlStatus control = ControlStatus.getDefaultInstance();
  private volatile Map<String, String> unhealthyReasons = Map.of();
  private volatile @Nullable SurvivorDisk survivorDisk;
  private volatile @Nullable ArchiveProgress archiveProgress;
  private volatile PurgedGenerations purged = PurgedGenerations.getDefaultInstance();
  private volatile boolean isRecoveryUnfinished;
  private volatile Set<Integer> partitionsWithoutQuorum = Set.of();
  private volatile boolean hasServed;
  private volatile boolean hasBeenReady;
  private volatile boolean joined;
  private volatile boolean stopping;
  private long sequenceNumber;

  public NodeHealth(
      ClusterOptions options,
      long bootId,
      NodeStatus recoveryFields,
      ClusterView view,
      MetadataCopy copy,
      ReplicaSet replicas,
      DiskMonitor disk,
      Scrubber scrubber,
      HealthProbes probes,
      LongSupplier countUnfinishedCalls,
      ClusterClock clock) {
    this.view = view;
    this.copy = copy;
    this.replicas = replicas;
    this.disk = disk;
    this.scrubber = scrubber;
    this.probes = probes;
    this.countUnfinishedCalls = countUnfinishedCalls;
    this.clock = clock;
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setNodeId(options.getNodeId())
            .setMember(options.member())
            .setInitialReplicaCount(options.replicaCount())
            .addAllUnlistedMemberIds(new MemberFile(options).readIds())
            .setMaxHeapBytes(ProcessLimits.HEAP_BYTES)
            .setReachable(true)
            .setBootId(bootId)
            .setStartedAtMs(System.currentTimeMillis());
    Optional.ofNullable(options.restoreSource())
        .ifPresent(
            source ->
                status
                    .setRestoreSource(source)
                    .addAllRestorePeerIds(options.peerAddresses().keySet()));
    constantFields = status.mergeFrom(recoveryFields).build();
  }

  public void setWorkers(
      Supplier<List<WorkerStatus>> supplier, Supplier<List<ProcessorDefinition>> registering) {
    workers = supplier;
    registeringProcessors = registering;
  }

  /** Sets what the start is waiting for, or null once it is complete. */
  public void setStartupStep(@Nullable String step) {
    startupStep = step;
  }

  void setControlStatus(ControlStatus nextControl, Map<String, String> nextUnhealthyReasons) {
    control = nextControl;
    unhealthyReasons = nextUnhealthyReasons;
  }

  public boolean hasSurvivorDisk() {
    return survivorDisk != null;
  }

  public void setSurvivorDisk(SurvivorDisk description) {
    survivorDisk = description;
  }

  public void setArchiveProgress(@Nullable ArchiveProgress progress) {
    archiveProgress = progress;
  }

  public void setPurged(PurgedGenerations generations) {
    purged = generations;
  }

  public void setRecoveryUnfinished(boolean isUnfinished) {
    isRecoveryUnfinished = isUnfinished;
  }

  public void setPartitionsWithoutQuorum(Set<Integer> partitions) {
    partitionsWithoutQuorum = partitions;
  }

  public void markJoined() {
    joined = true;
  }

  public boolean hasJoined() {
    return joined;
  }

  public void markStopping() {
    stopping = true;
  }

  @Override
  public @Nullable String getNotReadyReason() {
    return findNotReadyReason(replicas.listStatuses());
  }

  @Override
  public @Nullable String getNotServingReason() {
    ClusterMetadata metadata = copy.get();
    if (stopping
        || !joined
        || UpgradeStatus.isBelowServedVersion(metadata)
        || !clock.isConfirmed()) {
      return Objects.requireNonNullElse(getNotReadyReason(), "The node is starting");
    }
    String reason = hasServed ? null : findStartingReplica(metadata);
    if (reason != null) {
      return reason;
    }
    if (IntStream.range(0, metadata.getPartitionsCount()).noneMatch(this::hasServingLeader)) {
      return "No partition has a leader that this node can reach";
    }
    hasServed = true;
    return null;
  }

  /**
   * A rolling update waits for this, so that it stops no node while this one's replicas may not
   * vote. A replica whose partition has no quorum may wait for as long as that outage lasts.
   */
  private @Nullable String findStartingReplica(ClusterMetadata metadata) {
    Set<Integer> votingGroups =
        replicas.listStatuses().stream()
            .filter(replica -> replica.getQuarantineReason().isEmpty())
            .map(ReplicaStatus::getPartition)
            .collect(Collectors.toSet());
    for (int group : Groups.listGroups(metadata)) {
      if (Groups.getPlacement(metadata, group)
              .getReplicaIdsList()
              .contains(constantFields.getNodeId())
          && !votingGroups.contains(group)
          && (group == Groups.METADATA
              ? view.getLeader(group) != null
              : !partitionsWithoutQuorum.contains(group))) {
        return "The replica of " + Groups.getName(group) + " may not vote yet";
      }
    }
    return null;
  }

  private boolean hasServingLeader(int partition) {
    return view.getLeader(partition) != null && view.getConfigurationVersion(partition) > 0;
  }

  @Override
  public synchronized NodeStatus getLocalStatus() {
    ClusterMetadata metadata = copy.get();
    List<ReplicaStatus> statuses = replicas.listStatuses();
    NodeStatus.Builder status =
        constantFields.toBuilder()
            .setSequenceNumber(++sequenceNumber)
            .setJoined(joined)
            .setRecoveryUnfinished(isRecoveryUnfinished)
            .setStopping(stopping)
            .setUnfinishedCallCount(countUnfinishedCalls.getAsLong())
            .setDiskFreeBytes(disk.getFreeBytes())
            .setDiskSpareBytes(disk.getSpareBytes())
            .setDiskFull(disk.isFull())
            .setScrubbedAtMs(scrubber.getFinishedAtMs())
            .setPurged(purged)
            .setRebuildCount(replicas.getRebuildCount())
            .setClockOffsetMs(clock.getLocalOffsetMs())
            .setClockOutlier(clock.isOutlier())
            .setClockUncertaintyMs(clock.getTimeRange().getUncertaintyMs())
            .setSignals(probes.getSignals())
            .setControl(control)
            .setSickReason(unhealthyReasons.getOrDefault(constantFields.getNodeId(), ""))
            .setNotReadyReason(Objects.requireNonNullElse(findNotReadyReason(statuses), ""))
            .setClusterId(metadata.getConfiguration().getClusterId())
            .setMetadataVersion(metadata.getVersion())
            .setRecoveryId(RecoveryHistory.computeHistoryId(metadata))
            .setLastSoleStartId(RestoreRules.getLastSoleStartId(metadata))
            .setMetadataLeaderId(Objects.requireNonNullElse(view.getLeaderId(Groups.METADATA), ""))
            .addAllRegisteringProcessors(registeringProcessors.get())
            .addAllWorkers(workers.get());
    Optional.ofNullable(survivorDisk).ifPresent(status::setSurvivorDisk);
    Optional.ofNullable(archiveProgress).ifPresent(status::setArchive);
    for (ReplicaStatus replica : statuses) {
      if (replica.getPartition() == Groups.METADATA) {
        status.setMetadataReplica(replica);
      } else {
        status.addReplicas(replica);
      }
    }
    return status.build();
  }

  @Override
  public CompletableFuture<List<NodeStatus>> collectStatuses() {
    return CompletableFuture.completedFuture(
        copy.get().getMembersList().stream().map(this::getStatus).toList());
  }

  private NodeStatus getStatus(Member member) {
    NodeStatus status = view.getStatus(member.getId());
    return status != null
        ? status.toBuilder()
            .setSickReason(unhealthyReasons.getOrDefault(member.getId(), ""))
            .build()
        : NodeStatus.newBuilder().setNodeId(member.getId()).build();
  }

  /** A replica that may not vote counts, so that a rolling restart waits for it. */
  private @Nullable String findNotReadyReason(List<ReplicaStatus> statuses) {
    if (stopping) {
      return "The node is shutting down";
    }
    ClusterMetadata metadata = copy.get();
    String upgradeReason = UpgradeStatus.findOutageReason(metadata, view);
    if (upgradeReason != null) {
      return upgradeReason;
    }
    for (ReplicaStatus replica : statuses) {
      int group = replica.getPartition();
      boolean voter =
          metadata.getVersion() == 0
              || Groups.getPlacement(metadata, group)
                  .getReplicaIdsList()
                  .contains(constantFields.getNodeId());
      if (voter && !replica.getQuarantineReason().isEmpty()) {
        return "The replica of %s may not vote yet: %s"
            .formatted(Groups.getName(group), replica.getQuarantineReason());
      }
    }
    String step = startupStep;
    if (step == null) {
      step = replicas.findNotReadyReason(metadata);
    }
    if (step != null) {
      return step;
    }
    if (UpgradeStatus.isBelowServedVersion(metadata)) {
      return "The cluster has not raised its feature version yet";
    }
    if (!clock.isConfirmed()) {
      return "No other node has confirmed the time yet. After a reboot, that can take a majority of the members: start them, or remove those that are gone";
    }
    for (int partition = 0; partition < metadata.getPartitionsCount(); partition++) {
      if (!hasServingLeader(partition)) {
        return "Partition " + partition + " has no leader that this node can reach";
      }
    }
    String missingReplica = hasBeenReady ? null : findMissingReplica(metadata);
    hasBeenReady = missingReplica == null;
    return missingReplica;
  }

  /**
   * A node that joins a cluster without its full redundancy, as after a forced recovery, waits for
   * its replicas. Only a start waits, so that a later repair makes no running node unready.
   */
  private @Nullable String findMissingReplica(ClusterMetadata metadata) {
    String nodeId = constantFields.getNodeId();
    if (metadata.getMembersList().stream()
        .anyMatch(
            member ->
                member.getId().equals(nodeId)
                    && member.getState() == MemberState.MEMBER_STATE_DRAINING)) {
      return null;
    }
    for (int group : Groups.listGroups(metadata)) {
      List<String> replicaIds = Groups.getPlacement(metadata, group).getReplicaIdsList();
      if (replicaIds.size() < ReplicaCounts.getCount(metadata) && !replicaIds.contains(nodeId)) {
        return "%s has only %d of %d replicas, and none on this node yet"
            .formatted(Groups.getName(group), replicaIds.size(), ReplicaCounts.getCount(metadata));
      }
    }
    return null;
  }
}
