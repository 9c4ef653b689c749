package dev.surety.connectors;

import dev.surety.core.memory.NodeMemory;
import dev.surety.protocol.ResourceBudget;

/** What the gateways of all of a node's event loops share. */
public final class ProviderBudgets {
  /** Counts descriptors. */
  final ResourceBudget connections;

  final ReplyMemory mediumReplies;
  final ReplyMemory largeReplies;
  final TokenCache tokens;
  final FairExecutor replyParser = new FairExecutor("reply-parser", /* coresPerThread= */ 4);

  /** The tree of a {@linkplain JsonPruner#isDense dense} result takes up to 50 MiB. */
  final Object denseReplyLock = new Object();

  private ProviderBudgets(NodeMemory memory, int connectionCount) {
    connections = new ResourceBudget(connectionCount);
    tokens = new TokenCache(memory.tokenCacheBytes);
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
