#!/usr/bin/env python3
"""A rerun that is requested while an earlier one rebuilds the stream loses the obligations of some of its events.

Steps, on one node, with the CLI:
1. Version 1 of "billing" records a wrong charge for each of 6,000 events of one stream. The provider is paused.
2. The charges are cancelled, and version 2 is deployed. It takes 3 ms for an event.
3. `surety processors rerun` with a `--since` that is too late, and selects only the last 10 events.
4. At once, `surety processors rerun` with the right `--since`. It refuses none of the first 5,990 events.

Expected: each of the 6,000 events has one open obligation of version 2.
Without the trigger, step 4 waits until the stream is rebuilt.
"""
import time

import undo_support
from undo_support import support

EVENT_COUNT = 6000
STREAM = "project-1"
PROCESS = (
    'Thread.sleep(%d); context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'
)

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    first_version = undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS % 0)
    second_version = undo_support.compile_processor(deployment, 2, ["invoice"], PROCESS % 3)
    worker = undo_support.deploy_version(deployment, first_version, 1)
    deployment.request_json("/v1/providers/payments/pause", {})

    def wait_for_rebuild() -> None:
        support.require_precondition(
            support.wait_until(
                lambda: not deployment.request_json(f"/v1/streams/{STREAM}")["processors"][0]["lag"], 90
            ),
            "the stream has no lag",
        )

    events = [{"id": f"invoice-{index}", "type": "invoice", "data": {}} for index in range(EVENT_COUNT)]
    events_path = f"/v1/streams/{STREAM}/events"
    early_offsets = deployment.request_json(events_path, events[:-10])["offsets"]
    time.sleep(0.1)
    late_offset = deployment.request_json(events_path, events[-10:])["offsets"][0]
    late_time = deployment.request_json(f"{events_path}?from={late_offset}&limit=1")["records"][0]["committed_at"]
    wait_for_rebuild()
    undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing")
    undo_support.deploy_version(deployment, second_version, 2, worker)

    print("first rerun:", undo_support.run_cli(deployment, "processors", "rerun", "billing", "--since", late_time)[-1])
    if not undo_support.HAS_TRIGGER:
        wait_for_rebuild()
    rerun = ["processors", "rerun", "billing", "--since", "2020-01-01"]
    *refused_items, totals = undo_support.run_cli(deployment, *rerun)
    print("second rerun:", totals)
    support.require_precondition(
        all(item["offset"] >= late_offset for item in refused_items), "no early event is refused"
    )
    wait_for_rebuild()

    source_offsets = [
        item["source_offset"]
        for item in undo_support.run_cli(
            deployment, "obligations", "list", "--processor", "billing", "--processor-version", "2"
        )
    ]
    lost_offsets = set(early_offsets) - set(source_offsets)
    print(
        "refusals of a third rerun for the events without an obligation:",
        {
            item["refusal"]
            for item in undo_support.run_cli(deployment, *rerun, "--dry-run")[:-1]
            if item["offset"] in lost_offsets
        },
    )
    print(
        "skip_rerun records:",
        sum(action["action"] == "skip_rerun" for action in deployment.read_data(STREAM, undo_support.OPERATOR_ACTION)),
    )

support.blackbox.finish(
    len(source_offsets) == len(set(source_offsets)) == EVENT_COUNT,
    f"events with an obligation of version 2: expected {EVENT_COUNT}, actual {len(set(source_offsets))}",
)
