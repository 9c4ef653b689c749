#!/usr/bin/env python3
"""One clock that is behind makes an expired token and a rotated secret valid again, on the node whose clock is right.

1. One token expires, and the grace period of another token's old secret ends. The node refuses both with 401.
2. One node of three is lost. A second node is rebooted cleanly, and its clock is then two days behind.
3. Both secrets append through the node whose clock is right.

Expected: no append is stored. Without the trigger, the rebooted node's clock is right.
"""
import sys
import time

sys.dont_write_bytecode = True
from zones_support import call_api, create_cluster, reboot_with_clock_offset, require_precondition, scenario, wait_until

NUMBERS = [1, 2, 3]


def append_event(token: str, event_id: str) -> int:
    return call_api(cluster, 2, token, "POST", "/v1/streams/project-1/events", {"id": event_id, "type": "note"})[0]


def create_token(name: str, **fields: int) -> str:
    return cluster.request_json("/v1/tokens", {"name": name, "scopes": ["append"], **fields})["token"]


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "3")
    cluster.require_ready(NUMBERS)
    secrets = {"expired": create_token("temporary", ttl_seconds=1), "rotated": create_token("leaked")}
    cluster.request_json("/v1/tokens/leaked/rotate", {"grace_seconds": 1})
    time.sleep(3)
    require_precondition(
        wait_until(lambda: all(append_event(secret, "before") == 401 for secret in secrets.values()), 20),
        "both secrets get 401",
    )
    cluster.processes[3].kill()
    time.sleep(6)
    reboot_with_clock_offset(cluster, 1, NUMBERS, -2 * 86_400 if scenario.HAS_TRIGGER else 0)
    cluster.require_ready([1, 2])
    require_precondition(wait_until(lambda: append_event(cluster.token, "root") == 200, 30), "the root token works")
    wait_until(lambda: append_event(secrets["expired"], "expired") == 200, 12)
    statuses = {name: append_event(secret, name) for name, secret in secrets.items()}
scenario.finish_check(
    200 not in statuses.values(), f"appends with secrets that have expired: expected no 200; actual {statuses}", {}
)
