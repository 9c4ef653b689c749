package dev.surety.raft;

import java.time.Duration;

/**
 * When a replica takes a snapshot, and how much log the node keeps behind snapshots.
 *
 * @param logBytes a replica takes a snapshot once it has logged this much since its last one, which
 *     bounds the replay after a restart
 * @param delay that snapshot waits this long, or until the log has {@link #MAX_LOG_FACTOR} times as
 *     much. It forces a flush, which should neither be frequent nor fall into a burst
 * @param maxAge a replica with any entry after its last snapshot takes one after this long
 * @param retainedLogBytes the size of the node's write-ahead log above which entries that snapshots
 *     cover are deleted; until then a lagging follower catches up from the log
 * @param installBytesPerSecond the node's limit for sending and receiving snapshots
 */
public record SnapshotPolicy(
    long logBytes,
    Duration delay,
    Duration maxAge,
    long retainedLogBytes,
    long installBytesPerSecond) {
  public static final int MAX_LOG_FACTOR = 4;

  public static final SnapshotPolicy DEFAULT =
      new SnapshotPolicy(
          8L << 20, Duration.ofSeconds(8), Duration.ofMinutes(5), 512L << 20, 100L << 20);

  public SnapshotPolicy(
      long logBytes, Duration maxAge, long retainedLogBytes, long installBytesPerSecond) {
    this(logBytes, Duration.ZERO, maxAge, retainedLogBytes, installBytesPerSecond);
  }
}
