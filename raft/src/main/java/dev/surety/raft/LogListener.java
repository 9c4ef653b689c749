package dev.surety.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one replica. Calls never overlap and arrive in log order. A listener may
 * hand them to its own thread, in order, and may block the caller to bound that queue.
 */
public interface LogListener {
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

  /**
   * Writes durable files into the new flat {@code directory}, and completes with the index up to
   * which they include every entry. That is {@code deliveredIndex}, unless the listener has
   * deferred entries. The log is truncated only behind a completed snapshot.
   */
  CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex);

  /**
   * Makes the state include every entry up to {@code index}, from the files in {@code directory}.
   * Also called at start-up, where a listener whose state is newer keeps it.
   */
  void loadSnapshot(Path directory, long index) throws IOException;

  /** The replica has stopped for good, for example because its disk cannot be written. */
  void onFailure(Throwable cause);
}
