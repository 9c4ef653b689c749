#!/usr/bin/env python3
"""After an unknown outcome, the denial of work that the provider reports as pending is accepted.

1. A provider accepts a charge, and reports it as pending. The operator finds no money yet, and denies it: 409.
2. To free the lane, the operator resolves it as outcome_unknown, and denies it again once its request has lapsed.
3. If Surety accepts the denial, the operator resubmits the charge. The provider then finishes what is pending.

Expected: one charge. docs/internals/effect-protocol.md refuses that denial, also after an unknown outcome.
With --without-trigger, the operator does not resolve the charge as outcome_unknown.
"""

import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, require_precondition, scenario, support, wait_until

STREAM = "project-1"
pending_keys: set[str] = set()


def accept_charge(call: scenario.Call) -> scenario.Response:
    pending_keys.add(call.key)
    return look_up_charge(call.key)


def look_up_charge(key: str) -> scenario.Response:
    return 200, {"state": "pending" if key in pending_keys else "absent"}


def decide_obligation(action: str, **body: str) -> int:
    status, reply = deployment.call_api("POST", f"/v1/obligations/{obligation_id}/{action}", body)
    print(action, body, status, reply.get("detail", "") if isinstance(reply, dict) else reply)
    return status


with create_deployment() as deployment:
    deployment.provider.handle_send, deployment.provider.handle_lookup = accept_charge, look_up_charge
    contract = {"key_retention": "24h", "lookup_lag": "0s", "request_lifetime": "2s"}
    deployment.write_providers(
        deployment.provider.get_configuration("payments", success="protocol", contract=contract, call_timeout="2s")
    )
    deployment.start_generation(1, "--partitions", "1")
    deployment.start_workers(1)
    deployment.append_events(STREAM, [scenario.create_request("invoice-1", "payments", "customer")])
    require_precondition(wait_until(lambda: pending_keys, 30), "the provider accepts the charge")
    time.sleep(8)
    obligation_id = deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"]
    require_precondition(decide_obligation("resolve", outcome="expired") == 409, "the first denial gets 409")
    if scenario.HAS_TRIGGER:
        decide_obligation("resolve", outcome="failed", reason="outcome_unknown")
    time.sleep(5)
    denial_status = decide_obligation("resolve", outcome="expired")
    if denial_status == 200:
        decide_obligation("resubmit")
        wait_until(lambda: len(pending_keys) > 1, 20)
scenario.finish_check(
    denial_status != 200 and len(pending_keys) == 1,
    f"expected: 1 charge and a refused denial; actual: {len(pending_keys)} charges, and the denial got {denial_status}",
    {},
)
