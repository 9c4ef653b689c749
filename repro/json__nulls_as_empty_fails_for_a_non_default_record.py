#!/usr/bin/env python3
"""Input that 0.2.0 reads parks its stream, if @JsonSetter(nulls = AS_EMPTY) has to construct a NON_DEFAULT record.

docs/writing-processors.md#json: the binding is "on Jackson 2 and its annotations", and refuses only input that its type cannot hold.

`Limits` has a constructor without parameters for its defaults, and omits them from its JSON. `Order` asks for those defaults
if `limits` is missing or null.

Expected: both streams emit the limit 100, as on 0.2.0. Without the trigger, `Limits` has no @JsonInclude(NON_DEFAULT).
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "ordered")
public class BillingProcessor implements Processor {
  %s
  record Limits(long maxCents) {
    public Limits() { this(100); }
  }

  record Order(String id, @JsonSetter(nulls = Nulls.AS_EMPTY) Limits limits) {}

  public void process(Event event, ProcessorContext context) {
    context.emitEvent("limited", event.dataAs(Order.class).limits().maxCents());
  }
}""" % (
    "@JsonInclude(JsonInclude.Include.NON_DEFAULT)" if HAS_TRIGGER else ""
)
DATA_BY_STREAM = {"missing": {"id": "1"}, "null": {"id": "1", "limits": None}}

failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream, data in DATA_BY_STREAM.items():
        deployment.append_event(stream, "1", "ordered", data)
    for stream in DATA_BY_STREAM:
        if failure := deployment.wait_until_processed(stream)["failure"]:
            failures.append(f"{stream}: parked: {failure['error'].splitlines()[0][:260]}")
        elif (limits := deployment.read_data(stream, "limited")) != [100]:
            failures.append(f"{stream}: expected limits [100], actual {limits}")
support.report_failures(failures, "both streams have emitted the default limit")
