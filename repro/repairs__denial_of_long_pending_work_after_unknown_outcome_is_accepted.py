#!/usr/bin/env python3
"""After an unknown outcome, the denial of a charge is accepted if it has been pending for longer than doubt_timeout.

1. A provider accepts a charge, and answers every lookup with "pending" for 25 s. doubt_timeout is 20 s.
2. The operator's denial gets 409. To free the lane, the operator resolves the charge as outcome_unknown.
3. The operator denies it again 3 s later, and resubmits it if Surety accepts that.

Expected: one charge, since "pending work counts as running for doubt_timeout" after an unknown outcome.
Without the trigger, the charge has been pending for 6 s at step 2.
"""
import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, require_precondition, scenario, support, wait_until

STREAM = "project-1"
pending_keys: set[str] = set()
lookup_times: list[float] = []


def accept_charge(call: scenario.Call) -> scenario.Response:
    pending_keys.add(call.key)
    return 200, {"state": "pending"}


def look_up_charge(key: str) -> scenario.Response:
    lookup_times.append(time.monotonic())
    return 200, {"state": "pending" if key in pending_keys else "absent"}


def decide_obligation(action: str, **body: str) -> int:
    status, reply = deployment.call_api("POST", f"/v1/obligations/{obligation_id}/{action}", body)
    print(action, body, status, reply.get("detail", "") if isinstance(reply, dict) else reply)
    return status


with create_deployment() as deployment:
    deployment.provider.handle_send, deployment.provider.handle_lookup = accept_charge, look_up_charge
    contract = {"key_retention": "24h", "lookup_lag": "0s", "request_lifetime": "2s"}
    deployment.write_providers(
        deployment.provider.get_configuration(
            "payments", success="protocol", contract=contract, call_timeout="2s", doubt_timeout="20s"
        )
    )
    deployment.start_generation(1, "--partitions", "1")
    deployment.start_workers(1)
    deployment.append_events(STREAM, [scenario.create_request("invoice-1", "payments", "customer")])
    require_precondition(wait_until(lambda: pending_keys, 30), "the provider accepts the charge")
    time.sleep(25 if scenario.HAS_TRIGGER else 6)
    obligation_id = deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"]
    require_precondition(decide_obligation("resolve", outcome="expired") == 409, "the first denial gets 409")
    require_precondition(
        decide_obligation("resolve", outcome="failed", reason="outcome_unknown") == 200, "the unknown outcome gets 200"
    )
    time.sleep(3)
    print(f"the last of {len(lookup_times)} pending lookups is {time.monotonic() - lookup_times[-1]:.0f} s old")
    denial_status = decide_obligation("resolve", outcome="expired")
    if denial_status == 200:
        decide_obligation("resubmit")
        wait_until(lambda: len(pending_keys) > 1, 20)
scenario.finish_check(
    denial_status != 200 and len(pending_keys) == 1,
    f"expected: 1 charge and a refused denial; actual: {len(pending_keys)} charges, and the denial got {denial_status}",
    {},
)
