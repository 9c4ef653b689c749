package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.store.Key;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets a provider's untracked lanes replace, in the order of the index, idle ones: those that wait
 * for a timer, or to repeat a call. Otherwise pending or refused work would keep a full table for
 * as long as it lasts.
 */
final class LaneRotation {
  /** An evicted lane loses its backoff, so this bounds the rate of the calls that that adds. */
  private static final long MIN_TRACKED_NS = SECONDS.toNanos(15);

  private final SequencedSet<Lane> idleLanes = new LinkedHashSet<>();

  /** The index key of the lane that was admitted last in this round, or null at its start. */
  private @Nullable Key lastAdmittedKey;

  /** The next lane of the round has found no victim in the current rescan. */
  private boolean isBlocked;

  void addIdleLane(Lane lane) {
    idleLanes.add(lane);
  }

  void removeIdleLane(Lane lane) {
    idleLanes.remove(lane);
  }

  /**
   * Returns the lane that gives way to the untracked head at {@code key}, or null.
   *
   * @param minIdleCount this many idle lanes are kept
   */
  @Nullable Lane findVictim(Key key, int minIdleCount, long nowNs) {
    if (!isEligible(key)) {
      return null;
    }
    // Each lane is skipped at most once for each call, and a call that skips all blocks the rescan.
    for (int count = idleLanes.size(); count > 0 && idleLanes.size() > minIdleCount; count--) {
      Lane lane = idleLanes.removeFirst();
      if (lane.isEvictable()) {
        if (nowNs - lane.trackedSinceNs >= MIN_TRACKED_NS) {
          return lane;
        }
        idleLanes.addLast(lane);
      }
    }
    isBlocked = true;
    return null;
  }

  /** Whether the head at {@code key} is still due in this round, and no earlier one waits. */
  boolean isEligible(Key key) {
    return !isBlocked && (lastAdmittedKey == null || key.compareTo(lastAdmittedKey) > 0);
  }

  void recordAdmission(Key key) {
    lastAdmittedKey = key;
  }

  void finishRescan() {
    if (!isBlocked) {
      lastAdmittedKey = null;
    }
    isBlocked = false;
  }
}
