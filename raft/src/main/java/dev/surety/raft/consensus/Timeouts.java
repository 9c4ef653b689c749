package dev.surety.raft.consensus;

import java.time.Duration;

/** The timing of a replica, derived from how long a silent leader keeps its followers. */
public record Timeouts(long electionNs) {
  static final long NEVER = Long.MAX_VALUE;
  static final long MILLISECOND_NS = 1_000_000;

  private static final int MIN_HEARTBEATS_PER_TIMEOUT = 5;
  private static final long MAX_HEARTBEAT_NS = 200 * MILLISECOND_NS;

  public static Timeouts of(Duration electionTimeout) {
    return new Timeouts(electionTimeout.toNanos());
  }

  /** Also bounds how late an idle follower learns of a commit, and a lost message is repeated. */
  long getHeartbeatNs() {
    return Math.min(electionNs / MIN_HEARTBEATS_PER_TIMEOUT, MAX_HEARTBEAT_NS);
  }
}
