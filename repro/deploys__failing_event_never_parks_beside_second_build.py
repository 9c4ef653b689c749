#!/usr/bin/env python3
"""While two builds of one version are connected, an event that always throws is retried without end.

The builds differ in one unused constant. Expected: each stream is parked after four failures.
With --without-trigger, both workers run the same build.
"""
import collections
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, find_processor, support
from support import require_precondition, wait_until

STREAMS = [f"project-{index}" for index in range(16)]
MAX_CALL_COUNT = 10
FAIL = """
int buildNumber = %d;
System.err.println("call " + event.stream());
if (event.offset() >= 0) throw new IllegalStateException("invalid invoice");"""


def count_calls() -> collections.Counter:
    lines = [line for worker in workers for line in worker.log_file.read_text().splitlines()]
    return collections.Counter(line for line in lines if line.startswith("call "))


def count_parked_streams() -> int:
    statuses = [deployment.request_json(f"/v1/streams/{stream}")["processors"][0] for stream in STREAMS]
    return sum(bool((status["failure"] or {}).get("parked")) for status in statuses)


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()}, 1)
    older = compile_processor(deployment, 1, ["invoice"], FAIL % 1)
    newer = compile_processor(deployment, 1, ["invoice"], FAIL % 2) if HAS_TRIGGER else older
    workers = [deploy_version(deployment, older, 1), deployment.start_worker(newer)]
    require_precondition(wait_until(lambda: find_processor(deployment)["worker_count"] == 2, 60), "two workers connect")
    for stream in STREAMS:
        deployment.append_event(stream, "invoice-1", "invoice")
    wait_until(
        lambda: count_parked_streams() == len(STREAMS) or max(count_calls().values(), default=0) > MAX_CALL_COUNT * 3,
        60,
    )
    parked_count, call_count = count_parked_streams(), max(count_calls().values())
blackbox.finish(
    parked_count == len(STREAMS) and call_count <= MAX_CALL_COUNT,
    f"expected {len(STREAMS)} parked streams after 4 calls each; actual {parked_count}, and up to {call_count} calls",
)
