package dev.surety.core.state;

import dev.surety.protocol.OpenObligation;

/**
 * Receives what a command changed, so that the leader can process it soon. These are only hints: a
 * rescan of the indexes repairs a lost one. An observer must not read or change the state.
 */
public interface StateObserver {
  /** The observer of a follower. */
  StateObserver NONE = new StateObserver() {};

  /** The stream has new records or a changed checkpoint. */
  default void onStreamChanged(String stream, boolean behind) {}

  /** The obligation was recorded or changed, or became the head of its lane. */
  default void onObligationChanged(String stream, long offset, OpenObligation obligation) {}

  default void onObligationSettled(String stream, long offset, OpenObligation obligation) {}

  default void onStreamErased(String stream) {}

  default void onCleanupScheduled(String stream, long offset, long dueAtMs) {}

  default void onLaneHeld(String stream, String provider, String target) {}

  default void onTimerSet(long dueAtMs) {}
}
