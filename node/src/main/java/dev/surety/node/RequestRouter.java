package dev.surety.node;

import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests on whichever node leads their partition. Thread-safe.
 *
 * <p>A result completes on any thread, and never exceptionally: failures are error responses.
 * Through an election a request is retried for a few seconds and then answered {@code UNAVAILABLE},
 * as it is at once if its partition {@link #lacksQuorum}. {@code NOT_LEADER} is never returned.
 * Past the limit of bytes in flight the answer is {@code OVERLOADED}. The caller validates an
 * append first.
 */
public interface RequestRouter {
  /** Routes by the request's stream. */
  CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request);

  CompletableFuture<PartitionResponse> routeRequest(int partition, PartitionRequest request);

  /** Whether the partition is known to be unable to elect a leader. */
  default boolean lacksQuorum(int partition) {
    return false;
  }

  /** Returns zero until this node has the cluster's metadata. */
  int getPartitionCount();

  /** Returns the node id of the partition's leader as far as this node knows, or null. */
  @Nullable String getLeaderId(int partition);
}
