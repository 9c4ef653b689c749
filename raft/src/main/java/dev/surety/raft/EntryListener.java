package dev.surety.raft;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Receives a replica's committed entries and its leadership, in log order, on the replica's thread.
 * That thread also sends the heartbeats, so a call must not block.
 */
public interface EntryListener {
  /** While this is false no entry is delivered, and the replica asks again every few ms. */
  default boolean canAcceptEntries() {
    return true;
  }

  /**
   * Delivers an entry that is on a quorum's disks. After a restart, delivery resumes behind the
   * newest snapshot, so the listener skips each {@code index} that its state already includes.
   * {@code data} stays valid after the call.
   *
   * @param attachment the proposer's object, or null on every other replica and after a restart
   */
  void onCommitted(long index, ByteBuffer data, @Nullable Object attachment);

  /** This replica leads in {@code term}, and every entry of earlier terms was delivered. */
  void onLeaderStart(long term);

  /** This replica no longer leads. The result of its undelivered proposals is unknown. */
  void onLeaderStop();
}
