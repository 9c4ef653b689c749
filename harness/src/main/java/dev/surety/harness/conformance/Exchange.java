package dev.surety.harness.conformance;

import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.Limits;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A delivery and its answer, with the rules that hold for every result. */
final class Exchange {
  private final Delivery delivery;
  private volatile boolean started;
  private volatile @Nullable DeliveryResult result;

  Exchange(Delivery delivery) {
    this.delivery = delivery;
  }

  Delivery getDelivery() {
    return delivery;
  }

  boolean isStarted() {
    return started;
  }

  boolean hasResult() {
    return result != null;
  }

  DeliveryResult getResult() {
    return Objects.requireNonNull(result, "result");
  }

  void recordStarted() {
    started = true;
  }

  /** Throws {@link RuleViolation} if {@code answer} cannot be right for any processor. */
  void recordResult(DeliveryResult answer) {
    if (answer.getDeclined() || answer.getStateNeeded()) {
      validateEmptyResult(answer);
    } else {
      validateProgress(answer);
      validateOutputs(answer);
    }
    result = answer;
  }

  private void validateEmptyResult(DeliveryResult answer) {
    Rule.RESULT_FORMAT.require(
        answer.getDeclined() != answer.getStateNeeded()
            && answer.getProcessedCount() == 0
            && answer.getError().isEmpty()
            && answer.getStateChangesCount() + answer.getOutputsCount() == 0,
        "expected only declined or only state_needed, actual " + Rule.abridgeText(answer));
    Rule.STATE_CACHE.require(
        !answer.getStateNeeded() || !delivery.getStateIncluded(),
        "state_needed for a delivery with state_included");
  }

  private void validateProgress(DeliveryResult answer) {
    String error = answer.getError();
    int minCount = error.isEmpty() ? 1 : 0;
    int maxCount = delivery.getEventsCount() - 1 + minCount;
    int count = answer.getProcessedCount();
    Rule.RESULT_FORMAT.require(
        count >= minCount && count <= maxCount,
        "processed_count %s an error: expected %d to %d, actual %d"
            .formatted(error.isEmpty() ? "without" : "with", minCount, maxCount, count));
    int errorLength = error.codePointCount(0, error.length());
    Rule.RESULT_FORMAT.require(
        errorLength <= Limits.MAX_MESSAGE_LENGTH,
        "error: expected at most 4096 characters, actual " + errorLength);
    Rule.ENDANGERS_WORKER.require(
        !answer.getEndangersWorker() || !error.isEmpty(), "endangers_worker without an error");
    Rule.FAILED_EVENT.require(
        count > 0 || answer.getStateChangesCount() + answer.getOutputsCount() == 0,
        "state changes or outputs, although processed_count is 0");
    Rule.STARTED.require(
        started || delivery.getIsolation() == Isolation.ISOLATION_UNSPECIFIED,
        "the result of an isolated delivery arrived without an earlier started");
    long keyCount =
        answer.getStateChangesList().stream().map(StateEntry::getKey).distinct().count();
    Rule.STATE_CHANGES.require(
        keyCount == answer.getStateChangesCount(), "state_changes has a key more than once");
    long byteCount =
        answer.getStateChangesList().stream().mapToLong(StateEntry::getSerializedSize).sum()
            + answer.getOutputsList().stream().mapToLong(EventOutput::getSerializedSize).sum();
    Rule.RESULT_FORMAT.require(
        count <= 1 || byteCount <= Limits.MAX_BATCH_BYTES,
        "the output of %d events: expected at most 16 MiB, actual %d bytes"
            .formatted(count, byteCount));
  }

  private void validateOutputs(DeliveryResult answer) {
    List<Long> offsets =
        delivery.getEventsList().stream()
            .limit(answer.getProcessedCount())
            .map(DeliveredEvent::getOffset)
            .toList();
    int previousIndex = -1;
    for (EventOutput output : answer.getOutputsList()) {
      int index = offsets.indexOf(output.getSourceOffset());
      Rule.OUTPUTS.require(
          index > previousIndex,
          "source_offset: expected processed events of %s in order, each once, actual %d"
              .formatted(Rule.abridgeText(offsets), output.getSourceOffset()));
      previousIndex = index;
    }
  }
}
