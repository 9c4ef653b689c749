package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.Event;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.Traceparent;
import java.util.HashMap;
import java.util.Map;

/** Checks the responses to appends and reads against the committed records. */
final class ResponseChecker {
  private final PromiseChecker checker;
  private final boolean hasTraces;
  private final Map<String, Long> acknowledgedEndOffsets = new HashMap<>();

  ResponseChecker(PromiseChecker checker, boolean hasTraces) {
    this.checker = checker;
    this.hasTraces = hasTraces;
  }

  long getAcknowledgedEndOffset(String stream) {
    return acknowledgedEndOffsets.getOrDefault(stream, 0L);
  }

  void clearHistory() {
    acknowledgedEndOffsets.clear();
  }

  void checkAcknowledgement(String stream, AppendRequest request, AppendResponse response) {
    for (int index = 0; index < request.getEventsCount(); index++) {
      long offset = response.getOffsets(index);
      require(
          offset < checker.getRecords(stream).size()
              && removeTrace(checker.getRecords(stream).get((int) offset).getEvent())
                  .equals(request.getEvents(index)),
          "acknowledged event is not at its offset",
          request.getEvents(index).getId());
      require(
          checker.getRecords(stream).get((int) offset).getImported() == request.getImported(),
          "wrong import flag",
          stream);
      acknowledgedEndOffsets.merge(stream, offset + 1, Math::max);
    }
  }

  void checkRead(String stream, long minEndOffset, ReadResponse response) {
    require(response.getEndOffset() >= minEndOffset, "stale read", stream);
    for (int index = 0; index < response.getRecordsCount(); index++) {
      StreamRecord expected =
          checker.getRecords(stream).get((int) response.getFirstOffset() + index);
      StreamRecord actual = response.getRecords(index);
      checker.archive.recordRead(stream, response.getFirstOffset() + index, actual);
      require(
          expected.getBodyCase() == actual.getBodyCase()
              && expected.getEvent().equals(actual.getEvent()),
          "read differs from the log",
          stream);
    }
  }

  /** No client sends a trace context, and only a leader that traces may add one. */
  private Event removeTrace(Event stored) {
    return hasTraces ? stored.toBuilder().removeAttributes(Traceparent.NAME).build() : stored;
  }
}
