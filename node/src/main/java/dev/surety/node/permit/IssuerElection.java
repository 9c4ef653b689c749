package dev.surety.node.permit;

import dev.surety.core.schedule.PermitTransport;
import dev.surety.protocol.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Names the node that issues permits: the leader of the metadata group. Thread-safe. */
public interface IssuerElection {
  /** Returns the leader's node id as far as this node knows, or null. Does not block. */
  @Nullable String getLeaderId();

  /** Returns the term in which this node leads, or 0. Does not block. */
  long getLeaderTerm();

  /** Includes every change that committed before the last confirmation started. Does not block. */
  List<Member> getMembers();

  /** Completes with the result of {@link PermitTransport#recordLease}. */
  CompletableFuture<Boolean> recordLease(long term, int leaseMs);

  /** Completes once a quorum has confirmed, after this call, that this node leads. */
  CompletableFuture<Void> confirmLeadership();
}
