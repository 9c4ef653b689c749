package dev.surety.node.archive;

import dev.surety.core.metadata.ArchiveRules;
import dev.surety.protocol.ClusterMetadata;
import java.time.Duration;

/**
 * Delays appends after a start, until the archive has shown that the cluster is not fenced and that
 * its disks are no old images. An unreachable store delays them only until a timeout. Thread-safe.
 */
final class AppendHold {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Ends within a router's retries, so that a failing store makes no append fail. */
  private static final Duration TIMEOUT_AFTER_FAILURE = Duration.ofSeconds(3);

  private volatile boolean hasJoined;
  private volatile boolean hasFailed;
  private volatile boolean isObsolete;

  /** The unproved_start_count to which {@link #startNs} belongs, or negative. */
  private long startCount = -1;

  private long startNs;

  /** Records that this process has joined a history, or needs none to learn of a fence. */
  void recordJoin() {
    hasJoined = true;
  }

  /** Records that the store has failed an attempt to join. */
  void recordFailure() {
    hasFailed = true;
  }

  /** While the node is about to exit, no timeout applies. */
  void setObsolete(boolean isObsolete) {
    this.isObsolete = isObsolete;
  }

  /** The timeout counts from the first call that finds the start unchecked. */
  boolean holdsAppends(ClusterMetadata current, long nowNs) {
    if (isObsolete) {
      return true;
    }
    if (!current.hasArchive() || (hasJoined && !ArchiveRules.hasUncheckedStart(current))) {
      return false;
    }
    synchronized (this) {
      if (startCount < current.getConfiguration().getUnprovedStartCount()) {
        startCount = current.getConfiguration().getUnprovedStartCount();
        startNs = nowNs;
      }
      return nowNs - startNs
          < (hasFailed && !hasJoined ? TIMEOUT_AFTER_FAILURE : TIMEOUT).toNanos();
    }
  }
}
