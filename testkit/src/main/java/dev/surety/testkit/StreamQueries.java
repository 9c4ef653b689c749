package dev.surety.testkit;

import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerFired;
import dev.surety.protocol.TimerPage;
import dev.surety.protocol.TimerView;
import dev.surety.protocol.WaitRequest;
import dev.surety.protocol.WaitResponse;
import dev.surety.protocol.WaitStatus;
import dev.surety.sdk.Timer;
import dev.surety.worker.host.HostEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The kit's reads of timers and waits. */
final class StreamQueries {
  private static final int PAGE_SIZE = 1000;

  private StreamQueries() {}

  static List<Timer> listTimers(MemoryNode node, String stream) {
    List<Timer> timers = new ArrayList<>();
    TimerPage page = TimerPage.getDefaultInstance();
    do {
      var request =
          ListTimersRequest.newBuilder().setLimit(PAGE_SIZE).setPageToken(page.getNextPageToken());
      page =
          node.sendRequest(PartitionRequest.newBuilder().setStream(stream).setListTimers(request))
              .getTimers();
      page.getTimersList().forEach(view -> timers.add(convertTimer(view)));
    } while (!page.getNextPageToken().isEmpty());
    timers.sort(Comparator.comparing(Timer::dueAt));
    return timers;
  }

  /** Returns the offsets of the event's obligations, or nothing while it is not settled. */
  static Optional<Set<Long>> findSettledOffsets(MemoryNode node, String stream, long offset) {
    var request =
        WaitRequest.newBuilder()
            .addOffsetRanges(offset)
            .addOffsetRanges(offset + 1)
            .setSettled(true)
            .setTimeoutMs(1);
    WaitResponse response =
        node.sendWait(PartitionRequest.newBuilder().setStream(stream).setWait(request).build());
    if (response.getOutcomeCount() > response.getSettledOffsetsCount()) {
      throw new IllegalStateException(
          "offset %d: has caused %d outcomes, but a wait lists only %d. Call getOutcomes instead"
              .formatted(offset, response.getOutcomeCount(), response.getSettledOffsetsCount()));
    }
    return response.getStatus() == WaitStatus.WAIT_STATUS_COMPLETE
        ? Optional.of(Set.copyOf(response.getSettledOffsetsList()))
        : Optional.empty();
  }

  /** Parses the event that the timer will become. */
  private static Timer convertTimer(TimerView view) {
    PendingTimer timer = view.getTimer();
    StreamRecord record =
        StreamRecord.newBuilder()
            .setTimerFired(
                TimerFired.newBuilder()
                    .setName(view.getName())
                    .setDataJson(timer.getDataJson())
                    .setDueAtMs(timer.getDueAtMs())
                    .setDueAtRoundingNs(timer.getDueAtRoundingNs()))
            .build();
    DeliveredEvent event =
        DeliveredEvent.newBuilder()
            .setEvent(RecordEvents.toEvent(view.getStream(), 0, record))
            .build();
    return new HostEvent(view.getStream(), event).timer().orElseThrow();
  }
}
