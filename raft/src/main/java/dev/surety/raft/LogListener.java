package dev.surety.raft;

import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state machine of one replica. Calls never overlap. */
public interface LogListener extends EntryListener {
  /** Returns the thread that runs the replica and makes the calls, or null for one of its own. */
  default @Nullable EventExecutor getThread() {
    return null;
  }

  /**
   * Whether a follower may deliver committed entries as late as the next heartbeat, which saves
   * waking its thread for each. Called on any thread.
   */
  default boolean allowsDelayedDelivery() {
    return false;
  }

  /**
   * Whether a follower's entries should stay in the log until its leader sends something else. They
   * are delivered anyway before their backlog would delay a commit.
   */
  default boolean awaitsLeader() {
    return false;
  }

  /**
   * Precedes the read of each entry for its delivery, which follows at once if this is true.
   * Otherwise the replica asks again every few ms.
   */
  default boolean tryAdmitEntry(long byteCount) {
    return true;
  }

  /**
   * Precedes a transfer of leadership to {@code successorId}, which starts when the result
   * completes. Called on any thread.
   */
  default CompletableFuture<?> prepareTransfer(String successorId) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Writes durable files into the new flat {@code directory}, and completes with the index up to
   * which they include every entry. That is {@code deliveredIndex}, unless the listener has
   * deferred entries. The log is truncated only behind a completed snapshot.
   */
  CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex);

  /**
   * Makes the state include every entry up to {@code index}, from the files in {@code directory}.
   * Called on another thread, so it may block. Also called at start-up, where a listener whose
   * state is newer keeps it.
   */
  void loadSnapshot(Path directory, long index) throws IOException;

  /** The replica has stopped permanently, for example because its disk cannot be written. */
  void onFailure(Throwable cause);
}
