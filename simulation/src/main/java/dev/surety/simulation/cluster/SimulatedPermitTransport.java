package dev.surety.simulation.cluster;

import dev.surety.core.schedule.PermitTransport;
import dev.surety.protocol.Member;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a node's production scheduler to the issuer, which is the first partition's leader. */
final class SimulatedPermitTransport implements PermitTransport {
  private static final long TIMEOUT_MS = 3000;

  private final SimulatedCluster cluster;
  private final NodeProcess process;
  private @Nullable String knownLeaderId;

  SimulatedPermitTransport(SimulatedCluster cluster, NodeProcess process) {
    this.cluster = cluster;
    this.process = process;
  }

  @Override
  public @Nullable String getLeaderId() {
    NodeProcess leader = cluster.logs.getFirst().getLeader();
    if (!process.isIsolated() && leader != null) {
      knownLeaderId = leader.node.id;
    }
    return knownLeaderId;
  }

  @Override
  public long getLeaderTerm() {
    return process.leadingTerms[0];
  }

  @Override
  public List<Member> getMembers() {
    return cluster.nodes.stream()
        .map(
            node ->
                Member.newBuilder().setId(node.id).setPermitLeaseMs(cluster.permitLeaseMs).build())
        .toList();
  }

  @Override
  public void recordLease(long term, int leaseMs, Consumer<Boolean> onResult) {
    boolean committed =
        term == getLeaderTerm() && cluster.logs.getFirst().isConfirmedLeader(process);
    if (committed) {
      cluster.permitLeaseMs = leaseMs;
    }
    process.post(cluster.timeline.drawLatencyNs(), () -> onResult.accept(committed));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    // The answer can be out of date by the time that the process sees it.
    cluster.timeline.schedule(
        cluster.timeline.drawLatencyNs(),
        () -> {
          boolean confirmed = cluster.logs.getFirst().isConfirmedLeader(process);
          process.post(cluster.timeline.drawLatencyNs(), () -> onResult.accept(confirmed));
        });
  }

  @Override
  public void sendRequest(
      String nodeId, PermitSyncRequest request, Consumer<PermitSyncReply> onReply) {
    Consumer<PermitSyncReply> finish =
        process.addTimeout(onReply, TIMEOUT_MS, PermitSyncReply.getDefaultInstance());
    NodeProcess issuer = cluster.getNode(nodeId).getProcess();
    issuer.receiveFrom(
        process,
        () -> {
          PermitSyncReply reply = issuer.permits.handleRequest(process.node.id, request);
          process.receiveFrom(issuer, () -> finish.accept(reply));
        });
  }
}
