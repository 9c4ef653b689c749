package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Command;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ReviewObligation;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Withdraws obligations on time, wherever they are in their lanes, from {@link Table#DEADLINES}.
 */
final class DeadlineRunner {
  private static final int PAGE_SIZE = 512;
  private static final Key FIRST_KEY = Table.DEADLINES.createKey(0, new byte[0]);
  private static final Key LAST_KEY = Table.DEADLINES.createKey(Long.MAX_VALUE, new byte[0]);

  private final LeaderContext context;
  private final Runnable onDue;

  /** Each earlier entry has a review. Scans start here, behind the tombstones of those entries. */
  private Key nextKey = FIRST_KEY;

  private long nextDueMs;
  private int inFlightCount;

  /**
   * @param onDue runs when a deadline may have passed
   */
  DeadlineRunner(LeaderContext context, Runnable onDue) {
    this.context = context;
    this.onDue = onDue;
  }

  void markDeadline(String stream, long offset, OpenObligation obligation) {
    if (ObligationIndexes.hasPendingDeadline(obligation)
        && obligation.getExpiresAtMs() <= nextDueMs) {
      Key key = ObligationIndexes.createDeadlineKey(new StreamKeys(stream), offset, obligation);
      seek(key.compareTo(nextKey) < 0 ? key : nextKey);
    }
  }

  /** Handles the deadline of an obligation that the index may lack. */
  void checkUnindexed(String stream, long offset, OpenObligation obligation) {
    if (ObligationIndexes.hasPendingDeadline(obligation)
        && obligation.getExpiresAtMs() <= context.getWallMs()
        && !context.batcher().hasFullBatch()
        && !context.barrier().awaitsConfirmation()) {
      submitReview(stream, offset);
    } else {
      markDeadline(stream, offset, obligation);
    }
  }

  void startRescan() {
    seek(FIRST_KEY);
  }

  /** Returns the wall time at which there is more to do. */
  long submitDueReviews(long nowMs) {
    if (nextDueMs <= nowMs && mayPropose()) {
      onDue.run();
      submitPage(nowMs);
    }
    // The next applied entry runs this again.
    return nextDueMs > nowMs || mayPropose() ? nextDueMs : Long.MAX_VALUE;
  }

  private boolean mayPropose() {
    return inFlightCount == 0 && !context.batcher().hasFullBatch();
  }

  private void submitPage(long nowMs) {
    BufferedStore.Page<OffsetValue> page =
        context.state().scan(Table.DEADLINES.createKey(), nextKey, PAGE_SIZE, OffsetValue.parser());
    for (BufferedStore.Entry<OffsetValue> entry : page.entries()) {
      seek(entry.key());
      if (nextDueMs > nowMs) {
        return;
      }
      byte[] bytes = entry.key().getBytes();
      var obligationKey = new Key(Arrays.copyOfRange(bytes, 1 + Long.BYTES, bytes.length));
      submitReview(StreamKeys.parseStream(obligationKey), StreamKeys.parseOffset(obligationKey));
    }
    seek(page.nextKey() == null ? LAST_KEY : page.nextKey());
  }

  private void seek(Key key) {
    nextKey = key;
    nextDueMs = ByteBuffer.wrap(key.getBytes()).getLong(1);
  }

  private void submitReview(String stream, long offset) {
    inFlightCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder()
                .setStream(stream)
                .setReviewObligation(ReviewObligation.newBuilder().setOffset(offset)),
            result -> inFlightCount--);
  }
}
