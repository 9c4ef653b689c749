package dev.surety.core.obligation;

import com.google.protobuf.ByteString;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.IndexObligations;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.Rule;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maintains {@link Table#LANE_HEADS} and {@link Table#DEADLINES}. Each entry is a function of one
 * value in {@link Table#OPEN_OBLIGATIONS}, so a stream's entries follow from its open obligations.
 */
public final class ObligationIndexes {
  private ObligationIndexes() {}

  /** Whether every open obligation has its entries. */
  public static boolean areComplete(PartitionState state) {
    return state.hasCommitted(Rule.OBLIGATION_INDEXES) && !state.getHeader().hasReindexFromKey();
  }

  public static boolean hasPendingDeadline(@Nullable OpenObligation obligation) {
    return obligation != null
        && obligation.hasExpiresAtMs()
        && !EffectRules.isWithdrawn(obligation);
  }

  /** Starts a pass over the open obligations, if there are any. */
  public static void requestReindex(PartitionState state, PartitionHeader.Builder header) {
    if (state.getProviderCounts().values().stream().anyMatch(each -> each.getOpenCount() > 0)) {
      header.setReindexFromKey(ByteString.EMPTY);
    }
  }

  /** Applies one page of that pass. The other commands index what they change meanwhile. */
  public static CommandResult applyPage(
      PartitionState state, IndexObligations command, StateObserver observer, long nowMs) {
    PartitionHeader header = state.getHeader();
    if (!header.hasReindexFromKey() || !header.getReindexFromKey().equals(command.getFromKey())) {
      return CommandResult.STALE;
    }
    for (IndexObligations.Entry entry : command.getEntriesList()) {
      var stream = new StreamWriter(state, entry.getStream(), observer, nowMs);
      indexObligation(stream, entry.getOffset());
    }
    state.setHeader(
        command.getNextKey().isEmpty()
            ? header.toBuilder().clearReindexFromKey().build()
            : header.toBuilder().setReindexFromKey(command.getNextKey()).build());
    return CommandResult.APPLIED;
  }

  /**
   * Must run before the stored obligation at {@code offset} is replaced by {@code next}.
   *
   * @param next null for a deletion
   */
  static void replaceEntries(StreamWriter stream, long offset, @Nullable OpenObligation next) {
    if (stream.state.hasCommitted(Rule.OBLIGATION_INDEXES)) {
      moveEntries(stream, offset, findStored(stream, offset), next);
    }
  }

  /** Deletes an erased stream's open obligation, which gets no outcome. */
  public static void discardObligation(StreamWriter stream, long offset) {
    OpenObligation stored = Objects.requireNonNull(findStored(stream, offset));
    moveEntries(stream, offset, stored, null);
    stream.store.delete(stream.keys.createKey(Table.OPEN_OBLIGATIONS, offset));
    ProviderCounts.Builder counts = stream.state.editCounts(stored.getProvider());
    counts.setOpenCount(counts.getOpenCount() - 1);
  }

  static void insertEntries(StreamWriter stream, long offset, OpenObligation recorded) {
    if (stream.state.hasCommitted(Rule.OBLIGATION_INDEXES)) {
      moveEntries(stream, offset, null, recorded);
    }
  }

  private static void moveEntries(
      StreamWriter stream,
      long offset,
      @Nullable OpenObligation old,
      @Nullable OpenObligation next) {
    LaneHead oldHead = LaneHead.findEntry(stream.keys.getStream(), old);
    LaneHead nextHead = LaneHead.findEntry(stream.keys.getStream(), next);
    if (!Objects.equals(oldHead, nextHead)) {
      if (oldHead != null) {
        stream.store.delete(oldHead.createKey());
      }
      if (nextHead != null) {
        stream.store.insert(nextHead.createKey(), StreamWriter.EMPTY_VALUE);
      }
    }
    // An obligation's expires_at_ms never changes.
    if (old != null && hasPendingDeadline(old) && !hasPendingDeadline(next)) {
      stream.store.delete(createDeadlineKey(stream.keys, offset, old));
    } else if (next != null && hasPendingDeadline(next) && !hasPendingDeadline(old)) {
      stream.store.insert(createDeadlineKey(stream.keys, offset, next), StreamWriter.EMPTY_VALUE);
    }
  }

  private static void indexObligation(StreamWriter stream, long offset) {
    OpenObligation stored = findStored(stream, offset);
    if (stored == null) {
      return;
    }
    if (hasPendingDeadline(stored)) {
      stream.store.put(createDeadlineKey(stream.keys, offset, stored), StreamWriter.EMPTY_VALUE);
    }
    if (!stored.hasPreviousOffset()) {
      LaneHead head = LaneHead.of(stream.keys.getStream(), stored);
      stream.store.put(head.createKey(), StreamWriter.EMPTY_VALUE);
      // A recovery withholds an obligation when it is read, and that makes a scheduled head due.
      OpenObligation current = stream.state.accountForRecovery(stream.keys, offset, stored);
      if (!head.equals(LaneHead.of(stream.keys.getStream(), current))) {
        ObligationWriter.storeObligation(stream, offset, current);
      }
    }
  }

  private static @Nullable OpenObligation findStored(StreamWriter stream, long offset) {
    return stream.store.get(
        stream.keys.createKey(Table.OPEN_OBLIGATIONS, offset), OpenObligation.parser());
  }

  public static Key createDeadlineKey(StreamKeys keys, long offset, OpenObligation obligation) {
    return Table.DEADLINES.createKey(
        obligation.getExpiresAtMs(), keys.createKey(Table.OPEN_OBLIGATIONS, offset).getBytes());
  }
}
