#!/usr/bin/env python3
"""A skip of a parked event is acknowledged and recorded, and the event's charge is made all the same.

Steps, on one node:
1. A stream gets an invoice, an event of another type, and an invoice on which version 1 of "billing" throws. The last
   two are appended while the first is being processed. The stream is parked at offset 2, with its cursor at 1.
2. Version 2, which declares one more type, is deployed and retries the parked event. That takes 6 s.
3. Meanwhile `/v1/failures` still lists the event as parked, and `skip-parked` is requested for it.

Expected: if the skip is applied, the event records no obligation.
Without the trigger, version 2 declares the same types as version 1.
"""
import json
import time

import undo_support
from undo_support import support

STREAM = "project-1"
CHARGE = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    marker = deployment.directory / "event-started"
    create_marker = f"new java.io.File({json.dumps(str(marker))}).mkdir();"
    first_version = undo_support.compile_processor(
        deployment,
        1,
        ["invoice"],
        f"""
        if (event.id().equals("invoice-2")) throw new IllegalStateException("unexpected invoice");
        {create_marker} Thread.sleep(3000);""",
    )
    second_version = undo_support.compile_processor(
        deployment,
        2,
        ["invoice", "refund"] if undo_support.HAS_TRIGGER else ["invoice"],
        f"{create_marker} Thread.sleep(6000); {CHARGE}",
    )
    worker = undo_support.deploy_version(deployment, first_version, 1)
    deployment.append_event(STREAM, "invoice-1", "invoice", {})
    support.require_precondition(support.wait_until(marker.exists, 30), "version 1 processes the first invoice")
    deployment.append_event(STREAM, "comment-1", "comment", {})
    deployment.append_event(STREAM, "invoice-2", "invoice", {})
    status = deployment.wait_until_processed(STREAM)
    support.require_precondition(
        status["failure"] and status["cursor"] == 1, "the stream is parked with its cursor at 1"
    )

    marker.rmdir()
    deployment.start_worker(second_version)
    support.require_precondition(support.wait_until(marker.exists, 60), "version 2 retries the parked event")
    items = deployment.request_json("/v1/processors/billing/skip?version=1", {"comment": "must not be charged"})[
        "items"
    ]
    print("skip:", items)
    is_skipped = [item["refusal"] for item in items] == [None]
    time.sleep(8)
    deployment.wait_until_processed(STREAM)
    print("records:", [record["event"]["type"] for record in deployment.read_stream(STREAM)])
    actual = (len(deployment.read_data(STREAM, support.RECORDED)), len(provider.effects))

support.blackbox.finish(
    not is_skipped or actual == (0, 0), f"(obligations, effects) of the skipped event: expected (0, 0), actual {actual}"
)
