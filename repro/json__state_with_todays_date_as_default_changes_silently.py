#!/usr/bin/env python3
"""Stored state silently changes its date, if its NON_DEFAULT record has a constructor that uses LocalDate.now().

docs/writing-processors.md#json: "A value comes back equal, or writing it throws". Only "constant values" of that constructor count as defaults.

1. A worker stores `Usage(today, 5)`. Its JSON omits the date.
2. The next worker runs on a later local date, here by its time zone, and reads the state.

Expected: it reads the stored date, or the first event fails, as on 0.2.0. Without the trigger, the record has no @JsonInclude(NON_DEFAULT).
"""
import os
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "used")
public class BillingProcessor implements Processor {
  %s
  record Usage(LocalDate day, long cents) {
    public Usage() { this(LocalDate.now(), 0); }
  }

  static final StateKey<Usage> USAGE = StateKey.of("usage", Usage.class);

  public void process(Event event, ProcessorContext context) {
    Usage usage = context.get(USAGE).orElseGet(() -> new Usage(LocalDate.now(), 5));
    context.set(USAGE, usage);
    context.emitEvent("day", String.valueOf(usage.day()));
  }
}""" % (
    "@JsonInclude(JsonInclude.Include.NON_DEFAULT)" if HAS_TRIGGER else ""
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    processors = deployment.compile_class(SOURCE)
    for event_id, time_zone in enumerate(("GMT-12", "GMT+14")):
        os.environ["JAVA_TOOL_OPTIONS"] = f"-Duser.timezone={time_zone}"
        worker = deployment.start_worker(processors)
        deployment.append_event("project", str(event_id), "used")
        if failure := deployment.wait_until_processed("project")["failure"]:
            support.require_precondition("would be changed" in failure["error"], failure["error"])
            support.report_failures([], "the state is refused")
        support.stop_process(worker)
    stored_day, read_day = deployment.read_data("project", "day")
support.report_failures(
    [] if stored_day == read_day else [f"expected the stored day {stored_day}, actual {read_day}"],
    "the stored day is read back",
)
