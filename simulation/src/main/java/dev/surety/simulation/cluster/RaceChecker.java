package dev.surety.simulation.cluster;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a timer or an outcome of {@link SimulatedBilling} raced after a restore, by the
 * rules of docs/effect-protocol.md and without the production code's search.
 */
final class RaceChecker {
  /** By stream, the lowest end offset that a restore has left. */
  private final Map<String, Long> restoredEndOffsets = new HashMap<>();

  /** By stream, the first offset in another processor's backlog before the current entry. */
  private final Map<String, Long> backlogOffsets = new HashMap<>();

  void recordRestore(String stream, long endOffset) {
    restoredEndOffsets.merge(stream, endOffset, Math::min);
  }

  /** Must precede each entry with a commit for {@code stream}, which can also end a backlog. */
  void recordBacklogs(String stream, PartitionState state) {
    backlogOffsets.put(stream, findBacklogOffset(state, new StreamKeys(stream)));
  }

  /** {@code state} is that after the entry which recorded the obligation at {@code offset}. */
  boolean hasRace(String stream, PartitionState state, long offset) {
    var keys = new StreamKeys(stream);
    long sourceOffset = state.getRecord(keys, offset).getObligationRecorded().getSourceOffset();
    StreamRecord source = state.getRecord(keys, sourceOffset);
    int recoveryCount = state.getConfiguration().getRecoveryCount();
    long backlogOffset =
        Math.min(
            backlogOffsets.getOrDefault(stream, Long.MAX_VALUE), findBacklogOffset(state, keys));
    boolean hasRace =
        backlogOffset < sourceOffset
            || listTimers(state, keys).stream()
                .filter(timer -> timer.getRecoveryCount() < recoveryCount)
                .anyMatch(timer -> timer.hasForgottenTime() || !isStoredTimer(source));
    for (long other = 0; other < state.getHead(keys).getNextOffset(); other++) {
      StreamRecord record = state.getRecord(keys, other);
      boolean isRestoredWork = record.getRecoveryCount() < recoveryCount;
      if (record.hasObligationRecorded()) {
        hasRace |=
            isRestoredWork && other != offset && state.findOpenObligation(keys, other) != null;
      } else if (record.getEvent().getType().equals(SimulatedProcessors.ORDER_TYPE)) {
        hasRace |= other < sourceOffset && record.getRecoveryCount() > source.getRecoveryCount();
      } else if (other != sourceOffset
          && other >= restoredEndOffsets.getOrDefault(stream, Long.MAX_VALUE)
          && record.getObligationSettled().getObligationOffset() != offset) {
        // Another processor can answer a later record with one that billing receives.
        hasRace |=
            isRestoredWork
                && (other > sourceOffset || isReceivedByBilling(record))
                && !(isStoredTimer(source) && isStoredTimer(record));
      }
    }
    return hasRace;
  }

  private static boolean isReceivedByBilling(StreamRecord record) {
    return record.hasObligationSettled()
        || record.getTimerFired().getProcessorId().equals(SimulatedBilling.ID);
  }

  private static boolean isStoredTimer(StreamRecord record) {
    return record.hasTimerFired() && record.getForgottenTime().getIsStoredTimer();
  }

  private static long findBacklogOffset(PartitionState state, StreamKeys keys) {
    return state.getHead(keys).getCheckpointsList().stream()
        .filter(checkpoint -> !checkpoint.getProcessorId().equals(SimulatedBilling.ID))
        .filter(checkpoint -> checkpoint.getCursor() < checkpoint.getPendingEnd())
        .mapToLong(Checkpoint::getCursor)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static List<PendingTimer> listTimers(PartitionState state, StreamKeys keys) {
    List<PendingTimer> timers = new ArrayList<>();
    Key prefix = keys.createKey(Table.TIMERS);
    for (Key from = prefix; from != null; ) {
      BufferedStore.Page<PendingTimer> page = state.scan(prefix, from, 100, PendingTimer.parser());
      page.entries().forEach(entry -> timers.add(entry.value()));
      from = page.nextKey();
    }
    return timers;
  }
}
