package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.record.WireNames;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.WaitRequest;
import dev.surety.protocol.WaitResponse;
import dev.surety.protocol.WaitStatus;
import dev.surety.simulation.cluster.SimulatedProcessors.Order;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Clients that wait for their orders to be settled, and a collector of spans. It knows an order's
 * obligations from its data and their tags, and not from the causes that a wait follows.
 */
final class SimulatedWaits implements SpanSink {
  private final SimulatedCluster cluster;

  /** The appends that the main processor's registration has preceded. */
  private final Set<AppendRequest> processedAppends = new HashSet<>();

  final Map<String, Long> counts = new TreeMap<>();

  SimulatedWaits(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void exportSpan(Span span) {
    counts.merge("wait/span", 1L, Long::sum);
  }

  @Override
  public double getSampleRatio() {
    return 0.5;
  }

  void recordAppend(String stream, AppendRequest append) {
    if (!append.getImported()
        && append.getEvents(0).getType().equals(SimulatedProcessors.ORDER_TYPE)
        && cluster.checker.getState(stream).getConfiguration().getProcessorsList().stream()
            .anyMatch(processor -> processor.getId().equals(SimulatedProcessors.MAIN_ID))) {
      processedAppends.add(append);
    }
    counts.merge("wait/import_with_timers", append.getKeepsTimers() ? 1L : 0L, Long::sum);
  }

  /** Waits for the first event at once, and again later, when another node may lead. */
  void startWaits(SimulatedClients clients, String stream, AppendRequest append, long offset) {
    if (!processedAppends.remove(append)) {
      return;
    }
    Event event = append.getEvents(0);
    WaitRequest wait =
        WaitRequest.newBuilder()
            .addOffsetRanges(offset)
            .addOffsetRanges(offset + 1)
            .setSettled(true)
            .setTimeoutMs(5_000)
            .build();
    int restoreCount = cluster.checker.getRestoreCount();
    for (long delayNs : new long[] {0, cluster.timeline.drawNs(3_000)}) {
      cluster.timeline.schedule(
          delayNs,
          () -> {
            List<StreamRecord> records = cluster.checker.getRecords(stream);
            if (offset < records.size()
                && records.get((int) offset).getEvent().getId().equals(event.getId())) {
              clients.sendRequest(
                  PartitionRequest.newBuilder().setStream(stream).setWait(wait),
                  response -> {
                    if (response.hasWait() && restoreCount == cluster.checker.getRestoreCount()) {
                      checkResponse(stream, event, response.getWait());
                    }
                  });
            }
          });
    }
  }

  private void checkResponse(String stream, Event event, WaitResponse response) {
    counts.merge("wait/" + WireNames.getName(response.getStatus()), 1L, Long::sum);
    List<StreamRecord> records = cluster.checker.getRecords(stream);
    long orderedCount = 0;
    for (long offset : response.getSettledOffsetsList()) {
      ObligationRecorded recorded = records.get((int) offset).getObligationRecorded();
      orderedCount +=
          recorded.getRequest().getTag().startsWith(event.getId() + "/")
                  && !recorded.getRerun()
                  && !recorded.hasResubmittedFromOffset()
              ? 1
              : 0;
      int outcomeOffset =
          IntStream.range((int) offset, records.size())
              .filter(
                  index ->
                      records.get(index).hasObligationSettled()
                          && records.get(index).getObligationSettled().getObligationOffset()
                              == offset)
              .findFirst()
              .orElse(-1);
      require(outcomeOffset >= 0, "a wait reports an open obligation", recorded);
      cluster.checker.archive.recordRead(stream, outcomeOffset, records.get(outcomeOffset));
    }
    require(
        response.getStatus() != WaitStatus.WAIT_STATUS_COMPLETE
            || orderedCount == Order.decode(event.getData()).effects().size(),
        "a wait ends before its event is settled",
        event.getId());
  }
}
