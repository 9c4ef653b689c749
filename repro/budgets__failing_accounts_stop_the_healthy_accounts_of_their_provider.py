#!/usr/bin/env python3
"""20,000 accounts whose tokens are rejected stop the healthy accounts of the same provider.

The node has the documented minimum heap. Each of 20,000 streams has one obligation for an account of its own, which
the provider answers with 403. Six other streams then each get an obligation for a healthy account, in turn.

Expected: each of those is fulfilled within 8 s (docs/reference/fairness.md).
Without the trigger, 2,000 accounts fail.
"""
import json
import time

import limits_support
import scenario
import support

ACCOUNT_COUNT = 20_000 if scenario.HAS_TRIGGER else 2000
PROBE_COUNT = 6


def create_response(head: bytes, body: bytes) -> bytes:
    if b"failing-" in body or b"failing-" in head or not body:
        return support.encode_response(403, b"{}")
    return support.encode_response(200, b"{}")


def is_fulfilled(name: str) -> bool:
    event = limits_support.create_bulk_event("1", "obligation", provider="chat", account=name, name="channel")
    status, body = limits_support.send_request(deployment, f"/v1/streams/{name}/events?wait=settled&timeout=8s", event)
    return status == 200 and [each["outcome"] for each in json.loads(body).get("outcomes", [])] == ["fulfilled"]


scenario.prepare_check()
provider = limits_support.FastProvider(create_response)
with scenario.create_deployment() as deployment:
    limits_support.set_node_options(deployment, "-Xmx256m")
    deployment.start_nodes(provider.get_configuration("chat"), 1)
    deployment.start_workers(1, deployment.compile_class(limits_support.BULK_PROCESSOR))
    scenario.require_precondition(is_fulfilled("first"), "an effect is fulfilled before the load")
    appends = [
        (name, limits_support.create_bulk_event("1", "obligation", provider="chat", account=name, name="channel"))
        for name in (f"failing-{index}" for index in range(ACCOUNT_COUNT))
    ]
    scenario.require_precondition(limits_support.append_events(deployment, appends, 60), "the appends are stored")
    support.wait_until(lambda: provider.request_count.value >= ACCOUNT_COUNT * 0.8, 30)
    time.sleep(3)
    results = [(is_fulfilled(f"healthy-{index}"), provider.request_count.value) for index in range(PROBE_COUNT)]
scenario.finish_check(
    all(has_outcome for has_outcome, _ in results),
    f"expected {PROBE_COUNT} fulfilled effects of healthy accounts; actual (is_fulfilled, call_count): {results}",
    {},
)
