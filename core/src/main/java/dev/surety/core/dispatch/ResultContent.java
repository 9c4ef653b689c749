package dev.surety.core.dispatch;

import com.google.protobuf.ByteString;
import dev.surety.core.processor.TimerOwnership;
import dev.surety.core.record.JsonContent;
import dev.surety.core.record.StoredJson;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import java.util.regex.Pattern;

/** Checks on the leader that readers and providers can use what a worker's result would store. */
final class ResultContent {
  /** The node assigns the excluded attributes, or renders them from other fields. */
  private static final Pattern ATTRIBUTE_NAME =
      Pattern.compile(
          "(?!(id|source|type|specversion|data|datacontenttype|traceparent|tracestate)$)[a-z0-9]+");

  private ResultContent() {}

  /** Throws {@link InvalidInputException}. */
  static void validateResult(DeliveryResult result, ProcessorDefinition processor) {
    result.getStateChangesList().forEach(ResultContent::validateStateChange);
    for (EventOutput output : result.getOutputsList()) {
      output.getObligationsList().forEach(ResultContent::validateObligation);
      output.getEmittedEventsList().forEach(ResultContent::validateEvent);
      output.getTimerChangesList().forEach(timer -> validateTimer(timer, processor));
    }
  }

  static void validateStateChange(StateEntry change) {
    checkJson("state value", change.getValueJson());
  }

  private static void validateTimer(TimerChange timer, ProcessorDefinition processor) {
    checkJson("timer data", timer.getDataJson());
    if (timer.hasDueAtMs() && TimerOwnership.excludesTimer(processor, timer.getName())) {
      throw new InvalidInputException(
          "timer name: expected a match of timerNames %s, actual \"%s\""
              .formatted(processor.getTimerNamesList(), timer.getName()));
    }
  }

  private static void validateObligation(ObligationRequest obligation) {
    checkJson("payload", obligation.getPayloadJson());
    if (obligation.getWhenOverdueInDoubt() == OverduePolicy.UNRECOGNIZED) {
      throw new InvalidInputException(
          "when_overdue_in_doubt: expected an OverduePolicy, actual "
              + obligation.getWhenOverdueInDoubtValue());
    }
  }

  private static void validateEvent(Event event) {
    if (JsonContent.isJsonType(event.getDataContentType())) {
      checkJson("data", event.getData());
    }
    if (!event.getEncodedAttributes().isEmpty()) {
      throw new InvalidInputException("encoded_attributes: expected none in an emitted event");
    }
    for (String name : event.getAttributesMap().keySet()) {
      if (!ATTRIBUTE_NAME.matcher(name).matches()) {
        throw new InvalidInputException(
            "attribute name: expected lower-case letters and digits, and no attribute that the node assigns, actual \"%s\""
                .formatted(name));
      }
    }
  }

  private static void checkJson(String field, ByteString json) {
    if (!StoredJson.isValid(json)) {
      throw new InvalidInputException(field + ": expected exactly one JSON value in UTF-8");
    }
  }
}
