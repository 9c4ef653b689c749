package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.node.permit.IssuerElection;
import dev.surety.protocol.Member;
import dev.surety.raft.ReplicatedLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The metadata group as the issuer's election and lease record. */
public record MetadataElection(MetadataClient metadata, MetadataCopy copy, ReplicaSet replicas)
    implements IssuerElection {
  @Override
  public CompletableFuture<Boolean> recordLease(long term, int leaseMs) {
    return replicas.getReplica(Groups.METADATA) instanceof MetadataReplica replica
        ? replica.recordLease(term, leaseMs)
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public @Nullable String getLeaderId() {
    return metadata.getLeaderId();
  }

  @Override
  public long getLeaderTerm() {
    return metadata.getLeaderTerm();
  }

  @Override
  public List<Member> getMembers() {
    return copy.getNewest().getMembersList();
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    ReplicatedLog log = replicas.getLog(Groups.METADATA);
    return log == null
        ? CompletableFuture.failedFuture(new IllegalStateException("This node is not a voter"))
        : log.awaitReadBarrier();
  }
}
