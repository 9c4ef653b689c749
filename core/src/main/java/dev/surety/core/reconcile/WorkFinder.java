package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.state.LaneHead;
import dev.surety.protocol.OpenObligation;
import org.jspecify.annotations.Nullable;

/** Finds the lanes and deadlines that need work, from the applied commands and the indexes. */
public final class WorkFinder {
  private static final int LOAD_SAMPLES_PER_INTERVAL = 30;

  /** A third of the interval, so that two rescans still fall within the horizon. */
  private static final int MAX_POSTPONEMENT_COUNT = LOAD_SAMPLES_PER_INTERVAL / 3;

  /** A partition that changes more keys than this handles over 200 events a second. */
  private static final int MAX_QUIET_CHANGES_PER_MS = 3;

  final LaneCache lanes;
  private final LeaderContext context;
  private final LaneLoader loader;
  private final DeadlineRunner deadlines;
  private final ReindexRunner reindexer;

  /** Null while the indexes are complete. */
  private @Nullable UnindexedScanner unindexed;

  WorkFinder(LeaderContext context) {
    this.context = context;
    lanes = new LaneCache(context, this::requestLoad);
    loader = new LaneLoader(context, lanes);
    deadlines = new DeadlineRunner(context, this::requestUnindexedPass);
    reindexer = new ReindexRunner(context);
    followIndexes();
    repeatRescan();
  }

  public void markObligation(String stream, long offset, OpenObligation obligation) {
    deadlines.markDeadline(stream, offset, obligation);
    if (obligation.hasPreviousOffset()) {
      return;
    }
    LaneHead head = LaneHead.of(stream, obligation);
    Lane lane = lanes.findLane(head);
    if (lane != null) {
      lanes.updateHead(lane, head);
      lane.recordDueTime(obligation);
    } else if (context.isBeyondHorizon(head.getDueAtMs())) {
      return;
    } else if (lanes.tryFreeCapacity(head, LaneCache.Replacement.ANY)) {
      lane = loader.addLane(head);
    } else {
      requestLoad(head);
      return;
    }
    lane.headOffset = offset;
    lanes.markLane(lane);
  }

  public void markSettled(String stream, OpenObligation obligation) {
    Lane lane = lanes.findLane(stream, obligation.getProvider(), obligation.getTarget());
    if (lane != null && !obligation.hasPreviousOffset()) {
      lane.headOffset =
          obligation.hasNextOffset() ? obligation.getNextOffset() : Lane.NO_HEAD_OFFSET;
      lanes.markLane(lane);
    }
  }

  /** Proposes what is due. Returns the wall time at which there is more to do. */
  public long runPending(long nowMs) {
    followIndexes();
    reindexer.proposeNextPage();
    return deadlines.submitDueReviews(nowMs);
  }

  /** Reads the indexes again, which finds what has become due and repairs lost marks. */
  public void startRescan() {
    loader.startRescan();
    deadlines.startRescan();
  }

  /** Whether the new leader has found the due lanes, or as many as its cache holds. */
  public boolean isRecovered() {
    return loader.isRecovered() && (unindexed == null || unindexed.scanner.isFirstPassComplete());
  }

  /** Returns how many keys that took from the base store. */
  public long getRecoveryReadCount() {
    return loader.getRecoveryReadCount()
        + (unindexed == null ? 0 : unindexed.scanner.getFirstPassReadCount());
  }

  private void repeatRescan() {
    startRescan();
    context.scheduleAfter(
        context.settings().rescanInterval().toMillis() - getLoadSampleMs(),
        () -> rescanAfterBurst(MAX_POSTPONEMENT_COUNT));
  }

  /** A rescan reads every lane, so it would take time from a burst and also read the burst's. */
  private void rescanAfterBurst(int remainingCount) {
    long sampleMs = getLoadSampleMs();
    long maxChangeCount = context.state().getChangeCount() + sampleMs * MAX_QUIET_CHANGES_PER_MS;
    context.scheduleAfter(
        sampleMs,
        () -> {
          if (remainingCount > 0 && context.state().getChangeCount() > maxChangeCount) {
            rescanAfterBurst(remainingCount - 1);
          } else {
            repeatRescan();
          }
        });
  }

  private long getLoadSampleMs() {
    return context.settings().rescanInterval().toMillis() / LOAD_SAMPLES_PER_INTERVAL;
  }

  private void followIndexes() {
    boolean areComplete = ObligationIndexes.areComplete(context.state());
    if (!areComplete && unindexed == null) {
      unindexed = new UnindexedScanner(context, loader, deadlines);
    } else if (areComplete && unindexed != null) {
      unindexed.scanner.stop();
      unindexed = null;
      startRescan();
    }
  }

  private void requestLoad(LaneHead head) {
    loader.requestEntry(head);
    requestUnindexedPass();
  }

  private void requestUnindexedPass() {
    if (unindexed != null) {
      unindexed.scanner.requestEarlyPass();
    }
  }
}
