package dev.surety.connectors;

import dev.surety.core.memory.HeapShare;
import dev.surety.protocol.ResourceBudget;

/**
 * What the gateways of all of a node's event loops share.
 *
 * @param connections counts descriptors; the others count bytes
 */
public record ProviderBudgets(
    ResourceBudget connections, ResourceBudget mediumReplies, ResourceBudget largeReplies) {
  public static ProviderBudgets of(long heapBytes, int connectionCount) {
    return new ProviderBudgets(
        new ResourceBudget(connectionCount),
        HeapShare.MEDIUM_REPLIES.createBudget(heapBytes),
        HeapShare.LARGE_REPLIES.createBudget(heapBytes));
  }
}
