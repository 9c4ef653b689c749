package dev.surety.node.permit;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Names the node that issues permits: the leader of the metadata group. Thread-safe. */
public interface IssuerElection {
  /** Returns the leader's node id as far as this node knows, or null. Does not block. */
  @Nullable String getLeaderId();

  /** Completes once a quorum has confirmed, after this call, that this node leads. */
  CompletableFuture<Void> confirmLeadership();
}
