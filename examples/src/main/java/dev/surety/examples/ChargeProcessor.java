package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import org.jspecify.annotations.Nullable;

/** Charges the target customer. */
@ProcessorSpec(
    id = "charge",
    start = StartPosition.EARLIEST,
    eventTypes = "charge.requested",
    onStateVersionChange = StateChange.REBUILD)
public final class ChargeProcessor implements Processor {
  record Request(
      String target,
      @JsonProperty(value = "amount_cents", required = true) long amountCents,
      @JsonProperty(required = true) String currency,
      @JsonProperty("payment_method") @Nullable String paymentMethod,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs) {}

  record Charge(
      @JsonUnwrapped @Nullable Source source,
      @JsonProperty("amount_cents") long amountCents,
      String currency,
      @JsonProperty("payment_method") @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable String paymentMethod) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Request request = event.dataAs(Request.class);
    var charge =
        new Charge(
            Source.countEvent(event, context),
            request.amountCents(),
            request.currency(),
            request.paymentMethod());
    context.recordObligation(
        Obligations.create("payments", request.target(), charge, request.ttlMs()));
  }
}
