package dev.surety.raft.replica;

import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.snapshot.Throttle;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the replicas of one node share.
 *
 * @param clusterId empty until the node knows its cluster
 */
public record ReplicaContext(
    RaftNodeOptions options,
    long startTimeMs,
    Supplier<String> clusterId,
    Supplier<RestoreRecord> restores,
    Predicate<String> hasHungDisk,
    PeerTransport network,
    Executor blockingExecutor,
    Throttle receiveThrottle,
    ReceiveBudget receiveBudget) {
  String getNodeId() {
    return options.nodeId();
  }
}
