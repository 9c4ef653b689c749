package dev.surety.examples.platform;

import dev.surety.examples.platform.MeterProcessor.Usage;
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
import java.util.Objects;

/** Runs in an organization's stream: pools its projects' usage, and charges it once a period. */
@ProcessorSpec(
    id = InvoiceProcessor.ID,
    start = StartPosition.EARLIEST,
    eventTypes = {"subscription.started", "usage.reported", Outcome.EVENT_TYPE},
    timerNames = "invoice")
public final class InvoiceProcessor implements Processor {
  static final String ID = "platform-invoice";
  static final StateKey<Long> UNBILLED_CENTS = StateKey.of("unbilled_cents", Long.class);
  private static final StateKey<Duration> PERIOD = StateKey.of("period", Duration.class);

  /** Setting a timer replaces it, so steady usage would otherwise postpone the invoice forever. */
  private static final StateKey<Boolean> HAS_TIMER = StateKey.of("has_timer", Boolean.class);

  record Subscription(Duration period) {
    Subscription {
      Objects.requireNonNull(period, "period");
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      chargeUsage(event.stream(), context);
    } else if (event.type().equals("subscription.started")) {
      context.set(PERIOD, event.dataAs(Subscription.class).period());
      addUsage(0, event, context);
    } else if (event.sourceStream().isPresent()) {
      addUsage(event.dataAs(Usage.class).cents(), event, context);
    } else {
      event
          .outcome()
          .filter(outcome -> outcome.obligation().processorId().equals(ID))
          .ifPresent(outcome -> handleOutcome(outcome, event, context));
    }
  }

  private static void addUsage(long cents, Event event, ProcessorContext context) {
    long unbilledCents = Math.addExact(context.get(UNBILLED_CENTS).orElse(0L), cents);
    context.set(UNBILLED_CENTS, unbilledCents);
    if (unbilledCents > 0 && context.get(PERIOD).isPresent() && context.get(HAS_TIMER).isEmpty()) {
      context.setTimer("invoice", event.time().plus(context.get(PERIOD).orElseThrow()));
      context.set(HAS_TIMER, true);
    }
  }

  private static void chargeUsage(String organization, ProcessorContext context) {
    long cents = context.get(UNBILLED_CENTS).orElseThrow();
    context.recordObligation(
        Obligation.of("platform-payments", organization, Map.of("cents", cents))
            .withAccount(organization)
            .withTag(Long.toString(cents)));
    context.set(UNBILLED_CENTS, 0L);
    context.remove(HAS_TIMER);
  }

  private static void handleOutcome(Outcome outcome, Event event, ProcessorContext context) {
    long cents = Long.parseLong(outcome.obligation().tag());
    if (outcome instanceof Outcome.Unknown) {
      // The charge may have happened, so it must not be repeated.
      context.emitEvent("invoice.unknown", Map.of("cents", cents));
    } else if (!(outcome instanceof Outcome.Fulfilled)) {
      addUsage(cents, event, context);
    }
  }
}
