#!/usr/bin/env python3
"""`emitEvent` stores a record that its own class cannot read, and the stream parks at the stored event.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of `emitEvent`.

Two streams emit a record and read it with `dataAs` of the same class:
- "omitted": the record has @JsonInclude(NON_DEFAULT), and a component that is false.
- "subclass": a component is declared as a sealed interface, without @JsonTypeInfo.

Expected: each record comes back, or `emitEvent` throws, so that the source event at offset 0 fails and nothing is stored.
Without the trigger, the component is true, and the interface has @JsonTypeInfo.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Invoice(long cents, boolean urgent) {}

  %s
  sealed interface Method {}
  record Card(String number) implements Method {}
  record Payment(Method method) {}

  public void process(Event event, ProcessorContext context) {
    Object value = event.stream().equals("omitted") ? new Invoice(500, %s) : new Payment(new Card("4242"));
    if (event.type().equals("requested")) {
      context.emitEvent("emitted", value);
    } else {
      context.set(StateKey.of("equal", Boolean.class), event.dataAs(value.getClass()).equals(value));
    }
  }
}""" % (
    ("", "false") if HAS_TRIGGER else ("@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)", "true")
)

failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in ("omitted", "subclass"):
        deployment.append_event(stream, "1", "requested")
    for stream in ("omitted", "subclass"):
        failure = deployment.wait_until_processed(stream)["failure"]
        stored = deployment.read_data(stream, "emitted")
        if failure and stored:
            failures.append(f"{stream}: parked at the stored {stored[0]}: {failure['error'][:170]}")
support.report_failures(failures, "each record came back, or was refused by emitEvent")
