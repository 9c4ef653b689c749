#!/usr/bin/env python3
"""A map in data silently comes back as null, if its class has a wrapper type id.

docs/writing-processors.md#json refuses "a property that its creator or builder does not set".

The builder's method lacks the prefix `with`, so Jackson does not call it.

Expected: `emitEvent` throws, or the map comes back. Without the trigger, the class has no type id, and is refused.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SHAPE = "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)" if HAS_TRIGGER else ""
SOURCE = (
    """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"requested", "emitted"})
public class BillingProcessor implements Processor {
  %s
  @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = Plan.Builder.class)
  record Plan(Map<String, Long> limits) {
    static class Builder {
      private Map<String, Long> values;
      public Builder limits(Map<String, Long> limits) { values = limits; return this; }
      public Plan build() { return new Plan(values); }
    }
  }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("requested")) {
      context.emitEvent("emitted", new Plan(Map.of("daily", 100L)));
    } else {
      context.emitEvent("read", String.valueOf(event.dataAs(Plan.class).limits()));
    }
  }
}"""
    % SHAPE
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    if failure := deployment.wait_until_processed("project")["failure"]:
        support.require_precondition("would be changed" in failure["error"], failure["error"])
        support.report_failures([], "the data is refused")
    limits = support.wait_until(lambda: deployment.read_data("project", "read"), 30)
    support.require_precondition(limits, "the emitted event is processed")
support.report_failures(
    [] if limits == ["{daily=100}"] else [f"expected limits {{daily=100}} or a refusal, actual {limits[0]}"],
    "the map is read back",
)
