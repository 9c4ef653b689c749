#!/usr/bin/env python3
"""Data that 0.2.0 emits parks its stream, if a @JsonInclude(CUSTOM) filter omits a map that has entries.

docs/writing-processors.md#json: data "keeps the format that its annotations choose".

Expected: the event is emitted, as on 0.2.0. Without the trigger, a content filter omits the same map.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

INCLUSION = (
    "value = JsonInclude.Include.CUSTOM, valueFilter = ZeroCountsFilter.class"
    if HAS_TRIGGER
    else "value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_DEFAULT"
)
SOURCE = (
    """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "requested")
public class BillingProcessor implements Processor {
  public static class ZeroCountsFilter {
    @Override public boolean equals(Object value) {
      return value == null || (value instanceof Map<?, ?> map && map.values().stream().allMatch(Integer.valueOf(0)::equals));
    }
  }

  record Usage(String id, @JsonInclude(%s) Map<String, Integer> counts) {}

  public void process(Event event, ProcessorContext context) {
    context.emitEvent("emitted", new Usage("1", Map.of("daily", 0)));
  }
}"""
    % INCLUSION
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("project", "1", "requested")
    failure = deployment.wait_until_processed("project")["failure"]
support.report_failures([f"parked: {failure['error'].splitlines()[0][:220]}"] if failure else [], "the data is emitted")
