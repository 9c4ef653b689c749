package dev.surety.core.dispatch;

import dev.surety.protocol.Isolation;

/**
 * The events of one host that were in flight when a worker was lost. Any may have ended it. Most
 * losses are deploys, so the first restricts nothing. Each further one narrows down the suspects.
 */
final class SuspectRange {
  enum Level {
    NONE(Integer.MAX_VALUE, Isolation.ISOLATION_UNSPECIFIED),
    /** Spread over all workers. */
    LOST_ONCE(Integer.MAX_VALUE, Isolation.ISOLATION_UNSPECIFIED),
    FEW_PER_PARTITION(8, Isolation.ISOLATION_UNSPECIFIED),
    ONE_PER_PARTITION(1, Isolation.ISOLATION_UNSPECIFIED),
    SERIAL(1, Isolation.ISOLATION_SERIAL),
    EXCLUSIVE(1, Isolation.ISOLATION_EXCLUSIVE);

    /** A delivery is sent only to a slot with fewer unanswered ones of the limited levels. */
    final int maxSuspectCount;

    final Isolation isolation;

    Level(int maxSuspectCount, Isolation isolation) {
      this.maxSuspectCount = maxSuspectCount;
      this.isolation = isolation;
    }

    /** A delivery of a limited level has one event. */
    boolean isLimited() {
      return maxSuspectCount != Integer.MAX_VALUE;
    }
  }

  /** Bounds how many workers an event can end before its level rises. */
  private static final int MAX_UNCOUNTED_LOSS_COUNT = 3;

  private long startOffset;
  private long endOffset;
  private Level level = Level.NONE;

  /** Workers with a lower connection index were connected when the level last rose. */
  private long connectionCountAtLoss;

  private int uncountedLossCount;
  private int lossCount;

  /** The cursor of a parked event whose last try ran out of memory, or -1. */
  private long outOfMemoryCursor = -1;

  /** Only a run beside no other event shows which one has filled the heap. */
  void setOutOfMemoryCursor(long cursor) {
    outOfMemoryCursor = cursor;
  }

  Level getLevel(long cursor) {
    if (cursor == outOfMemoryCursor) {
      return Level.EXCLUSIVE;
    }
    return startOffset <= cursor && cursor < endOffset ? level : Level.NONE;
  }

  int getLossCount(long cursor) {
    return getLevel(cursor) == Level.NONE ? 0 : lossCount;
  }

  /**
   * @param suspectCount the deliveries with a level that the partition has lost with this one
   * @param connectionCount the connection index of the next worker
   */
  void recordLoss(PendingDelivery delivery, long suspectCount, long connectionCount) {
    if (delivery.level == Level.NONE) {
      lossCount = 0;
      uncountedLossCount = 0;
    }
    lossCount++;
    if (!isEvidence(delivery)) {
      return;
    }
    level =
        switch (delivery.level) {
          case NONE -> Level.LOST_ONCE;
          case LOST_ONCE -> getLevelAfterSecondLoss(suspectCount);
          case FEW_PER_PARTITION -> suspectCount > 1 ? Level.ONE_PER_PARTITION : Level.SERIAL;
          case ONE_PER_PARTITION -> Level.SERIAL;
          case SERIAL, EXCLUSIVE -> Level.EXCLUSIVE;
        };
    connectionCountAtLoss = connectionCount;
    startOffset = delivery.condition.getCursor();
    endOffset = delivery.range.endOffset();
  }

  /** Omits the levels that would not have separated the suspects. */
  private Level getLevelAfterSecondLoss(long suspectCount) {
    if (suspectCount > Level.FEW_PER_PARTITION.maxSuspectCount) {
      return Level.FEW_PER_PARTITION;
    }
    return suspectCount == 1 && uncountedLossCount > MAX_UNCOUNTED_LOSS_COUNT
        ? Level.SERIAL
        : Level.ONE_PER_PARTITION;
  }

  private boolean isEvidence(PendingDelivery delivery) {
    if (delivery.level.isolation != Isolation.ISOLATION_UNSPECIFIED) {
      return delivery.started;
    }
    // One deploy ends all old workers, and a delivery can pass through several of them.
    return delivery.level == Level.NONE
        || delivery.slot.connectionIndex >= connectionCountAtLoss
        || ++uncountedLossCount > MAX_UNCOUNTED_LOSS_COUNT;
  }
}
