package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.Command;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ReviewObligation;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Withdraws obligations on time, wherever they are in their lanes. It holds only the deadlines of
 * the next few rescans, which bring in the later ones.
 */
final class DeadlineQueue {

  /** The latest deadlines beyond this count are left to a later rescan. */
  private static final int MAX_DEADLINE_COUNT = 500_000;

  /** A deadline counts once more for each time its stream's name has this length. */
  private static final int NAME_LENGTH_PER_DEADLINE = 64;

  private record Deadline(long timeMs, long offset, String stream) {
    int getCost() {
      return 1 + stream.length() / NAME_LENGTH_PER_DEADLINE;
    }
  }

  private final LeaderContext context;

  private final NavigableSet<Deadline> deadlines =
      new TreeSet<>(
          Comparator.comparingLong(Deadline::timeMs)
              .thenComparingLong(Deadline::offset)
              .thenComparing(Deadline::stream));

  private int totalCost;

  DeadlineQueue(LeaderContext context) {
    this.context = context;
  }

  void addDeadline(String stream, long offset, OpenObligation obligation) {
    if (obligation.hasExpiresAtMs()
        && !EffectRules.isWithdrawn(obligation)
        && !context.isBeyondHorizon(obligation.getExpiresAtMs())) {
      var deadline = new Deadline(obligation.getExpiresAtMs(), offset, stream);
      totalCost += deadlines.add(deadline) ? deadline.getCost() : 0;
      while (totalCost > context.settings().memory().scaleLimit(MAX_DEADLINE_COUNT)) {
        totalCost -= deadlines.removeLast().getCost();
      }
    }
  }

  void removeDeadline(String stream, long offset, OpenObligation obligation) {
    if (obligation.hasExpiresAtMs()) {
      var deadline = new Deadline(obligation.getExpiresAtMs(), offset, stream);
      totalCost -= deadlines.remove(deadline) ? deadline.getCost() : 0;
    }
  }

  /** Returns the wall time at which there is more to do. */
  long submitDueReviews(long nowMs) {
    while (!deadlines.isEmpty()) {
      if (deadlines.first().timeMs() > nowMs) {
        return deadlines.first().timeMs();
      }
      if (context.batcher().hasFullBatch()) {
        break; // The next applied entry runs this again.
      }
      Deadline deadline = deadlines.removeFirst();
      totalCost -= deadline.getCost();
      context
          .batcher()
          .submit(
              Command.newBuilder()
                  .setStream(deadline.stream())
                  .setReviewObligation(ReviewObligation.newBuilder().setOffset(deadline.offset())),
              result -> {});
    }
    return Long.MAX_VALUE;
  }
}
