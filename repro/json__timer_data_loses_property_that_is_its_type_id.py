#!/usr/bin/env python3
"""`timer.dataAs` returns null for a property that has the name of the class's type id, and the provider gets that null.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of `setTimer`.

1. The record Card has the component `type`, and its interface has @JsonTypeInfo(property = "type").
2. The processor sets a timer with a Card, and sends the timer's `card.type()` to the provider.

Expected: the provider gets "card", or `setTimer` throws. Without the trigger, an emitted event carries the same value.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Method {}
  record Card(String type, String number) implements Method {}

  public void process(Event event, ProcessorContext context) {
    if (!event.type().equals("requested")) {
      Card card = event.timer().map(timer -> timer.dataAs(Card.class)).orElseGet(() -> event.dataAs(Card.class));
      context.recordObligation(Obligation.of("payments", "customer", String.valueOf(card.type())));
    } else if (event.data().asBoolean()) {
      context.setTimer("charge", event.time(), new Card("card", "4242"));
    } else {
      context.emitEvent("charge", new Card("card", "4242"));
    }
  }
}"""

provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested", HAS_TRIGGER)
    support.require_precondition(
        support.wait_until(lambda: provider.effects or deployment.read_data("project", support.PARKED), 60),
        "the provider gets a request, or the stream parks, within 60 s",
    )
payloads = provider.get_payloads("project")
support.report_failures(
    [f"expected the payload 'card' or none, actual {payloads}"] * (payloads not in ([], ["card"])),
    f"payloads: {payloads}",
)
