package dev.surety.node.partition;

import dev.surety.node.PeerServices;
import dev.surety.protocol.FlushedChanges;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Sends one partition's flushed changes to its followers, without retries. */
final class ChangeSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final int partitionIndex;
  private final String nodeId;
  private final PeerNetwork network;

  /** These have not acknowledged the previous changes, so they are told to apply the entries. */
  private final Set<String> busyFollowerIds = ConcurrentHashMap.newKeySet();

  ChangeSender(int partitionIndex, String nodeId, PeerNetwork network) {
    this.partitionIndex = partitionIndex;
    this.nodeId = nodeId;
    this.network = network;
  }

  void sendChanges(FlushedChanges changes, Set<String> voterIds) {
    FlushedChanges.Builder message = changes.toBuilder().setPartition(partitionIndex);
    byte[] withChanges = message.build().toByteArray();
    byte[] withoutChanges = message.clearChanges().build().toByteArray();
    for (String voterId : voterIds) {
      if (voterId.equals(nodeId)) {
        continue;
      }
      if (busyFollowerIds.add(voterId)) {
        network
            .sendRequest(voterId, PeerServices.INSTALL_CHANGES, withChanges, TIMEOUT)
            .whenComplete((_, _) -> busyFollowerIds.remove(voterId));
      } else {
        network.sendRequest(voterId, PeerServices.INSTALL_CHANGES, withoutChanges, TIMEOUT);
      }
    }
  }
}
