#!/usr/bin/env python3
"""A limit of 100 is accepted by `emitEvent`, and silently read back as null, so 500 is charged.

docs/writing-processors.md#json: "A value comes back equal, or writing it throws", also for the data of events.

Stream "builder" emits a class whose Jackson builder has methods without the prefix "with", and no @JsonPOJOBuilder.
Stream "default" emits a NON_DEFAULT record whose constructor without parameters has that limit.

Expected: each stream charges 100, or parks because the write throws. Without the trigger, the prefix and the default differ.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = Builder.class)
  static class Invoice {
    private final Long limit;
    Invoice(Long limit) { this.limit = limit; }
    public Long getLimit() { return limit; }
  }

  static class Builder {
    private Long value;
    public Builder %s(Long limit) { value = limit; return this; }
    public Invoice build() { return new Invoice(value); }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Plan(Long limit) {
    Plan() { this(%dL); }
  }

  public void process(Event event, ProcessorContext context) {
    boolean hasBuilder = event.stream().equals("builder");
    if (event.type().equals("requested")) {
      context.emitEvent("emitted", hasBuilder ? new Invoice(100L) : new Plan(100L));
    } else {
      Long limit = hasBuilder ? event.dataAs(Invoice.class).getLimit() : event.dataAs(Plan.class).limit();
      context.recordObligation(Obligation.of("payments", "customer", limit == null ? 500 : Math.min(500, limit)));
    }
  }
}""" % (
    ("limit", 100) if HAS_TRIGGER else ("withLimit", 200)
)
EXPECTED_CHARGES = {"builder": 100, "default": 100}

failures = []
provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in EXPECTED_CHARGES:
        deployment.append_event(stream, "1", "requested")
    for stream, cents in EXPECTED_CHARGES.items():
        if failure := deployment.wait_until_processed(stream)["failure"]:
            if not HAS_TRIGGER or "would be changed" not in failure["error"]:
                failures.append(f"{stream}: parked: {failure['error'][:200]}")
        elif (payloads := support.wait_until(lambda: provider.get_payloads(stream), 30)) != [cents]:
            failures.append(f"{stream}: expected the charge [{cents}], actual {payloads}")
support.report_failures(failures, "each stream charged the right amount, or its write threw")
