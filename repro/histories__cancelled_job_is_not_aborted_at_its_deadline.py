#!/usr/bin/env python3
"""While the store fails, a job that was cancelled is not even aborted when its deadline passes.

1. A provider accepts a job with a TTL of 15 s. Then the archive's store fails.
2. The job's processor cancels it. That abort waits for the archive, as documented.
3. The deadline passes.

Expected: the job is aborted within 15 s of its deadline: "An abort waits too, unless a deadline has passed".
With --without-trigger, the job is not cancelled.
"""

import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, require_precondition, scenario, wait_until

STREAM, TTL_S = "project-1", 15
SOURCE = f"""
@ProcessorSpec(id = "sandbox", start = StartPosition.EARLIEST, eventTypes = {{"requested", "closed"}})
public class Sandbox implements Processor {{
  public void process(Event event, ProcessorContext context) {{
    if (event.type().equals("closed")) {{
      context.cancelObligation("job");
    }} else {{
      context.recordObligation(
          Obligation.of("jobs", "sandbox", Map.of("event_id", event.id()))
              .withSupersedeKey("job")
              .withTtl(java.time.Duration.ofSeconds({TTL_S})));
    }}
  }}
}}"""
job = {"state": "absent"}


class JobHandler(scenario.ProviderHandler):
    def do_POST(self) -> None:
        self.read_body()
        if job["state"] in ("absent", "pending"):
            job["state"] = "aborted" if self.path.endswith("/abort") else "pending"
        self.do_GET()

    def do_GET(self) -> None:
        self.write_response((200, job))


with create_deployment() as deployment:
    deployment.provider.RequestHandlerClass = JobHandler
    contract = {"key_retention": "24h", "lookup_lag": "0s", "abort": True}
    deployment.write_providers(deployment.provider.get_configuration("jobs", success="protocol", contract=contract))
    deployment.start_generation(1, "--partitions", "1")
    deployment.enable_archive()
    deployment.start_workers(1, deployment.compile_class(SOURCE))
    deadline = time.monotonic() + TTL_S
    deployment.append_event(STREAM, "event-1", "requested")
    require_precondition(wait_until(lambda: job["state"] == "pending", 10), "the provider accepts the job")
    deployment.store.set_available(False)
    time.sleep(1)
    if scenario.HAS_TRIGGER:
        deployment.append_event(STREAM, "event-2", "closed")
    wait_until(lambda: job["state"] == "aborted", deadline + 15 - time.monotonic())
    state = job["state"]
scenario.finish_check(state == "aborted", f"the job 15 s after its deadline: expected aborted; actual {state}", {})
