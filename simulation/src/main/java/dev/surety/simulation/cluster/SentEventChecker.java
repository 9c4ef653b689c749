package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.Cause;
import dev.surety.protocol.Event;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks that each sent event is in its target once, in order, and only if its outcome says so. */
final class SentEventChecker {
  final Map<String, Long> counts = new TreeMap<>();

  private final PromiseChecker checker;

  SentEventChecker(PromiseChecker checker) {
    this.checker = checker;
  }

  /** Must follow {@link RestoreChecker#checkRecord}, and precede the addition of {@code record}. */
  void checkRecord(String stream, StreamRecord record) {
    String source = record.getEvent().getAttributesOrDefault("sourcestream", "");
    if (source.isEmpty()) {
      return;
    }
    Event event = record.getEvent();
    require(findEvent(stream, event.getId()) == null, "a sent event is repeated", event);
    List<StreamRecord> sourceRecords = checker.getRecords(source);
    int offset = findObligation(source, stream, event);
    require(offset >= 0, "an event arrives without an obligation", event);
    require(!checker.restores.isOld(source, offset), "an old event is sent", event);
    for (int earlier = 0; earlier < offset; earlier++) {
      ObligationRecorded recorded = sourceRecords.get(earlier).getObligationRecorded();
      require(
          !isSentTo(recorded, stream)
              || findOutcome(source, earlier) != null
              || hasEvent(stream, recorded),
          "a sent event overtakes an earlier one",
          event);
    }
    require(findOutcome(source, offset) == null, "an event arrives after its outcome", event);
    long causeOffset = sourceRecords.get(offset).getObligationRecorded().getSourceOffset();
    if (checker.restores.isOld(source, causeOffset)) {
      checker.restores.markOld(stream, checker.getRecords(stream).size());
      counts.merge("sent/old", 1L, Long::sum);
    }
  }

  void checkOutcome(String stream, ObligationSettled settled) {
    ObligationRecorded recorded =
        checker.getRecords(stream).get((int) settled.getObligationOffset()).getObligationRecorded();
    boolean isDelivered = hasEvent(settled.getTarget(), recorded);
    boolean isTrue =
        switch (settled.getOutcome().getCause()) {
          case CAUSE_NONE -> isDelivered;
          case CAUSE_DECLINED ->
              !isDelivered && findEvent(settled.getTarget(), recorded.getIdempotencyKey()) != null;
          case CAUSE_OUTCOME_UNKNOWN ->
              checker.restores.isOld(stream, settled.getObligationOffset());
          default -> false;
        };
    require(isTrue, "untrue outcome of a sent event", settled);
    Cause cause = settled.getOutcome().getCause();
    counts.merge("sent/" + (cause == Cause.CAUSE_NONE ? "fulfilled" : cause), 1L, Long::sum);
  }

  /** Requires that no history was lost: both halves of each delivery have survived. */
  void checkStream(String stream) {
    for (StreamRecord record : checker.getRecords(stream)) {
      ObligationSettled settled = record.getObligationSettled();
      if (SentEvents.isProvider(settled.getProvider())) {
        require(
            settled.getOutcome().getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED
                && findEvent(settled.getTarget(), settled.getIdempotencyKey()) != null,
            "a sent event has vanished",
            settled);
      }
      String source = record.getEvent().getAttributesOrDefault("sourcestream", "");
      require(
          source.isEmpty() || findObligation(source, stream, record.getEvent()) >= 0,
          "a restore has lost the obligation of a received event",
          record);
    }
  }

  /** Returns the last one, which is the copy if there is any, or -1. */
  private int findObligation(String source, String target, Event event) {
    List<StreamRecord> records = checker.getRecords(source);
    for (int offset = records.size() - 1; offset >= 0; offset--) {
      ObligationRecorded recorded = records.get(offset).getObligationRecorded();
      if (isSentTo(recorded, target) && matchesEvent(recorded, event)) {
        return offset;
      }
    }
    return -1;
  }

  private @Nullable ObligationSettled findOutcome(String stream, int offset) {
    return checker.getRecords(stream).stream()
        .filter(StreamRecord::hasObligationSettled)
        .map(StreamRecord::getObligationSettled)
        .filter(settled -> settled.getObligationOffset() == offset)
        .findFirst()
        .orElse(null);
  }

  private boolean hasEvent(String target, ObligationRecorded recorded) {
    Event event = findEvent(target, recorded.getIdempotencyKey());
    return event != null && matchesEvent(recorded, event);
  }

  private @Nullable Event findEvent(String stream, String id) {
    return checker.getRecords(stream).stream()
        .map(StreamRecord::getEvent)
        .filter(event -> event.getId().equals(id))
        .findFirst()
        .orElse(null);
  }

  private static boolean isSentTo(ObligationRecorded recorded, String target) {
    return SentEvents.isProvider(recorded.getRequest().getProvider())
        && recorded.getRequest().getTarget().equals(target);
  }

  private static boolean matchesEvent(ObligationRecorded recorded, Event event) {
    return recorded.getIdempotencyKey().equals(event.getId())
        && recorded.getRequest().getOperation().equals(event.getType())
        && recorded.getRequest().getPayloadJson().equals(event.getData());
  }
}
