#!/usr/bin/env python3
"""`timer.dataAs` throws for a record whose only component is its visible type id, and the stream parks at the timer.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of `setTimer`.

Expected: the timer's data is equal to the value that was set. Without the trigger, the subtype has a second component.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
  @JsonSubTypes({@JsonSubTypes.Type(value = Cash.class, name = "cash"), @JsonSubTypes.Type(value = Card.class, name = "card")})
  interface Method { String type(); }
  record Cash(String type) implements Method {}
  record Card(String type, String number) implements Method {}

  public void process(Event event, ProcessorContext context) {
    Method method = %s;
    if (event.timer().isPresent()) {
      context.emitEvent("compared", event.timer().get().dataAs(Method.class).equals(method));
    } else if (event.type().equals("requested")) {
      context.setTimer("charge", event.time(), method);
    }
  }
}""" % (
    'new Cash("cash")' if HAS_TRIGGER else 'new Card("card", "4242")'
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    results = support.wait_until(
        lambda: deployment.read_data("project", "compared") or deployment.read_data("project", support.PARKED), 60
    )
    support.require_precondition(results, "the timer is processed, or the stream parks, within 60 s")
support.report_failures(
    [f"expected equal data, actual {str(results)[:400]}"] * (results != [True]), "the data is equal"
)
