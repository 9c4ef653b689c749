package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;

/** The state changes of one commit. Only {@link #storeInto} changes the store. */
public interface StateUpdate {
  /** Returns the size of the state after the changes. */
  long getStateBytes();

  boolean isEmpty();

  /** Returns what the changes add to the checkpoint's {@code rerun_state_difference}. */
  long getHashDifference();

  void storeInto(Checkpoint.Builder checkpoint);
}
