package dev.surety.core.query;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.WaitStatus;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The waits of one stream. A change of the stream costs its new records and the waits that it
 * concerns, however many others there are. A wait needs no stored state, so it can start on any
 * leader and at any time after its append.
 */
final class StreamWaits {
  /** What becomes of a wait. */
  interface Listener {
    /** Returns false if the wait has outgrown the memory, and has been answered. */
    boolean reserveMemory(Wait wait);

    void finishWait(Wait wait, WaitStatus status);
  }

  /** What one step may read. A record counts once more for each {@link #RECORD_BYTES}. */
  private static final int STEP_RECORD_COUNT = 256;

  private static final int RECORD_BYTES = 4 << 10;
  private static final int STEP_WAIT_COUNT = 64;
  private static final Comparator<Wait> BY_BLOCKING_OFFSET =
      Comparator.<Wait>comparingLong(wait -> wait.blockingOffset)
          .thenComparingLong(wait -> wait.sequence);

  final StreamKeys keys;
  final Set<Wait> waits = new LinkedHashSet<>();

  private final PartitionState state;
  private final Listener listener;

  /** By position. All but the last are catching up, and join the next one that they reach. */
  private final NavigableMap<Long, CauseScan> scans = new TreeMap<>();

  private final Map<String, NavigableSet<Wait>> blockedWaits = new LinkedHashMap<>();
  private final SequencedSet<Wait> changedWaits = new LinkedHashSet<>();

  StreamWaits(PartitionState state, StreamKeys keys, Listener listener) {
    this.state = state;
    this.keys = keys;
    this.listener = listener;
  }

  void addWait(Wait wait, StreamHead head) {
    waits.add(wait);
    changedWaits.add(wait);
    boolean needsRecords =
        wait.request.getSettled() || (!wait.isForState() && !areProcessed(wait, head));
    if (needsRecords) {
      long offset = Math.min(wait.offsets.getFirst(), head.getNextOffset());
      scans.computeIfAbsent(offset, CauseScan::new).addWait(wait);
    }
  }

  void removeWait(Wait wait) {
    waits.remove(wait);
    changedWaits.remove(wait);
    unblockWait(wait);
    leaveScan(wait);
  }

  /** Does a bounded amount of work, and returns it in records and waits. 0 if there was none. */
  int runStep(StreamHead head) {
    long endOffset = head.getNextOffset();
    // The oldest scan collects the others, so that all take one pass. New waits do not wait for it.
    int cost =
        advanceScans(endOffset, /* newestFirst= */ true)
            + advanceScans(endOffset, /* newestFirst= */ false);
    CauseScan current = scans.get(endOffset);
    if (current != null) {
      changedWaits.addAll(current.deferredWaits);
      current.deferredWaits.clear();
    }
    blockedWaits.forEach(
        (processorId, blocked) -> {
          long passedOffset = getPassedOffset(head, processorId);
          while (!blocked.isEmpty() && blocked.first().blockingOffset < passedOffset) {
            changedWaits.add(blocked.first());
            blocked.removeFirst().blockingProcessorId = null;
          }
        });
    for (int count = 0; count < STEP_WAIT_COUNT && !changedWaits.isEmpty(); count++, cost += 4) {
      checkWait(changedWaits.removeFirst(), head);
    }
    return cost;
  }

  boolean hasWork(StreamHead head) {
    return !changedWaits.isEmpty() || scans.lowerKey(head.getNextOffset()) != null;
  }

  /** Finishes {@code wait} if its condition holds, and otherwise files it under what it lacks. */
  void checkWait(Wait wait, StreamHead head) {
    unblockWait(wait);
    if (!listener.reserveMemory(wait)) {
      return;
    }
    CauseScan scan = wait.scan;
    if (scan != null && !wait.request.getSettled() && scan.nextOffset > wait.offsets.getLast()) {
      leaveScan(wait);
    } else if (scan != null
        && (scan.nextOffset < head.getNextOffset() || scan.nextOffset <= wait.offsets.getLast())) {
      scan.deferredWaits.add(wait);
      return;
    }
    if (wait.openCount > 0) {
      return; // The scan reports each outcome.
    }
    List<String> pendingIds = listPendingProcessors(wait, head);
    if (pendingIds.isEmpty()) {
      listener.finishWait(wait, WaitStatus.WAIT_STATUS_COMPLETE);
      return;
    }
    String processorId = pendingIds.getFirst();
    wait.blockingProcessorId = processorId;
    wait.blockingOffset = getRequiredOffset(wait, head, processorId);
    blockedWaits.computeIfAbsent(processorId, key -> new TreeSet<>(BY_BLOCKING_OFFSET)).add(wait);
  }

