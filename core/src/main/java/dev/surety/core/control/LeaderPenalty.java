package dev.surety.core.control;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How many leaders a node adds to its own count, so that {@link LeaderPlanner} gives it fewer. The
 * penalty rises while the node is both saturated and slower than the others. Saturation alone is
 * not enough, because a backlog also collects at one of several equal nodes. See
 * journal/leader-balance.md.
 */
final class LeaderPenalty {
  /** The time between two calls of {@link #recordInterval}. */
  static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private static final int SLOW_INTERVAL_COUNT = 2;
  private static final int MIN_SPARE_INTERVAL_COUNT = 12;
  private static final int BACKOFF_RESET_INTERVAL_COUNT = 720;

  private static final double SATURATED_BUSY_SHARE = 0.1;
  private static final double IDLE_BUSY_SHARE = 0.05;
  private static final double SLOW_BUSY_RATIO = 1.3;
  private static final double SPARE_BUSY_RATIO = 1.1;

  private int penalty;
  private int slowCount;
  private int spareCount;
  private int zeroPenaltyCount;
  private boolean lowered;

  /** Doubles after each premature decrease, so that transfers become rare. */
  private int requiredSpareCount = MIN_SPARE_INTERVAL_COUNT;

  /** Returns the penalty after an interval with these loads of this node and the reachable ones. */
  int recordInterval(LeaderLoad own, Collection<LeaderLoad> others, int partitionCount) {
    List<LeaderLoad> leading = others.stream().filter(load -> load.leaderCount() > 0).toList();
    LeaderLoad typical = leading.isEmpty() ? own : LeaderLoad.computeMedians(leading);
    // A node that reports no commits may be slower still.
    boolean comparable = leading.stream().allMatch(load -> load.commitNs() > 0);
    // A node that was slow with several leaders may not even carry its last one.
    boolean isStalled = penalty > 0 && LeaderLoad.isStalled(own.commitNs(), typical.commitNs());
    boolean slow = comparable && (isSlow(own, typical) || isStalled);
    // A few intervals without commits show no recovery: a starved node also loses elections.
    if (own.commitNs() > 0 || spareCount >= MIN_SPARE_INTERVAL_COUNT) {
      slowCount = slow ? slowCount + 1 : 0;
    }
    spareCount = !slow && hasSpareCapacity(own, typical) ? spareCount + 1 : 0;
    // This moves the last leader. More would only delay the return of the first.
    int maxPenalty = Math.ceilDiv(partitionCount, Math.max(1, others.size()));
    if (slowCount == SLOW_INTERVAL_COUNT) {
      slowCount = 0;
      penalty = computeNextPenalty(own, typical);
      requiredSpareCount *= lowered ? 2 : 1;
      lowered = false;
    } else if (penalty > 0 && spareCount == requiredSpareCount) {
      spareCount = 0;
      penalty--;
      lowered = true;
    }
    penalty = Math.min(penalty, maxPenalty);
    zeroPenaltyCount = penalty == 0 ? zeroPenaltyCount + 1 : 0;
    if (zeroPenaltyCount == BACKOFF_RESET_INTERVAL_COUNT) {
      requiredSpareCount = MIN_SPARE_INTERVAL_COUNT;
      lowered = false;
    }
    return penalty;
  }

  /** A leader moves once two counts differ by 2. */
  private int computeNextPenalty(LeaderLoad own, LeaderLoad typical) {
    int effectivePenalty = typical.leaderCount() + 2 - own.leaderCount();
    int limit = Math.max(penalty, typical.leaderCount());
    return Math.min(Math.max(penalty + 1, effectivePenalty), limit);
  }

  /** A single leader may have a hot partition, which would be as busy on the next node. */
  private static boolean isSlow(LeaderLoad own, LeaderLoad typical) {
    return own.leaderCount() > 1
        && LeaderLoad.isSaturated(own.commitNs(), typical.commitNs())
        && own.busyShare() >= SATURATED_BUSY_SHARE
        && own.busyShare() >= SLOW_BUSY_RATIO * typical.busyShare();
  }

  /** Whether the node is idle, no longer slow, or would not stand out with one more leader. */
  private static boolean hasSpareCapacity(LeaderLoad own, LeaderLoad typical) {
    return own.busyShare() < IDLE_BUSY_SHARE
        || own.busyShare() <= SPARE_BUSY_RATIO * typical.busyShare()
        || own.busyShare() * (own.leaderCount() + 1)
            <= SPARE_BUSY_RATIO * typical.busyShare() * typical.leaderCount();
  }
}
