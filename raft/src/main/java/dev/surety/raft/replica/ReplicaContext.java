package dev.surety.raft.replica;

import dev.surety.raft.PeerNetwork;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.snapshot.Throttle;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * What the replicas of one node share.
 *
 * @param clusterId empty until the node knows its cluster
 * @param timer runs only tasks that never block
 */
public record ReplicaContext(
    RaftNodeOptions options,
    Supplier<String> clusterId,
    Supplier<RestoreRecord> restores,
    PeerNetwork network,
    ScheduledExecutorService timer,
    Executor blockingExecutor,
    Throttle sendThrottle,
    Throttle receiveThrottle) {
  String getNodeId() {
    return options.nodeId();
  }
}
