package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.util.Map;

/**
 * An order emits an event, whose obligation's outcome sets a timer, which sends an event to another
 * stream, where it causes a last obligation. A subscription only sets a timer.
 */
public abstract class CheckoutProcessor implements Processor {
  private static final StateKey<String> LAST_ID = StateKey.of("last_id", String.class);

  @ProcessorSpec(
      id = "checkout",
      start = StartPosition.EARLIEST,
      eventTypes = {"order", "reserved", "shipped", "subscribed", Outcome.EVENT_TYPE},
      timerNames = {"ship", "invoice"})
  public static final class First extends CheckoutProcessor {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      context.sendEvent("warehouse", "shipped", Map.of());
    } else if (event.outcome().isPresent()) {
      var obligation = event.outcome().orElseThrow().obligation();
      if (obligation.target().equals("reserved") && obligation.sourceEventId().isPresent()) {
        context.setTimer("ship", event.time());
      }
    } else if (event.type().equals("order")) {
      context.set(LAST_ID, event.id());
      context.emitEvent("reserved", Map.of());
    } else if (event.type().equals("subscribed")) {
      context.setTimer("invoice", event.time().plus(Duration.ofDays(30)));
    } else {
      context.recordObligation(
          Obligation.of("instant", event.type(), Map.of("event_id", event.id())));
    }
  }
}
