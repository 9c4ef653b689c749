package dev.surety.core.query;

import dev.surety.core.leader.UnconfirmedTimers;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.TimerPage;
import dev.surety.protocol.TimerReference;

/**
 * Lists pending or discarded timers, in the order of their streams' hashes, processors and names.
 */
final class TimerLister {
  /** Timers that one request reads, so that it cannot stall the partition. */
  private static final int MAX_SCAN_COUNT = 2048;

  private TimerLister() {}

  static PartitionResponse listTimers(
      PartitionState state, StreamKeys scope, ListTimersRequest request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_SCAN_COUNT);
    var entries =
        state.scan(
            ObligationQueries.createPrefix(
                scope, request.getDiscarded() ? Table.DISCARDED_TIMERS : Table.TIMERS),
            Responses.parsePageToken(request.getPageToken()),
            request.getSelector().getSerializedSize() > 0 ? MAX_SCAN_COUNT : limit + 1,
            PendingTimer.parser());
    TimerPage.Builder page = TimerPage.newBuilder();
    Key nextKey = entries.nextKey();
    long byteCount = 0;
    for (var entry : entries.entries()) {
      if (page.getTimersCount() == limit || byteCount >= Responses.MAX_PAGE_BYTES) {
        nextKey = entry.key();
        break;
      }
      String stream = StreamKeys.parseStream(entry.key());
      TimerReference timer =
          TimerReference.newBuilder()
              .setProcessorId(StreamKeys.parseScope(entry.key()))
              .setName(StreamKeys.parseName(entry.key()))
              .setDueAtMs(entry.value().getDueAtMs())
              .build();
      // The timers of a removed processor never fire.
      if (Selectors.matchesTimer(request.getSelector(), stream, timer)
          && !state.isRemoved(timer.getProcessorId())) {
        byteCount += entry.value().getSerializedSize();
        page.addTimersBuilder()
            .setStream(stream)
            .setProcessorId(timer.getProcessorId())
            .setName(timer.getName())
            .setTimer(entry.value())
            .setUnconfirmed(UnconfirmedTimers.isUnconfirmed(state, entry));
      }
    }
    return PartitionResponse.newBuilder()
        .setTimers(page.setNextPageToken(Responses.createPageToken(nextKey)))
        .build();
  }
}
