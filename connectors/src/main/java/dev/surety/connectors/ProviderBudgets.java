package dev.surety.connectors;

import dev.surety.core.memory.NodeMemory;
import dev.surety.protocol.ResourceBudget;

/** What the gateways of all of a node's event loops share. */
public final class ProviderBudgets {
  /** Counts descriptors. */
  final ResourceBudget connections;

  final ReplyMemory mediumReplies;
  final ReplyMemory largeReplies;
  final FairExecutor replyParser = new FairExecutor("reply-parser", /* coresPerThread= */ 4);

  private ProviderBudgets(NodeMemory memory, int connectionCount) {
    connections = new ResourceBudget(connectionCount);
    mediumReplies = new ReplyMemory(memory.mediumReplies);
    largeReplies = new ReplyMemory(memory.largeReplies);
  }

  public static ProviderBudgets of(NodeMemory memory, int connectionCount) {
    return new ProviderBudgets(memory, connectionCount);
  }

  /** Uses pools of its own, for a heap of {@code heapBytes}. */
  public static ProviderBudgets of(long heapBytes, int connectionCount) {
    return of(new NodeMemory(heapBytes), connectionCount);
  }
}
