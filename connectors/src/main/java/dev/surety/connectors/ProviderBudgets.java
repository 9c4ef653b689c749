package dev.surety.connectors;

import dev.surety.core.memory.NodeMemory;
import dev.surety.protocol.ResourceBudget;

/**
 * What the gateways of all of a node's event loops share.
 *
 * @param connections counts descriptors; the others count bytes
 */
public record ProviderBudgets(
    ResourceBudget connections, ResourceBudget mediumReplies, ResourceBudget largeReplies) {
  public static ProviderBudgets of(NodeMemory memory, int connectionCount) {
    return new ProviderBudgets(
        new ResourceBudget(connectionCount), memory.mediumReplies, memory.largeReplies);
  }

  /** Uses pools of its own, for a heap of {@code heapBytes}. */
  public static ProviderBudgets of(long heapBytes, int connectionCount) {
    return of(new NodeMemory(heapBytes), connectionCount);
  }
}
