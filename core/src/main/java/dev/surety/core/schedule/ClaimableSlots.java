package dev.surety.core.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The slots of one scope that nodes may claim from the next issuer, as {@link SlotClaims}. This
 * issuer counts them as used until their node has released them or has been silent for too long.
 */
final class ClaimableSlots {
  /** {@code freeNs} is on the clock of the session's node. */
  private record RateSlot(IssuerSession session, long startNs, long freeNs) {}

  private record Permits(IssuerSession session, int count) {}

  private final PriorityQueue<RateSlot> slotsInWindow =
      new PriorityQueue<>(1, Comparator.comparingLong(RateSlot::startNs));
  private final List<RateSlot> expiredSlots = new ArrayList<>();
  private final List<Permits> endedPermits = new ArrayList<>();

  void addRateSlot(IssuerSession session, long startNs, long freeNs) {
    slotsInWindow.add(new RateSlot(session, startNs, freeNs));
  }

  /** Keeps the concurrency slots of a session that has ended. */
  void addPermits(IssuerSession session, int count) {
    endedPermits.add(new Permits(session, count));
  }

  /** Counts the claimable slots whose call started no later than {@code windowStartNs}. */
  int countExpiredSlots(long windowStartNs, long nowNs) {
    while (!slotsInWindow.isEmpty() && slotsInWindow.element().startNs() <= windowStartNs) {
      expiredSlots.add(slotsInWindow.remove());
    }
    expiredSlots.removeIf(slot -> !slot.session().mayClaim(slot.freeNs(), nowNs));
    return expiredSlots.size();
  }

  /** Counts the claimable concurrency slots beyond those of {@code holders}, by node id. */
  int countPermits(Map<String, Holder> holders, long nowNs) {
    endedPermits.removeIf(permits -> !permits.session().mayClaim(Timing.NEVER, nowNs));
    int count = 0;
    for (Permits permits : endedPermits) {
      Holder holder = holders.get(permits.session().nodeId);
      int heldCount = holder == null ? 0 : holder.reservedCount + holder.inFlightCount;
      count += Math.max(0, permits.count() - heldCount);
    }
    return count;
  }
}
