#!/usr/bin/env python3
"""A rerun charges an order whose cancellation was appended while the processor was paused for that rerun.

Version 1 forgets to charge. The operator pauses it, deploys version 2, requests a rerun, and resumes it. The customer has
cancelled the order meanwhile. Handling a cancellation takes 300 ms, so that the result does not depend on a race.

Expected: no charge, as on c278b74. With --without-trigger, the cancellation is appended before the pause.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition, wait_until

STREAMS = [f"order-{index}" for index in range(10)]
EVENT_TYPES = ["order.placed", "order.cancelled"]
CORRECT_BODY = """
if (event.type().equals("order.placed")) {
  context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 4200)).withSupersedeKey("charge"));
} else {
  Thread.sleep(300);
  context.cancelObligation("charge");
}"""


def append_to_streams(event_type: str) -> None:
    for stream in STREAMS:
        deployment.append_event(stream, event_type, event_type)


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = deploy_version(deployment, compile_processor(deployment, 1, EVENT_TYPES, ""), 1)
    append_to_streams("order.placed")
    if not HAS_TRIGGER:
        append_to_streams("order.cancelled")
    for stream in STREAMS:
        deployment.wait_until_processed(stream)
    run_cli(deployment, "processors", "pause", "billing")
    if HAS_TRIGGER:
        append_to_streams("order.cancelled")
    deploy_version(deployment, compile_processor(deployment, 2, EVENT_TYPES, CORRECT_BODY), 2, worker)
    run_cli(deployment, "processors", "rerun", "billing", "--since", "2020-01-01")
    run_cli(deployment, "processors", "resume", "billing")
    require_precondition(
        wait_until(lambda: all(deployment.read_data(stream, support.SETTLED) for stream in STREAMS), 40),
        "the obligation of each rerun settles",
    )
    charge_count = len(provider.effects)
blackbox.finish(charge_count == 0, f"expected 0 charges for {len(STREAMS)} cancelled orders; actual {charge_count}")
