package dev.surety.core.query;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WakeQueue;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.TrimmedException;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Limits;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads pages of a stream, and holds the reads of live tails until there is a record. */
final class RecordReader {
  /** Beyond this, a stream gets only one. The nodes' limits of live tails bound those. */
  private static final int MAX_WAITER_COUNT = 65_536;

  private static final int MAX_WAIT_MS = 60_000;

  private record Range(long fromOffset, int limit, int maxBytes) {}

  private static final class Waiter {
    final Range range;
    final Consumer<PartitionResponse> onResponse;
    WakeQueue.@Nullable Wake timeout;

    Waiter(Range range, Consumer<PartitionResponse> onResponse) {
      this.range = range;
      this.onResponse = onResponse;
    }
  }

  private final LeaderContext context;
  private final Map<String, Set<Waiter>> waiters = new LinkedHashMap<>();
  private final SequencedSet<String> markedStreams = new LinkedHashSet<>();
  private int waiterCount;

  RecordReader(LeaderContext context) {
    this.context = context;
  }

  void readRecords(StreamKeys keys, ReadRequest request, Consumer<PartitionResponse> onResponse) {
    long endOffset = context.state().getHead(keys).getNextOffset();
    long fromOffset = request.getFromOffset();
    if (fromOffset < 0) {
      fromOffset = Math.max(context.state().log.getFirstOffset(keys), endOffset + fromOffset);
    }
    int limit = Math.clamp(request.getLimit(), 0, Limits.MAX_PAGE_SIZE);
    var range = new Range(fromOffset, limit, request.getMaxBytes());
    if (fromOffset < endOffset || request.getWaitMs() <= 0) {
      onResponse.accept(readPage(keys, range));
    } else if (waiterCount >= MAX_WAITER_COUNT && waiters.containsKey(keys.getStream())) {
      onResponse.accept(
          Responses.createError(
              ErrorCode.ERROR_CODE_OVERLOADED,
              "live tails: the limit is " + MAX_WAITER_COUNT + " for one partition"));
    } else {
      var waiter = new Waiter(range, onResponse);
      waiters.computeIfAbsent(keys.getStream(), stream -> new LinkedHashSet<>()).add(waiter);
      waiterCount++;
      waiter.timeout =
          context.scheduleAfter(
              Math.min(request.getWaitMs(), MAX_WAIT_MS),
              () -> answerWaiter(keys.getStream(), waiter, readPage(keys, range)));
    }
  }

  void markStream(String stream) {
    if (waiterCount > 0 && waiters.containsKey(stream)) {
      markedStreams.add(stream);
    }
  }

  void answerWaiters() {
    if (waiterCount > 0) {
      context.batcher().getPacer().endDeferralIf(waiters::containsKey);
    }
    while (!markedStreams.isEmpty()) {
      var keys = new StreamKeys(markedStreams.removeFirst());
      long endOffset = context.state().getHead(keys).getNextOffset();
      // The tails of one stream usually wait at one offset, so they share a page.
      Map<Range, PartitionResponse> pages = new HashMap<>();
      for (Waiter waiter : List.copyOf(waiters.getOrDefault(keys.getStream(), Set.of()))) {
        if (waiter.range.fromOffset() < endOffset
            || context.state().getErasures().isErased(keys.getStream())) {
          answerWaiter(
              keys.getStream(),
              waiter,
              pages.computeIfAbsent(waiter.range, range -> readPage(keys, range)));
        }
      }
    }
  }

  void close() {
    waiters.values().forEach(set -> set.forEach(w -> w.onResponse.accept(Responses.NOT_LEADER)));
    waiters.clear();
  }

  /** The page is read first. If that fails, the waiter remains and {@link #close} answers it. */
  private void answerWaiter(String stream, Waiter waiter, PartitionResponse page) {
    Set<Waiter> streamWaiters = waiters.get(stream);
    if (streamWaiters != null && streamWaiters.remove(waiter)) {
      waiterCount--;
      if (streamWaiters.isEmpty()) {
        waiters.remove(stream);
      }
    }
    if (waiter.timeout != null) {
      context.wakes().cancel(waiter.timeout);
    }
    waiter.onResponse.accept(page);
  }

  private PartitionResponse readPage(StreamKeys keys, Range range) {
    if (context.state().getErasures().isErased(keys.getStream())) {
      return Responses.ERASED;
    }
    long fromOffset = range.fromOffset();
    StreamHead head = context.state().getHead(keys);
    if (fromOffset < head.getFirstOffset()) {
      return Responses.createError(new TrimmedException(fromOffset, head.getFirstOffset()));
    }
    long endOffset = head.getNextOffset();
    ReadResponse.Builder page =
        ReadResponse.newBuilder()
            .setFirstOffset(fromOffset)
            .setEndOffset(endOffset)
            .setRetainedOffset(head.getFirstOffset())
            .setLastTrimmedDigest(head.getTrim().getLastRecordDigest());
    if (fromOffset < endOffset) {
      long pageEndOffset = Math.min(endOffset, fromOffset + range.limit());
      boolean hasByteLimit = range.maxBytes() > 0;
      long maxBytes =
          hasByteLimit
              ? Math.min(range.maxBytes(), Responses.MAX_PAGE_BYTES)
              : Responses.MAX_PAGE_BYTES;
      List<StreamRecord> records =
          context.state().log.getRecords(keys, fromOffset, pageEndOffset, maxBytes);
      // Only the last record can cross the limit.
      if (hasByteLimit
          && records.stream().mapToLong(StreamRecord::getSerializedSize).sum() > range.maxBytes()) {
        records = records.subList(0, records.size() - 1);
      }
      page.addAllRecords(records);
    }
    return PartitionResponse.newBuilder().setRead(page).build();
  }
}
