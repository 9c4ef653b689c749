#!/usr/bin/env python3
"""An idle group's RESTORED UNTIL is its last change, so the disaster procedure repeats ids that have expired.

1. A stream's ids are kept for 80 s, which is longer than the procedure's margin of a minute. An order is charged.
2. The stream gets more events, and the metadata does not change. The archive is healthy, and has every entry.
3. After the order's id has expired, every disk is lost. The operator follows docs/guides/archive.md: producers repeat
   their appends from a minute before the earliest RESTORED UNTIL, as the outbox relay of docs/recipes.md does.

Expected: one charge.
With --without-trigger, the metadata changes just before the disaster.
"""

import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, parse_time, require_precondition, scenario, wait_until

STREAM, DEDUPLICATION_S, REPEAT_MARGIN_S = "project-1", 80, 60
ORDER = scenario.create_request("order-1", "keyed", "customer")


def append_probe() -> int:
    """Returns a new offset once the probe's id has expired. The probe is newer than the order."""
    deployment.append_events(STREAM, [{"id": "probe", "type": "note"}])
    return deployment.acknowledged[STREAM, "probe"]


with create_deployment(300) as deployment:
    effects = deployment.provider.effects
    old_nodes = deployment.start_generation(1, "--partitions", "1")
    deployment.enable_archive()
    rule = {"prefix": STREAM, "retention_seconds": 1, "deduplication_seconds": DEDUPLICATION_S}
    deployment.require_success("PUT", "/v1/retention", rule)
    deployment.start_workers(1)
    deployment.append_events(STREAM, [ORDER])
    order_time = time.time()
    require_precondition(wait_until(lambda: effects, 30), "the order is charged")
    time.sleep(1)
    probe_offset = append_probe()
    time.sleep(DEDUPLICATION_S)
    require_precondition(wait_until(lambda: append_probe() != probe_offset, 120), "the ids expire")
    if not scenario.HAS_TRIGGER:
        deployment.require_success("PUT", "/v1/retention", {"prefix": "other-", "retention_seconds": 3600})
    deployment.wait_for_uploads()
    deployment.destroy_nodes(old_nodes)
    disaster_time = time.time()

    deployment.start_generation(1, "--restore-from", deployment.archive_url)
    deployment.start_workers(1)
    groups = deployment.get_archive_status()["restore"]["groups"]
    print("RESTORED UNTIL:", groups)
    restored_until = min(parse_time(group["ends_at"]) for group in groups)
    is_repeated = order_time >= restored_until - REPEAT_MARGIN_S
    if is_repeated:
        deployment.append_events(STREAM, [ORDER])
    deployment.confirm_restore()
    deployment.resume_providers()
    wait_until(lambda: len(effects) > 1, 20 if is_repeated else 3)
    charge_count = len(effects)
scenario.finish_check(
    charge_count == 1,
    f"charges: expected 1; actual {charge_count}. RESTORED UNTIL is {disaster_time - restored_until:.0f} s before"
    " the disaster, which lost nothing",
    {},
)
