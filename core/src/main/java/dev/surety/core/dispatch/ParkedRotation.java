package dev.surety.core.dispatch;

import dev.surety.core.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * Gives parked hosts turns in a budget that is too small for all. A host leaves it after a failed
 * retry, and each pass over the index takes parked hosts from where the previous one ran out of
 * capacity.
 */
final class ParkedRotation {
  private boolean isActive;

  /** The current pass leaves out the parked hosts before this key. Null if it leaves out none. */
  private @Nullable Key startKey;

  /** The lowest key for which the current pass has found no capacity. */
  private @Nullable Key refusedKey;

  /** Whether a host has been refused since the start of the current pass. */
  private boolean hasRefusal;

  /** Whether some hosts wait for capacity. */
  boolean isActive() {
    return isActive;
  }

  void startPass() {
    isActive = hasRefusal || startKey != null;
    startKey = refusedKey;
    refusedKey = null;
    hasRefusal = false;
  }

  /** Lets the next pass take every host, because other code may release it. */
  void restartRound() {
    startKey = null;
    refusedKey = null;
  }

  boolean hasHadTurn(Key scanKey) {
    return startKey != null && scanKey.compareTo(startKey) < 0;
  }

  /**
   * @param scanKey null unless a pass has just found the host
   */
  void recordRefusal(@Nullable Key scanKey) {
    isActive = true;
    hasRefusal = true;
    if (scanKey != null && (refusedKey == null || scanKey.compareTo(refusedKey) < 0)) {
      refusedKey = scanKey;
    }
  }
}
