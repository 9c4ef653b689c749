package dev.surety.core.query;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads a stream forward for any number of waits, and gives each the records that its events have
 * caused. Every record names its cause, which precedes it, so one pass finds them all.
 */
final class CauseScan {
  private static final long NO_CAUSE = Long.MAX_VALUE;

  final Set<Wait> waits = new LinkedHashSet<>();

  /** The waits that have changed, and are checked once this scan is at the stream's end. */
  final Set<Wait> deferredWaits = new LinkedHashSet<>();

  /** The first record that is not read. */
  long nextOffset;

  /** Also by the negative ids in {@link Wait#chainIds}. */
  private final Map<Long, List<Wait>> waitsByOffset = new HashMap<>();

  CauseScan(long nextOffset) {
    this.nextOffset = nextOffset;
  }

  /** Whether release 0.1.0 has emitted {@code record}, without naming its cause. */
  static boolean lacksCause(StreamRecord record) {
    return record.hasOriginTimeMs() && !record.hasEmitRootOffset();
  }

  void addWait(Wait wait) {
    wait.scan = this;
    waits.add(wait);
    wait.offsets.forEach(offset -> indexWait(offset, wait));
    wait.chainIds.forEach(chainId -> indexWait(chainId, wait));
  }

  void removeWait(Wait wait) {
    wait.scan = null;
    waits.remove(wait);
    deferredWaits.remove(wait);
    wait.offsets.forEach(offset -> unindexWait(offset, wait));
    wait.chainIds.forEach(chainId -> unindexWait(chainId, wait));
  }

  /** Joins two scans with the same position. */
  static CauseScan mergeScans(CauseScan first, CauseScan second) {
    if (first.waitsByOffset.size() < second.waitsByOffset.size()) {
      return mergeScans(second, first);
    }
    second.waits.forEach(first::addWait);
    first.deferredWaits.addAll(second.deferredWaits);
    return first;
  }

  /**
   * Takes the record at {@link #nextOffset}, and adds the waits that it concerns to {@code
   * changed}.
   */
  void addRecord(StreamRecord record, List<ProcessorDefinition> processors, Set<Wait> changed) {
    long offset = nextOffset++;
    for (Wait wait : waitsByOffset.getOrDefault(offset, List.of())) {
      wait.addRecord(offset, record, processors);
      changed.add(wait);
    }
    for (Wait wait : waitsByOffset.getOrDefault(getCauseOffset(record), List.of())) {
      if (wait.request.getSettled()) {
        wait.addConsequence(offset);
        indexWait(offset, wait);
        long chainId = record.getObligationRecorded().getLineage().getChainId();
        if (chainId < 0 && wait.chainIds.add(chainId)) {
          indexWait(chainId, wait);
        }
        wait.addRecord(offset, record, processors);
        changed.add(wait);
      }
    }
  }

  private void indexWait(Long offset, Wait wait) {
    waitsByOffset.computeIfAbsent(offset, key -> new ArrayList<>(1)).add(wait);
  }

  private void unindexWait(Long offset, Wait wait) {
    waitsByOffset.computeIfPresent(
        offset, (key, list) -> list.remove(wait) && list.isEmpty() ? null : list);
  }

  /** A wait follows no timer. The root of a received event is the id of its chain. */
  private static long getCauseOffset(StreamRecord record) {
    return switch (record.getBodyCase()) {
      case EVENT -> record.hasEmitRootOffset() ? record.getEmitRootOffset() : NO_CAUSE;
      case OBLIGATION_RECORDED -> record.getObligationRecorded().getSourceOffset();
      case OBLIGATION_SETTLED -> record.getObligationSettled().getObligationOffset();
      case OBLIGATION_NOTE -> record.getObligationNote().getObligationOffset();
      case PROCESSOR_PARKED -> record.getProcessorParked().getEventOffset();
      case TIMER_FIRED, OPERATOR_ACTION, BODY_NOT_SET -> NO_CAUSE;
    };
  }
}
