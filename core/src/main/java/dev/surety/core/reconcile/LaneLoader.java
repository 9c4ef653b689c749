package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.reconcile.LaneCache.Replacement;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.LaneHead.Level;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.OffsetValue;
import java.util.List;
import java.util.Objects;

/**
 * Fills the {@link LaneCache} from {@link Table#LANE_HEADS}. It reads the entries that the cache
 * has evicted or refused, and in each rescan all that are due.
 */
final class LaneLoader {
  private static final int PAGE_SIZE = 32;

  /** A prefix gets a cursor of its own if a page ends with this many of its entries. */
  private static final int MIN_DELEGATED_COUNT = 8;

  /** A round reads this many pages, so that a large index does not delay requests. */
  private static final int ROUND_PAGE_COUNT = 8;

  /** It also ends after this many turns of cursors whose next entry still has no room. */
  private static final int ROUND_BLOCKED_COUNT = 64;

  private static final long ROUND_INTERVAL_MS = 5;
  private static final long BLOCKED_INTERVAL_MS = 100;
  private static final long SKIPPED_PASS_PAUSE_NS = SECONDS.toNanos(1);

  private final LeaderContext context;
  private final LaneCache lanes;
  private final RetentionScanner retentionScanner;
  private final IndexCursor root = IndexCursor.createRoot();
  private int rescanNumber;
  private boolean isRoundScheduled;
  private boolean isRecovered;
  private long recoveryReadCount;

  LaneLoader(LeaderContext context, LaneCache lanes) {
    this.context = context;
    this.lanes = lanes;
    retentionScanner = new RetentionScanner(context, lanes);
  }

  /** Whether the new leader has loaded the due lanes, or as many as the cache holds. */
  boolean isRecovered() {
    return isRecovered;
  }

  /** Returns how many keys that took from the base store. */
  long getRecoveryReadCount() {
    return recoveryReadCount;
  }

  void requestEntry(LaneHead head) {
    root.requestEntry(head.createKey());
    scheduleRound(ROUND_INTERVAL_MS);
  }

  /** Finds the lanes that have become due, and marks the cached ones, which repairs lost marks. */
  void startRescan() {
    rescanNumber++;
    root.requestAllEntries();
    scheduleRound(0);
  }

  /** Adds the lane of a head that a command has just created, which no rescan has to mark. */
  Lane addLane(LaneHead head) {
    Lane lane = lanes.addLane(head);
    lane.rescanNumber = rescanNumber;
    return lane;
  }

  /** Returns false if {@code head} is due, is not cached, and the cache has no room for it. */
  boolean tryLoad(LaneHead head, Replacement replacement) {
    Lane lane = lanes.findLane(head);
    if (lane == null) {
      if (context.isBeyondHorizon(head.getDueAtMs())) {
        return true;
      }
      if (!lanes.tryFreeCapacity(head, replacement)) {
        return false;
      }
      lane = lanes.addLane(head);
    }
    if (lane.headOffset == Lane.NO_HEAD_OFFSET) {
      lane.headOffset = Lane.UNKNOWN_HEAD_OFFSET; // The mark of its new head was lost.
    }
    // The grant of its permit will reconcile an unsent lane.
    boolean awaitsGrant = lane.permitWait != null && head.phase() == LaneHead.Phase.UNSENT;
    if (!head.equals(lane.head) || (lane.rescanNumber != rescanNumber && !awaitsGrant)) {
      lanes.updateHead(lane, head);
      lanes.markLane(lane);
    }
    lane.rescanNumber = rescanNumber;
    return true;
  }

  private void scheduleRound(long delayMs) {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      context.scheduleAfter(delayMs, this::runRound);
    }
  }

  private void runRound() {
    long readCountBefore = context.state().getBaseReadCount();
    int pageCount = 0;
    int blockedCount = 0;
    boolean hasWork = true;
    while (hasWork && pageCount < ROUND_PAGE_COUNT && blockedCount < ROUND_BLOCKED_COUNT) {
      IndexCursor cursor = root.selectCursor(context.getMonotonicNs());
      if (cursor == null) {
        hasWork = false;
      } else if (cursor.getNextKey() == null || isStillBlocked(cursor)) {
        blockedCount++;
      } else {
        readPage(cursor);
        pageCount++;
      }
    }
    if (!isRecovered) {
      recoveryReadCount += context.state().getBaseReadCount() - readCountBefore;
      isRecovered = pageCount < ROUND_PAGE_COUNT;
    }
    if (blockedCount > 0) {
      retentionScanner.startDuePasses();
    }
    isRoundScheduled = false;
    if (hasWork) {
      scheduleRound(pageCount > 0 ? ROUND_INTERVAL_MS : BLOCKED_INTERVAL_MS);
    }
  }

  private boolean isStillBlocked(IndexCursor cursor) {
    LaneHead head = cursor.blockedHead;
    if (head == null
        || lanes.tryFreeCapacity(head, Replacement.EXPIRED)
        || lanes.isOfScatteredStream(head)) {
      return false;
    }
    cursor.delegateFrom(Objects.requireNonNull(cursor.getNextKey()), lanes.getContendedLevel(head));
    return true;
  }

  private void readPage(IndexCursor cursor) {
    BufferedStore.Page<OffsetValue> page =
        context.state().scan(cursor.prefix, cursor.getNextKey(), PAGE_SIZE, OffsetValue.parser());
    List<Key> keys = page.entries().stream().map(BufferedStore.Entry::key).toList();
    for (Key key : keys) {
      // An eviction can request an entry that the cursor has just passed.
      cursor.seek(key);
      if (cursor.isDelegated(key)) {
        return;
      }
      LaneHead head = LaneHead.parseKey(key);
      if (tryLoad(head, Replacement.EXPIRED)) {
        continue;
      }
      if (lanes.isOfScatteredStream(head)) {
        // No prefix has that stream's entries, so waiting here would block those in between.
        cursor.skipEntry(key, context.getMonotonicNs() + SKIPPED_PASS_PAUSE_NS);
        isRecovered = true;
      } else {
        cursor.blockedHead = head;
        cursor.delegateFrom(key, lanes.getContendedLevel(head));
        return;
      }
    }
    if (page.nextKey() == null || keys.size() < MIN_DELEGATED_COUNT) {
      cursor.seek(page.nextKey());
    } else if (context.isBeyondHorizon(LaneHead.parseKey(keys.getLast()).getDueAtMs())) {
      cursor.seek(LaneHead.getPrefix(keys.getLast(), Level.ACCOUNT).getPrefixEnd());
    } else {
      Key nextKey = keys.getLast().getSuccessor();
      cursor.seek(nextKey);
      cursor.delegateFrom(
          nextKey, getSharedLevel(keys.get(keys.size() - MIN_DELEGATED_COUNT), keys.getLast()));
    }
  }

  private static Level getSharedLevel(Key first, Key second) {
    Level shared = Level.STREAM;
    while (!LaneHead.getPrefix(first, shared).equals(LaneHead.getPrefix(second, shared))) {
      shared = shared.getPrevious();
    }
    return shared;
  }
}
