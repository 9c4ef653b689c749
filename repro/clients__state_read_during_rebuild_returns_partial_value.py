#!/usr/bin/env python3
"""A processor has counted 3,000 events. Version 2 changes stateVersion, and the state is read while it is rebuilt.

Expected: each answer has the count 3,000, is refused, or has a field beside "state" that marks it as incomplete.
Without the trigger, version 2 keeps the stateVersion.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "usage", version = %d, stateVersion = %d, start = StartPosition.EARLIEST, eventTypes = "used")
public class UsageProcessor implements Processor {
  static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  public void process(Event event, ProcessorContext context) {
    java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
    context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
  }
}"""
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.start_worker(deployment.compile_class(SOURCE % (1, 1)))
    deployment.request_json("/v1/streams/project/events", [{"id": str(index), "type": "used"} for index in range(3000)])
    deployment.wait_until_processed("project")
    deployment.start_worker(deployment.compile_class(SOURCE % (2, 1 + HAS_TRIGGER)))
    support.require_precondition(
        support.wait_until(lambda: deployment.request_json("/v1/cluster")["processors"][0]["version"] == 2, 60),
        "version 2 is registered",
    )
    counts = set()
    for _ in range(150):
        status, body = deployment.send_request("/v1/streams/project/processors/usage/state")
        if status == 200 and not any(value for name, value in json.loads(body).items() if name != "state"):
            counts.add(json.loads(body)["state"].get("count", 0))
        time.sleep(0.1)
support.blackbox.finish(
    counts <= {3000},
    f"{len(counts)} different unmarked counts, from {min(counts, default=None)} to {max(counts, default=None)}",
)
