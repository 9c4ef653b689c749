package dev.surety.core.obligation;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;

/**
 * Records the latest work of a lane that may have had an effect while earlier work is withheld. A
 * withheld obligation frees its lane, so its copy would follow that work. A copy has the position
 * of its first original.
 */
public final class LaneProgress {
  private LaneProgress() {}

  /**
   * Whether later work of its lane may have had an effect before the obligation at {@code offset}.
   */
  public static boolean isOvertaken(
      PartitionState state, StreamKeys keys, long offset, ObligationRequest request) {
    OffsetValue latest = state.store.get(createKey(keys, request), OffsetValue.parser());
    return latest != null && latest.getOffset() > offset;
  }

  /** Takes an obligation that can be sent, or a withheld one whose effect is not denied. */
  static void recordWork(StreamWriter stream, long offset, ObligationRecorded recorded) {
    if (stream.state.getRestorePolicy().lossyCount() == 0
        || !stream.state.isApplying(Rule.WITHHELD_DECISIONS)
        || !mayFollowWithheldWork(stream, recorded.getRequest())) {
      return;
    }
    long position = offset;
    for (ObligationRecorded each = recorded; each.hasResubmittedFromOffset(); ) {
      position = each.getResubmittedFromOffset();
      if (stream.state.log.isTrimmed(stream.keys, position)) {
        break;
      }
      each = stream.state.log.getStoredRecord(stream.keys, position).getObligationRecorded();
    }
    if (!isOvertaken(stream.state, stream.keys, position, recorded.getRequest())) {
      stream.store.put(
          createKey(stream.keys, recorded.getRequest()),
          OffsetValue.newBuilder().setOffset(position).build());
    }
  }

  /** Once the operator has finished, lanes record nothing. */
  private static boolean mayFollowWithheldWork(StreamWriter stream, ObligationRequest request) {
    ProviderCounts.Builder counts = stream.state.editCounts(request.getProvider());
    if (counts.getWithheldCount() != 0 || counts.getDeniedCount() != 0) {
      return true;
    }
    if (SentEvents.isProvider(request.getProvider())
        && SentPositions.findUnchecked(
                stream.state, SentPositions.createKey(stream.keys, request.getTarget()))
            != null) {
      return true; // The check can still withhold earlier events.
    }
    LaneEnds lane = stream.state.findLane(stream.keys, request.getProvider(), request.getTarget());
    return lane != null
        && stream.state.getOpenObligation(stream.keys, lane.getHeadOffset()).getWithheld();
  }

  private static Key createKey(StreamKeys keys, ObligationRequest request) {
    return keys.createKey(
        Table.LANE_PROGRESS, request.getProvider(), SentPositions.hashTarget(request.getTarget()));
  }
}
