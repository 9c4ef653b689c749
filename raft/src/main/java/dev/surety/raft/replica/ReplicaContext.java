package dev.surety.raft.replica;

import dev.surety.raft.PeerNetwork;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.snapshot.Throttle;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;

/**
 * What the replicas of one node share.
 *
 * @param timer runs only tasks that never block
 */
public record ReplicaContext(
    RaftNodeOptions options,
    PeerNetwork network,
    ScheduledExecutorService timer,
    Executor blockingExecutor,
    Throttle sendThrottle,
    Throttle receiveThrottle) {
  String getNodeId() {
    return options.nodeId();
  }
}
