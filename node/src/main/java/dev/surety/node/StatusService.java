package dev.surety.node;

import dev.surety.protocol.NodeStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The health of this node and of the other members. Thread-safe. */
public interface StatusService {
  /** Returns why this node cannot serve every stream, in words for an operator, or null. */
  @Nullable String getNotReadyReason();

  /** Returns why this node should get no requests, or null even if some partitions are down. */
  @Nullable String getNotServingReason();

  NodeStatus getLocalStatus();

  /** Asks every member, for at most a second. Has one entry for each, in the metadata's order. */
  CompletableFuture<List<NodeStatus>> collectStatuses();
}
