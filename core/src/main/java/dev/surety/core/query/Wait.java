package dev.surety.core.query;

import dev.surety.core.leader.WakeQueue;
import dev.surety.core.record.EventFilter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.WaitRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One waiting request, and what its events have caused up to the position of its scan. */
final class Wait {
  /** How many outcomes a response can name. */
  static final int MAX_LISTED_COUNT = 1000;

  private static final int BASE_BYTES = 1024;

  /** An offset in {@link #offsets}, and its entry in a {@link CauseScan}. */
  private static final int OFFSET_BYTES = 160;

  final String stream;
  final WaitRequest request;
  final Consumer<PartitionResponse> onResponse;
  final long sequence;
  final long deadlineNs;

  /** Of the events and, if the request waits for outcomes, of their consequences. Ascending. */
  final List<Long> offsets = new ArrayList<>();

  /** Of the events that those have sent, which can arrive in this stream. See EmitChains. */
  final Set<Long> chainIds = new HashSet<>();

  final List<Long> settledOffsets = new ArrayList<>();
  long openCount;
  long outcomeCount;

  /** Whether it has an outcome or a note. The stream's head says if a restore could change one. */
  boolean needsArchive;

  long reservedBytes;
  @Nullable CauseScan scan;
  WakeQueue.@Nullable Wake timeout;

  /** The processor that has yet to pass {@link #blockingOffset}, or null. */
  @Nullable String blockingProcessorId;

  long blockingOffset;

  /** By processor index: the highest of {@link #offsets} whose record it declares, or -1. */
  private final long[] declaredOffsets;

  Wait(
      String stream,
      WaitRequest request,
      Consumer<PartitionResponse> onResponse,
      long sequence,
      long deadlineNs,
      int processorCount) {
    this.stream = stream;
    this.request = request;
    this.onResponse = onResponse;
    this.sequence = sequence;
    this.deadlineNs = deadlineNs;
    // A state includes an event only together with all earlier ones, whatever their types are.
    declaredOffsets = new long[isForState() ? 0 : processorCount];
    Arrays.fill(declaredOffsets, -1);
    for (int index = 0; index < request.getOffsetRangesCount(); index += 2) {
      LongStream.range(request.getOffsetRanges(index), request.getOffsetRanges(index + 1))
          .forEach(offsets::add);
    }
  }

  boolean isForState() {
    return !request.getStateProcessorId().isEmpty();
  }

  long estimateBytes() {
    return BASE_BYTES + (long) OFFSET_BYTES * (offsets.size() + chainIds.size());
  }

  /** Takes each record of its events and their consequences once, in ascending order. */
  void addRecord(long offset, StreamRecord record, List<ProcessorDefinition> processors) {
    for (int index = 0; index < declaredOffsets.length; index++) {
      // The counts of discarded timers cover the whole import, also its earlier requests.
      if (record.getImported() || EventFilter.matches(processors.get(index), record)) {
        declaredOffsets[index] = offset;
      }
    }
    if (record.hasObligationRecorded()) {
      openCount++;
    } else if (record.hasObligationSettled()) {
      ObligationSettled settled = record.getObligationSettled();
      openCount--;
      if (++outcomeCount <= MAX_LISTED_COUNT) {
        settledOffsets.add(settled.getObligationOffset());
      }
    }
    needsArchive |= record.hasObligationSettled() || record.hasObligationNote();
  }

  void addConsequence(long offset) {
    // The events of a repeated append need not be adjacent.
    offsets.add(-Collections.binarySearch(offsets, offset) - 1, offset);
  }

  /** Returns the highest offset that the processor of {@code checkpoint} has to pass, or -1. */
  long getRequiredOffset(Checkpoint checkpoint, int processorIndex) {
    long lastOffset = offsets.getLast();

    if (processorIndex >= declaredOffsets.length) {
      return lastOffset; // It was registered after the request.
    }
    // After a deploy, the code that gets these records may declare any of them.
    long handoverOffset =
        checkpoint.getHandoverEndOffset() > offsets.getFirst()
            ? Math.min(lastOffset, checkpoint.getHandoverEndOffset() - 1)
            : -1;
    return Math.max(declaredOffsets[processorIndex], handoverOffset);
  }
}
