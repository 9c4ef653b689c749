#!/usr/bin/env python3
"""A data class computes the field discount in its @JsonCreator. The event has a key that the class does not know.

Expected: the key is ignored, as with 0.2.0. Without the trigger, the event has no unknown key.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "charge.requested")
public class BillingProcessor implements Processor {
  static final class Charge {
    private final long cents;
    private final long discount;

    @JsonCreator
    Charge(@JsonProperty("cents") long cents) {
      this.cents = cents;
      discount = cents >= 10_000 ? 500 : 0;
    }

    public long getCents() { return cents; }

    long discount() { return discount; }
  }

  public void process(Event event, ProcessorContext context) {
    Charge charge = event.dataAs(Charge.class);
    context.recordObligation(
        Obligation.of("keyed", "card", Map.of("event_id", event.id(), "cents", charge.getCents() - charge.discount())));
  }
}"""

data = {"cents": 700, **({"note": "gift"} if scenario.HAS_TRIGGER else {})}
scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "charge.requested", data)
scenario.finish_check(
    [payload["cents"] for payload in payloads] == [700],
    f"expected one charge of 700, actual payloads={payloads} errors={errors}",
    {},
)
