#!/usr/bin/env python3
"""A processor emits an immutable class whose private field `discountCents` is 700 and has no Jackson getter. The class has
no constructor without parameters. The handler of the emitted event charges the amount less the discount.

Expected: emitEvent throws, as the manual says for "a private field without a getter", or the charge is 3500 cents.
Without the trigger, the class also has a constructor without parameters, and emitEvent throws.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"invoice.finalized", "charge.planned"})
public class BillingProcessor implements Processor {
  public static final class PlannedCharge {
    private final long cents;
    private final Long discountCents;

    public PlannedCharge(long cents, Long discountCents) {
      this.cents = cents;
      this.discountCents = discountCents;
    }

    EXTRA_CONSTRUCTOR

    public long getCents() { return cents; }

    public Long discountCents() { return discountCents; }
  }

  public void process(Event event, ProcessorContext context) {
    var data = event.data();
    if (event.type().equals("invoice.finalized")) {
      context.emitEvent("charge.planned", new PlannedCharge(data.get("cents").asLong(), 700L));
    } else {
      long cents = data.get("cents").asLong() - data.path("discountCents").asLong(0);
      context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id(), "cents", cents)));
    }
  }
}""".replace(
    "EXTRA_CONSTRUCTOR", "" if scenario.HAS_TRIGGER else "PlannedCharge() { this(0, null); }"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "invoice.finalized", {"cents": 4200})
    emitted = deployment.read_data("project-1", "charge.planned")
charges = [payload["cents"] for payload in payloads]
scenario.finish_check(
    charges in ([], [3500]),
    f"expected a failed event or charges=[3500], actual charges={charges} emitted={emitted} errors={errors}",
    {},
)
