#!/usr/bin/env python3
"""While one clock is ahead and another node is down, a TTL and a rotation's grace period last for the clock's error.

1. One node of three is lost. A second node is rebooted cleanly, and its clock is then two days ahead.
2. Through the node whose clock is right, a leaked token is rotated with a grace period of 1 s, and another token is
   created with a TTL of 1 s. A refusal of either request is fine.
3. The clock is corrected, and the lost node returns.

Expected: neither secret can append any more. Without the trigger, the rebooted node's clock is right.
"""
import sys
import time

sys.dont_write_bytecode = True
from zones_support import call_api, create_cluster, reboot_with_clock_offset, require_precondition, scenario
from zones_support import set_clock_offset, wait_until

NUMBERS = [1, 2, 3]


def append_event(token: str, event_id: str) -> int:
    return call_api(cluster, 2, token, "POST", "/v1/streams/project-1/events", {"id": event_id, "type": "note"})[0]


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "3")
    cluster.require_ready(NUMBERS)
    leaked_secret = cluster.request_json("/v1/tokens", {"name": "leaked", "scopes": ["append"]})["token"]
    time.sleep(3)
    cluster.processes[3].kill()
    time.sleep(6)
    reboot_with_clock_offset(cluster, 1, NUMBERS, 2 * 86_400 if scenario.HAS_TRIGGER else 0)
    cluster.require_ready([1, 2])
    require_precondition(wait_until(lambda: append_event(leaked_secret, "before") == 200, 30), "the token works")
    time.sleep(5)
    secrets = {}
    if call_api(cluster, 2, cluster.token, "POST", "/v1/tokens/leaked/rotate", {"grace_seconds": 1})[0] == 200:
        secrets["rotated"] = leaked_secret
    token = {"name": "temporary", "scopes": ["append"], "ttl_seconds": 1}
    status, body = call_api(cluster, 2, cluster.token, "POST", "/v1/tokens", token)
    if status in (200, 201):
        secrets["expired"] = body["token"]
    time.sleep(5)
    earlier_statuses = {name: append_event(secret, f"earlier-{name}") for name, secret in secrets.items()}
    set_clock_offset(cluster, 1, 0)
    cluster.launch_nodes([3], NUMBERS)
    cluster.require_ready(NUMBERS)
    time.sleep(5)
    statuses = {name: append_event(secret, name) for name, secret in secrets.items()}
scenario.finish_check(
    200 not in statuses.values(),
    f"appends after the end of 1 s: expected no 200; actual {statuses} with three right clocks, "
    f"and {earlier_statuses} before the correction",
    {},
)
