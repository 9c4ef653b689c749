package dev.surety.core.query;

import dev.surety.core.obligation.SentPositions;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.SentEvents;
import java.util.HashSet;
import java.util.Set;

/**
 * The lanes of one stream in which a bulk resubmit would overtake an earlier obligation. An
 * obligation that is neither open nor listed never becomes so, and therefore a lane that is free at
 * the scan is still free when the resubmit is applied.
 */
final class ResubmitOrder {
  private record LaneName(String provider, String target) {}

  private final PartitionState state;
  private final StreamKeys keys;
  private final Set<LaneName> blockedLanes = new HashSet<>();
  private boolean blocksAllLanes;

  ResubmitOrder(PartitionState state, String stream) {
    this.state = state;
    keys = new StreamKeys(stream);
  }

  StreamKeys getKeys() {
    return keys;
  }

  /** Records that an obligation with {@code request} stays listed, and can be resubmitted later. */
  void blockLane(ObligationRequest request) {
    blockedLanes.add(new LaneName(request.getProvider(), request.getTarget()));
  }

  void blockAllLanes() {
    blocksAllLanes = true;
  }

  boolean isBlocked(long offset, ObligationRequest request) {
    if (blocksAllLanes
        || blockedLanes.contains(new LaneName(request.getProvider(), request.getTarget()))) {
      return true;
    }
    if (SentEvents.isProvider(request.getProvider())
        && SentPositions.findUnchecked(state, SentPositions.createKey(keys, request.getTarget()))
            != null) {
      return true; // The check can still list earlier events.
    }
    LaneEnds lane = state.findLane(keys, request.getProvider(), request.getTarget());
    return lane != null && lane.getHeadOffset() < offset;
  }
}
