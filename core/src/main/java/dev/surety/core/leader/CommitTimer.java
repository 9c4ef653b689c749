package dev.surety.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures how long a leader's entries take from their proposal to their results. */
final class CommitTimer {
  /** Under load, entries of this interval are large enough that their own cost is negligible. */
  private static final long MIN_OVERLAP_INTERVAL_NS = MILLISECONDS.toNanos(25);

  /** The mean covers about this much time. */
  private static final double MEAN_PERIOD_NS = MILLISECONDS.toNanos(500);

  private final int maxInFlightCount;
  private final Deque<Long> proposalTimesNs = new ArrayDeque<>();
  private long lastProposalNs;
  private long lastCommitNs = Long.MIN_VALUE;
  private double meanNs;

  CommitTimer(int maxInFlightCount) {
    this.maxInFlightCount = maxInFlightCount;
  }

  /** Weights each entry by time, because more commands arrive during a slow one. */
  long getMeanNs() {
    return (long) meanNs;
  }

  /** Returns the time of the next entry that spreads those in flight evenly over a commit. */
  long getOverlapNs() {
    return lastProposalNs + Math.max(MIN_OVERLAP_INTERVAL_NS, getMeanNs() / maxInFlightCount);
  }

  void recordProposal(long nowNs) {
    proposalTimesNs.addLast(nowNs);
    lastProposalNs = nowNs;
  }

  /** Entries commit in the order of their proposals. */
  void recordCommit(long nowNs) {
    long proposalNs = proposalTimesNs.removeFirst();
    long coveredNs = nowNs - Math.max(proposalNs, lastCommitNs);
    lastCommitNs = nowNs;
    meanNs += (nowNs - proposalNs - meanNs) * Math.min(1, coveredNs / MEAN_PERIOD_NS);
  }
}
