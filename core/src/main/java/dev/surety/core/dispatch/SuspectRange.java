package dev.surety.core.dispatch;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.Isolation;

/**
 * The events of one host that were in flight when a worker was lost. Any may have killed it. Most
 * losses are deploys, so the first restricts nothing. Each further one narrows down the suspects.
 */
final class SuspectRange {
  /** Bounds how many workers an event can end before its isolation rises. */
  private static final int MAX_UNCOUNTED_LOSS_COUNT = 3;

  private long startOffset;
  private long endOffset;
  private Isolation isolation = Isolation.ISOLATION_UNSPECIFIED;

  /** Workers with a lower connection index were connected when the isolation last rose. */
  private long connectionCountAtLoss;

  private int uncountedLossCount;
  private boolean hasRepeatedLoss;
  private boolean sequential;

  /** The losses at {@link #lossCursor} that have not failed the event there. */
  private int lossCount;

  private long lossCursor;

  Isolation getIsolation(long cursor) {
    return startOffset <= cursor && cursor < endOffset
        ? isolation
        : Isolation.ISOLATION_UNSPECIFIED;
  }

  boolean isSingle(long cursor) {
    return getIsolation(cursor).getNumber() >= Isolation.ISOLATION_GROUP_VALUE;
  }

  /** Sets the fields of {@code delivery} that say how a worker isolates it. */
  void setIsolation(Delivery.Builder delivery, long cursor) {
    Isolation current = getIsolation(cursor);
    if (current != Isolation.ISOLATION_UNSPECIFIED) {
      delivery
          .setIsolation(current)
          .setTraced(isTraced(cursor))
          .setSequential(sequential && current == Isolation.ISOLATION_SERIAL)
          .setLossCount(cursor == lossCursor ? lossCount : 0);
    }
  }

  private boolean isTraced(long cursor) {
    return isSingle(cursor)
        || (hasRepeatedLoss && getIsolation(cursor) == Isolation.ISOLATION_PARALLEL);
  }

  /**
   * @param hasFewSuspects whether running the suspects serially is cheaper than another crash
   * @param connectionCount the connection index of the next worker
   */
  void recordLoss(PendingDelivery delivery, boolean hasFewSuspects, long connectionCount) {
    if (delivery.isolation == Isolation.ISOLATION_UNSPECIFIED) {
      startOffset = delivery.condition.getCursor();
      endOffset = delivery.range.endOffset();
      uncountedLossCount = 0;
      hasRepeatedLoss = false;
      sequential = false;
      lossCount = 0;
    } else if (delivery.slot.connectionIndex < connectionCountAtLoss) {
      // One deploy ends all old workers, and a delivery can pass through several of them.
      hasRepeatedLoss = true;
      if (!delivery.started
          || (isolation == Isolation.ISOLATION_PARALLEL
              && ++uncountedLossCount < MAX_UNCOUNTED_LOSS_COUNT)) {
        return;
      }
    }
    long cursor = delivery.condition.getCursor();
    lossCount = (cursor == lossCursor ? lossCount : 0) + (delivery.isRunningAlone() ? 0 : 1);
    lossCursor = cursor;
    if (delivery.overlapped && delivery.isolation == Isolation.ISOLATION_SERIAL && !sequential) {
      sequential = true; // Each slow delivery beside the crash would otherwise pause a worker.
    } else {
      isolation = getIsolationAfterLoss(delivery, hasFewSuspects);
    }
    connectionCountAtLoss = connectionCount;
    // These levels hold up other deliveries, so they cover only the event that started.
    endOffset =
        sequential || isolation == Isolation.ISOLATION_EXCLUSIVE
            ? delivery.range.endOffset()
            : Math.max(endOffset, delivery.range.endOffset());
  }

  private static Isolation getIsolationAfterLoss(PendingDelivery delivery, boolean hasFewSuspects) {
    return switch (delivery.isolation) {
      case ISOLATION_UNSPECIFIED -> Isolation.ISOLATION_PARALLEL;
      case ISOLATION_PARALLEL ->
          hasFewSuspects ? Isolation.ISOLATION_SERIAL : Isolation.ISOLATION_GROUP;
      case ISOLATION_GROUP ->
          delivery.started || hasFewSuspects
              ? Isolation.ISOLATION_SERIAL
              : Isolation.ISOLATION_GROUP;
      default -> delivery.started ? Isolation.ISOLATION_EXCLUSIVE : delivery.isolation;
    };
  }
}
