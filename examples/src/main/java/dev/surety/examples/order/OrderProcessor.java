package dev.surety.examples.order;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.SettledObligation;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.util.Map;

/**
 * Charges an order, provisions its sandbox and tells its channel. If provisioning fails or expires,
 * it refunds the charge. Whatever has no known outcome goes to a person, without compensation.
 */
@ProcessorSpec(
    id = OrderProcessor.ID,
    start = StartPosition.LATEST,
    eventTypes = {"order.placed", Outcome.EVENT_TYPE},
    onStateVersionChange = StateChange.REBUILD)
public final class OrderProcessor implements Processor {
  static final String ID = "order";
  static final String OPERATIONS_CHANNEL = "C0BILLING";

  /** Each key describes one order permanently, so it can keep the fields of another release. */
  static final StateKey<Progress> PROGRESS =
      StateKey.of("order", Progress.class).withStableIdentity("", "order");

  private static final Duration CHARGE_TTL = Duration.ofHours(1);
  private static final Duration SANDBOX_TTL = Duration.ofMinutes(15);

  enum Stage {
    CHARGING,
    PROVISIONING,
    REFUNDING,
    COMPLETED,
    CANCELLED,
    ESCALATED
  }

  private static final Map<Stage, String> STEP_PROVIDERS =
      Map.of(
          Stage.CHARGING, "payments", Stage.PROVISIONING, "sandboxes", Stage.REFUNDING, "refunds");

  /** Kept after the last stage, so that an order that is placed again is not charged again. */
  record Progress(Order order, Stage stage, String paymentId) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order.placed")) {
      startOrder(event.dataAs(Order.class), context);
    } else {
      event.outcome().ifPresent(outcome -> continueOrder(outcome, context));
    }
  }

  private static void startOrder(Order order, ProcessorContext context) {
    if (context.get(PROGRESS.forId(order.orderId())).isEmpty()) {
      var charge =
          Map.of(
              "amount_cents",
              order.amountCents(),
              "currency",
              order.currency(),
              "payment_method",
              order.paymentMethod());
      startStep(
          new Progress(order, Stage.CHARGING, ""),
          Obligation.of("payments", order.customerId(), charge).withTtl(CHARGE_TTL),
          context);
    }
  }

  private static void continueOrder(Outcome outcome, ProcessorContext context) {
    SettledObligation obligation = outcome.obligation();
    if (!obligation.processorId().equals(ID) || obligation.tag().isEmpty()) {
      return; // Another processor's obligation, or a chat message.
    }
    Progress progress = context.get(PROGRESS.forId(obligation.tag())).orElseThrow();
    String expectedProvider = STEP_PROVIDERS.get(progress.stage());
    if (expectedProvider != null && !expectedProvider.equals(obligation.provider())) {
      // An operator resubmitted an earlier step, whose outcome says nothing about the current one.
      escalateOrder(progress, obligation, "belongs to an earlier step", context);
      return;
    }
    switch (outcome) {
      case Outcome.Fulfilled fulfilled -> completeStep(progress, fulfilled, context);
      case Outcome.Failed failed -> abandonStep(progress, obligation, failed.message(), context);
      case Outcome.Expired expired -> abandonStep(progress, obligation, "timed out", context);
      case Outcome.Unknown unknown -> escalateOrder(progress, obligation, "is unknown", context);
    }
  }

  private static void completeStep(
      Progress progress, Outcome.Fulfilled outcome, ProcessorContext context) {
    Order order = progress.order();
    switch (progress.stage()) {
      case CHARGING ->
          startStep(
              new Progress(order, Stage.PROVISIONING, outcome.result().path("id").asText()),
              Obligation.of("sandboxes", order.orderId(), Map.of("image", order.image()))
                  .withTtl(SANDBOX_TTL),
              context);
      case PROVISIONING -> finishOrder(progress, Stage.COMPLETED, "is ready", context);
      case REFUNDING -> finishOrder(progress, Stage.CANCELLED, "was refunded", context);
      // An operator resubmitted a step of a finished order.
      case COMPLETED, CANCELLED, ESCALATED ->
          escalateOrder(progress, outcome.obligation(), "is fulfilled", context);
    }
  }

  private static void abandonStep(
      Progress progress, SettledObligation obligation, String reason, ProcessorContext context) {
    Order order = progress.order();
    switch (progress.stage()) {
      case CHARGING ->
          finishOrder(progress, Stage.CANCELLED, "was not charged: " + reason, context);
      case PROVISIONING -> {
        var refund =
            Map.of("payment_intent", progress.paymentId(), "amount_cents", order.amountCents());
        startStep(
            new Progress(order, Stage.REFUNDING, progress.paymentId()),
            Obligation.of("refunds", order.customerId(), refund).withoutExpiry(),
            context);
      }
      case REFUNDING, COMPLETED, CANCELLED, ESCALATED ->
          escalateOrder(progress, obligation, "is a failure: " + reason, context);
    }
  }

  private static void startStep(Progress progress, Obligation step, ProcessorContext context) {
    String orderId = progress.order().orderId();
    context.set(PROGRESS.forId(orderId), progress);
    context.recordObligation(step.withTag(orderId));
  }

  private static void finishOrder(
      Progress progress, Stage stage, String status, ProcessorContext context) {
    Order order = progress.order();
    context.set(PROGRESS.forId(order.orderId()), new Progress(order, stage, progress.paymentId()));
    postMessage(order.channel(), "Order " + order.orderId() + " " + status, context);
  }

  private static void escalateOrder(
      Progress progress, SettledObligation obligation, String status, ProcessorContext context) {
    Order order = progress.order();
    context.set(
        PROGRESS.forId(order.orderId()),
        new Progress(order, Stage.ESCALATED, progress.paymentId()));
    postMessage(
        OPERATIONS_CHANNEL,
        "Order %s needs a decision: the outcome of obligation %s at %s %s"
            .formatted(order.orderId(), obligation.id(), obligation.provider(), status),
        context);
  }

  private static void postMessage(String channel, String text, ProcessorContext context) {
    context.recordObligation(Obligation.of("chat", channel, Map.of("text", text)).withoutExpiry());
  }
}