  List<String> listPendingProcessors(Wait wait, StreamHead head) {
    Stream<String> ids =
        wait.isForState()
            ? Stream.of(wait.request.getStateProcessorId())
            : head.getCheckpointsList().stream().map(Checkpoint::getProcessorId);
    return ids.filter(id -> getPassedOffset(head, id) <= getRequiredOffset(wait, head, id))
        .toList();
  }

  private boolean areProcessed(Wait wait, StreamHead head) {
    long lastOffset = wait.offsets.getLast();
    return lastOffset < head.getNextOffset()
        && head.getCheckpointsList().stream()
            .allMatch(
                checkpoint -> getPassedOffset(head, checkpoint.getProcessorId()) > lastOffset);
  }

  private long getRequiredOffset(Wait wait, StreamHead head, String processorId) {
    return wait.isForState()
        ? wait.offsets.getLast()
        : wait.getRequiredOffset(
            Checkpoints.getCheckpoint(head, processorId), state.getProcessorIndex(processorId));
  }

  /** While a state is rebuilt, it counts as empty. */
  private long getPassedOffset(StreamHead head, String processorId) {
    Checkpoint checkpoint = Checkpoints.getCheckpoint(head, processorId);
    if (state.isRemoved(processorId)) {
      return head.getNextOffset();
    }
    // The registration of a processor can reach the node that has the request before this
    // partition.
    if (checkpoint.getProcessorId().isEmpty()
        && state.getConfiguration().getProcessorsList().stream()
            .noneMatch(each -> each.getId().equals(processorId))) {
      return 0;
    }
    return checkpoint.getCursor() < checkpoint.getRebuildUntilOffset()
        ? 0
        : Checkpoints.getNextOffset(head, checkpoint);
  }

  private int advanceScans(long endOffset, boolean newestFirst) {
    int cost = 0;
    long pageOffset = 0;
    List<StreamRecord> page = List.of();
    while (cost < STEP_RECORD_COUNT / 2 && scans.lowerKey(endOffset) != null) {
      CauseScan scan = (newestFirst ? scans.lowerEntry(endOffset) : scans.firstEntry()).getValue();
      StreamRecord record = null;
      if (!state.log.isTrimmed(keys, scan.nextOffset)) {
        if (cost == 0) {
          pageOffset = scan.nextOffset;
          page = readPage(pageOffset, endOffset);
        }
        long index = scan.nextOffset - pageOffset;
        record =
            index >= 0 && index < page.size()
                ? page.get((int) index)
                : state.log.findStoredRecord(keys, scan.nextOffset);
      }
      cost += 1 + (record == null ? 0 : record.getSerializedSize() / RECORD_BYTES);
      if (record == null || CauseScan.lacksCause(record)) {
        List.copyOf(scan.waits)
            .forEach(wait -> listener.finishWait(wait, WaitStatus.WAIT_STATUS_UNKNOWN));
        continue;
      }
      scans.remove(scan.nextOffset);
      scan.addRecord(record, state.getConfiguration().getProcessorsList(), changedWaits);
      scans.merge(scan.nextOffset, scan, CauseScan::mergeScans);
    }
    return cost;
  }

  /** Returns about as many records as half a step takes, if a range scan is the faster read. */
  private List<StreamRecord> readPage(long offset, long endOffset) {
    int count = (int) Math.min(STEP_RECORD_COUNT / 2, endOffset - offset);
    return state.log.scanStoredRecords(
        keys, offset, count, (long) count * RECORD_BYTES, UnaryOperator.identity());
  }

  private void leaveScan(Wait wait) {
    CauseScan scan = wait.scan;
    if (scan != null) {
      scan.removeWait(wait);
      if (scan.waits.isEmpty()) {
        scans.remove(scan.nextOffset);
      }
    }
  }

  private void unblockWait(Wait wait) {
    if (wait.blockingProcessorId != null) {
      Objects.requireNonNull(blockedWaits.get(wait.blockingProcessorId)).remove(wait);
      wait.blockingProcessorId = null;
    }
  }
}
