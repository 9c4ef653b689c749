package dev.surety.core.control;

import dev.surety.protocol.MetadataCommand;
import java.util.List;
import java.util.Set;

/** What a {@link ClusterController} asks of its own node. Any action may fail, and is repeated. */
public sealed interface ControlAction {
  /** Asks {@code nodeId} to take over a group that this node leads. */
  record TransferLeadership(int group, String nodeId) implements ControlAction {}

  /** Starts an election, although the group has a leader. */
  record TakeLeadership(int group) implements ControlAction {}

  /** Commits {@code voterIds} in a group that this node leads. */
  record ChangeVoters(int group, Set<String> voterIds) implements ControlAction {}

  /** Confirms that {@code voterIds} are committed, and then ends the move in the metadata. */
  record ConfirmMove(int group, Set<String> voterIds, long moveCount) implements ControlAction {}

  /** Proposes {@code command} only if this node still leads the metadata group. */
  record ProposeCommand(MetadataCommand command) implements ControlAction {}

  /** Opens this node's replica of the metadata group of a new cluster. */
  record OpenMetadataReplica(List<String> voterIds) implements ControlAction {}

  /** A starting node may not open its replicas yet. */
  record DelayJoin(String reason) implements ControlAction {
    public static DelayJoin forFetch(String nodeId) {
      return new DelayJoin("Fetching the cluster's metadata from node '" + nodeId + "'");
    }
  }

  /** The node does not belong to the cluster. */
  record StopNode(String reason) implements ControlAction {}
}
