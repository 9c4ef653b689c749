package dev.surety.node.recovery;

import dev.surety.core.metadata.Groups;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.MetadataClient;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import dev.surety.protocol.RecordRestore;
import dev.surety.protocol.RecordUnprovedStart;
import dev.surety.protocol.Rule;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the restores that the disk checks call for, and tells them which are committed. */
public final class RestoreRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRecorder.class);

  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(10);

  private final String nodeId;
  private final RaftNode raft;
  private final MetadataClient metadata;
  private final ClusterView view;
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  public RestoreRecorder(String nodeId, RaftNode raft, MetadataClient metadata, ClusterView view) {
    this.nodeId = nodeId;
    this.view = view;
    this.raft = raft;
    this.metadata = metadata;
    applyMetadata(ClusterMetadata.getDefaultInstance());
  }

  /** Requires that {@code stored} is durable, and was offered to this node's partitions. */
  public void applyMetadata(ClusterMetadata stored) {
    raft.setRestoreRecord(
        new RestoreRecord(
            Groups.getName(Groups.METADATA),
            stored.getConfiguration().getRecoveryCount(),
            stored.getRestoredDiskIdsMap(),
            mapGroups(stored, Groups::listHolderIds),
            mapGroups(
                stored,
                placement ->
                    LogPositions.of(placement.getVotersTerm(), placement.getVotersIndex())),
            stored.getUnprovedStartIdsMap()));
    int voterCount = stored.getMetadataGroup().getReplicaIdsCount();
    if (voterCount > 1) {
      raft.getDiskIdentity().recordVoterCount(voterCount);
    }
  }

  /**
   * Returns why a copy does not open its replicas yet, or null. The copies of a backup can differ
   * in age, and a restore refuses one whose replicas its metadata does not know. So the timeout
   * ends the wait for a node with replicas only if a metadata leader shows that the cluster is
   * running.
   */
  public @Nullable String findAwaitedMember(Duration uptime) {
    boolean hasTimedOut = uptime.compareTo(MEMBER_TIMEOUT) >= 0;
    if ((hasTimedOut && view.getLeaderId(Groups.METADATA) != null)
        || raft.getStoredGroupIds().stream().noneMatch(raft::isUncheckedCopy)) {
      return null;
    }
    ClusterMetadata current = metadata.getMetadata();
    for (Member member : current.getMembersList()) {
      NodeStatus status = view.getStatus(member.getId());
      boolean hasReplica = holdsReplica(current, member.getId());
      // The release of every member with replicas decides the restore's feature version.
      boolean mayBeNewer =
          status == null
              ? hasReplica || member.getState() != MemberState.MEMBER_STATE_DEAD
              : status.getMetadataVersion() > current.getVersion();
      if (mayBeNewer && !hasTimedOut) {
        return "The data directory is a copy, and node '%s' may have newer metadata"
            .formatted(member.getId());
      }
      if (mayBeNewer && hasReplica) {
        return "The restore waits for node '%s', which has replicas; if its copy is lost, start it with an empty data directory"
            .formatted(member.getId());
      }
    }
    return null;
  }

  public static boolean hasOnlyUncheckedCopies(RaftNode raft) {
    Set<String> groupIds = raft.getStoredGroupIds();
    return !groupIds.isEmpty() && groupIds.stream().allMatch(raft::isUncheckedCopy);
  }

  /** Whether the directory is an unchecked copy, or has no replica. */
  public static boolean hasUncheckedDisk(RaftNode raft) {
    return raft.getStoredGroupIds().stream().allMatch(raft::isUncheckedCopy);
  }

  private static boolean holdsReplica(ClusterMetadata current, String nodeId) {
    return Groups.listGroups(current).stream()
        .anyMatch(group -> Groups.includes(Groups.getPlacement(current, group), nodeId));
  }

  /** Called on the supervisor thread. Does not block. */
  public void submitRestores() throws IOException {
    Map<String, Long> diskIds = raft.getUnrecordedRestores();
    if (!submission.isDone()) {
      return;
    }
    if (diskIds.isEmpty()) {
      submitUnprovedStarts();
      return;
    }
    ClusterMetadata current = metadata.getMetadata();
    if (current.getArchive().getHistoryNumber() > 0 && !raft.isDeclaredRestored()) {
      if (diskIds.containsKey(nodeId)) {
        throw new IOException(
            ("most disks of a group are copies, and a recovery from them would end the archive. For"
                    + " an exact restore, start every node on an empty data directory with"
                    + " --restore-from %s. To lose history instead, start with --restore")
                .formatted(current.getArchive().getUrl()));
      }
      return;
    }
    RecordRestore.Builder command =
        RecordRestore.newBuilder().putAllDiskIds(diskIds).setNewestMetadata(current);
    for (NodeStatus node : view.listReachable()) {
      // Otherwise each group with a further node would record the same restore again.
      if (node.getHasUncheckedDisk()
          && !diskIds.containsKey(node.getNodeId())
          && holdsReplica(command.getNewestMetadata(), node.getNodeId())) {
        command.putDiskIds(node.getNodeId(), node.getDiskId());
      }
      command
          .setUsedRecoveryCount(
              Math.max(command.getUsedRecoveryCount(), node.getUsedRecoveryCount()))
          .putFeatureVersions(node.getNodeId(), node.getMember().getFeatureVersion());
    }
    submission =
        metadata
            .submitCommand(MetadataCommand.newBuilder().setRecordRestore(command).build())
            .thenAccept(
                response -> {
                  if (response.hasMetadata()) {
                    LOG.atWarn()
                        .addKeyValue("nodes", String.join(",", command.getDiskIdsMap().keySet()))
                        .log(
                            "The cluster was restored from copies; every provider is paused until an operator resumes it");
                    if (!response.getMetadata().hasArchive()) {
                      LOG.warn(
                          "The copies have no archive enabled. If one was enabled after they were taken, enable it again before you resume a provider");
                    }
                  }
                });
  }

  private void submitUnprovedStarts() {
    Map<String, Long> startIds = raft.getUnrecordedStarts();
    ClusterMetadata current = metadata.getMetadata();
    // Before that version, the groups wait until the last node is upgraded.
    if (!Rule.UNPROVED_STARTS.holdsAt(current.getConfiguration().getFeatureVersion())
        || current.getUnprovedStartIdsMap().entrySet().containsAll(startIds.entrySet())) {
      return;
    }
    RecordUnprovedStart.Builder command = RecordUnprovedStart.newBuilder().putAllStartIds(startIds);
    submission =
        metadata
            .submitCommand(MetadataCommand.newBuilder().setRecordUnprovedStart(command).build())
            .thenAccept(
                response -> {
                  if (response.getMetadata().getConfiguration().getAwaitsDiskConfirmation()) {
                    LOG.atWarn()
                        .addKeyValue("nodes", String.join(",", startIds.keySet()))
                        .log(
                            "Every provider is paused, because these nodes cannot prove that their disks are current. If they are, run `surety providers resume NAME` for each provider. If they are images, start empty nodes with --restore-from if the cluster had an archive, and otherwise restart these with --restore");
                  }
                });
  }

  private static <T> Map<String, T> mapGroups(
      ClusterMetadata stored, Function<Placement, T> getValue) {
    return stored.getVersion() == 0
        ? Map.of()
        : Groups.listGroups(stored).stream()
            .collect(
                Collectors.toMap(
                    Groups::getName, group -> getValue.apply(Groups.getPlacement(stored, group))));
  }
}
