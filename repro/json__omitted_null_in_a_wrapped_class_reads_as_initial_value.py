#!/usr/bin/env python3
"""An omitted null in data silently comes back as its field's initial value, if the class has a wrapper type id.

docs/writing-processors.md#json refuses "a null that `@JsonInclude` omits ..., if the field's initial value is not empty".

Expected: `emitEvent` throws, or the null comes back. Without the trigger, the type id is a property, and the data is refused.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"requested", "emitted"})
public class BillingProcessor implements Processor {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.%s)
  @JsonInclude(JsonInclude.Include.NON_NULL)
  static class Plan {
    public Long feeCents = 100L;
  }

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("requested")) {
      var plan = new Plan();
      plan.feeCents = null;
      context.emitEvent("emitted", plan);
    } else {
      context.emitEvent("read", String.valueOf(event.dataAs(Plan.class).feeCents));
    }
  }
}""" % (
    "WRAPPER_OBJECT" if HAS_TRIGGER else "PROPERTY"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    if failure := deployment.wait_until_processed("project")["failure"]:
        support.require_precondition("would be changed" in failure["error"], failure["error"])
        support.report_failures([], "the data is refused")
    fees = support.wait_until(lambda: deployment.read_data("project", "read"), 30)
    support.require_precondition(fees, "the emitted event is processed")
support.report_failures(
    [] if fees == ["null"] else [f"expected a fee of null or a refusal, actual {fees[0]}"], "the null is read back"
)
