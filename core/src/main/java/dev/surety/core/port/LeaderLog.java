package dev.surety.core.port;

import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import org.jspecify.annotations.Nullable;

/** A partition's replicated log as one leader sees it during one term. */
public interface LeaderLog {
  /**
   * Proposes {@code batch}. Batches commit in order. Unless the term ends first, the batch comes
   * back to {@code Partition.applyBatch} with {@code attachment}.
   */
  void propose(CommandBatch batch, Object attachment);

  /**
   * Runs {@code onConfirmed} on the partition's thread once a quorum has confirmed this leader and
   * every entry that committed before this call is applied. Otherwise runs {@code onFailed}.
   */
  void confirmLeadership(Runnable onConfirmed, Runnable onFailed);

  /** Sends {@code changes} to {@code Partition.offerChanges} of each follower. They may be lost. */
  void sendChanges(FlushedChanges changes);

  /** Returns the node's priority, or null if no command may wait for a time. */
  default @Nullable LanePriority getLanePriority() {
    return null;
  }

  default ArchivedLog getArchivedLog() {
    return ArchivedLog.EMPTY;
  }
}
