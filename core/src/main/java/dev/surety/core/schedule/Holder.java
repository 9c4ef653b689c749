package dev.surety.core.schedule;

import dev.surety.protocol.ScopeReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The issuer's record of one node in one budget. */
final class Holder {
  final Budget budget;

  /** The due times of the tokens that the node's next reply will carry. */
  final List<Long> undeliveredTokensNs = new ArrayList<>();

  /** Null after the session has ended. The node's calls then count until {@code expiryNs}. */
  @Nullable IssuerSession session;

  long expiryNs = Timing.NEVER;
  ScopeReport report = ScopeReport.getDefaultInstance();

  /** Tokens that may still become calls, undelivered ones included. */
  int reservedCount;

  int inFlightCount;
  int demandCount;
  int priorityCount;
  boolean revoke;

  /** The number of the last priority token that the node received. */
  long lastPriorityTurn;

  /** The number of the last token that the node received for retries. */
  long lastRetryTurn;

  /** The virtual time of the last token that the node received by its weight. */
  double virtualTime;

  /** Until then, other nodes with demand get the slots of a concurrency limit first. */
  long yieldEndNs = Timing.DISTANT_PAST;

  /** Since when the node has had calls in flight of which none has ended. */
  private long silentSinceNs;

  Holder(Budget budget) {
    this.budget = budget;
  }

  /**
   * Lets a node whose calls have hung yield for as long, times the fraction of {@code concurrency}
   * that they held, so that it cannot hold every slot all the time. Must be called before {@code
   * next} is applied.
   */
  void observeCalls(ScopeReport next, int concurrency, long nowNs) {
    if (inFlightCount == 0) {
      silentSinceNs = nowNs;
    } else if (next.getInFlightCount() < inFlightCount + next.getStartAgesUsCount()) {
      long silenceNs = nowNs - silentSinceNs;
      if (silenceNs >= Timing.SECOND_NS) {
        long yieldNs = silenceNs / concurrency * Math.min(inFlightCount, concurrency);
        yieldEndNs = Math.max(yieldEndNs, nowNs + yieldNs);
      }
      silentSinceNs = nowNs;
    }
  }

  int getSpareCount() {
    return reservedCount - report.getUnstartedCount();
  }

  boolean hasWork() {
    return demandCount + report.getUnstartedCount() + inFlightCount > 0;
  }

  /** The tokens that were assigned since the last report serve the other demand first. */
  boolean needsOnlyRetries() {
    return demandCount <= report.getRetryDemandCount();
  }

  boolean isIdle() {
    return reservedCount + inFlightCount + demandCount == 0 && !report.getPrefetch();
  }

  /** Makes the node's next reply include this budget. */
  void requestDelivery() {
    if (session != null) {
      session.deliveries.add(this);
    }
  }
}
