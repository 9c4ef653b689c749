package dev.surety.node.routing;

import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.util.function.Consumer;

/** This node's partitions as the router sees them. Thread-safe. */
public interface LocalLeaders {
  /** Returns the cluster's partition count, or zero while it is unknown. */
  int getCount();

  boolean isLeading(int partition);

  /** Calls {@code onResponse} once, with {@code NOT_LEADER} if this node does not lead. */
  void submitRequest(
      int partition, PartitionRequest request, Consumer<PartitionResponse> onResponse);
}
