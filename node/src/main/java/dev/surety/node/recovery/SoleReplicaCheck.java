package dev.surety.node.recovery;

import dev.surety.core.control.ControlAction;
import dev.surety.core.metadata.Groups;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.MetadataClient;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.raft.node.RaftNode;
import dev.surety.raft.wal.DiskIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node may open a group's only replica, which no other replica can check. The
 * metadata that makes it the only one may be an old copy, from before the group grew.
 */
public record SoleReplicaCheck(
    ClusterOptions options,
    long bootId,
    RaftNode raft,
    ClusterView view,
    MetadataClient metadata,
    ReplicaSet replicas) {
  /** A running member dials a restarted node and sends its status within this time. */
  private static final Duration DIAL_IN_TIMEOUT = Duration.ofSeconds(2);

  /** Takes the next step. Returns what the node waits for, or null if it may open its replicas. */
  public @Nullable String advanceCheck(ClusterMetadata current, Duration uptime)
      throws IOException {
    if (Groups.listGroups(current).stream().noneMatch(group -> isSoleReplica(current, group))) {
      return null;
    }
    if (options.peerAddresses().size() == 1 && uptime.compareTo(DIAL_IN_TIMEOUT) < 0) {
      return "To rule out that this disk is an old copy, the node waits for unlisted peers";
    }
    String step = findAwaitedPeer(current);
    if (step != null || !isSoleReplica(current, Groups.METADATA)) {
      return step;
    }
    if (mayHaveGrownSinceCopy()) {
      return "The data directory is a copy from when this node was alone, and the cluster may have"
          + " grown since; list another member in --peers, or start with --restore if there is none";
    }
    return recordSoleStart(current);
  }

  private boolean isSoleReplica(ClusterMetadata current, int group) {
    return Groups.getPlacement(current, group)
        .getReplicaIdsList()
        .equals(List.of(options.getNodeId()));
  }

  /** Every listed node and every metadata voter has to show that it has no newer metadata. */
  private @Nullable String findAwaitedPeer(ClusterMetadata current) {
    Set<String> ids = new TreeSet<>(options.listInitialIds());
    List<String> voterIds = current.getMetadataGroup().getReplicaIdsList();
    ids.addAll(voterIds);
    for (String id : ids) {
      if (view.getStatus(id) == null && !current.getRemovedMemberIdsList().contains(id)) {
        return ("To rule out that this disk is an old copy, the node waits for node '%s'; if that"
                + " node is lost for good, %s")
            .formatted(id, voterIds.contains(id) ? "force a recovery" : "remove it from --peers");
      }
    }
    return view.listReachable().stream()
        .filter(node -> node.getClusterId().equals(current.getConfiguration().getClusterId()))
        .filter(node -> node.getMetadataVersion() > current.getVersion())
        .map(node -> ControlAction.DelayJoin.forFetch(node.getNodeId()).reason())
        .findAny()
        .orElse(null);
  }

  /** Without a witness, only the lack of a peer port shows that the node is meant to be alone. */
  private boolean mayHaveGrownSinceCopy() {
    DiskIdentity disk = raft.getDiskIdentity();
    int listedCount = options.peerAddresses().size();
    return raft.isUncheckedCopy(Groups.getName(Groups.METADATA))
        && !disk.isDeclaredRestored()
        && listedCount <= 1
        && (disk.getVoterCount() == 0 ? listedCount == 1 : disk.getVoterCount() > 1);
  }

  /** Lets both sides recognize it later, if this run does continue an old copy. */
  private @Nullable String recordSoleStart(ClusterMetadata current) throws IOException {
    if (current.getSoleStartIdsList().contains(bootId)) {
      raft.getDiskIdentity().recordVoterCount(1);
      return null;
    }
    replicas.reconcileReplicas(current, List.of(Groups.METADATA), view);
    if (metadata.getLeaderTerm() > 0) {
      metadata
          .submitCommand(MetadataCommand.newBuilder().setRecordSoleStartId(bootId).build())
          .join();
    }
    return "Committing this node's start";
  }
}
