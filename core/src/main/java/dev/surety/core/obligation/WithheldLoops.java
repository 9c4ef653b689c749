package dev.surety.core.obligation;

import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;

/**
 * A processor that answers each outcome would loop on withheld work, so the end of a long chain
 * stays open for a while. It must neither block its lane nor escape the operator's list, so other
 * work of its stream and each decision end that delay. A loop can cause neither by itself.
 */
public final class WithheldLoops {
  /** Bounds the work of one command. The next one continues. */
  private static final int MAX_SCAN_COUNT = 256;

  private WithheldLoops() {}

  static void recordDelay(StreamWriter stream, long offset) {
    if (stream.state.isApplying(Rule.WITHHELD_LOOPS) && stream.getWithheldLoopOffset() < 0) {
      stream.setWithheldLoopOffset(offset);
    }
  }

  /**
   * Gives the stream's delayed obligations their outcome, which lists them as withheld.
   *
   * @param restartsCount whether their chains may continue as far as a new one, or by one step
   */
  public static void endDelays(StreamWriter stream, boolean restartsCount) {
    long firstOffset = stream.getWithheldLoopOffset();
    if (firstOffset < 0) {
      return;
    }
    BufferedStore.Page<OpenObligation> page =
        stream.state.scan(
            stream.keys.createKey(Table.OPEN_OBLIGATIONS),
            stream.keys.createKey(Table.OPEN_OBLIGATIONS, firstOffset),
            MAX_SCAN_COUNT,
            OpenObligation.parser());
    stream.setWithheldLoopOffset(
        page.nextKey() == null ? -1 : StreamKeys.parseOffset(page.nextKey()));
    for (BufferedStore.Entry<OpenObligation> entry : page.entries()) {
      // One that a backup has can have been sent, and gets its lookup first.
      if (entry.value().getInWithheldLoop() && entry.value().getRecordedAgain()) {
        settleObligation(stream, StreamKeys.parseOffset(entry.key()), restartsCount);
      }
    }
  }

  private static void settleObligation(StreamWriter stream, long offset, boolean restartsCount) {
    if (restartsCount) {
      StreamRecord record = stream.state.log.getStoredRecord(stream.keys, offset);
      stream.replaceRecord(offset, record.toBuilder().clearWithheldDepth());
    }
    // It is read again, because the outcome of its predecessor has changed its links.
    ObligationWriter.settleObligation(
        stream,
        offset,
        stream.state.getOpenObligation(stream.keys, offset),
        WithheldApplier.WITHHELD_OUTCOME);
  }
}
