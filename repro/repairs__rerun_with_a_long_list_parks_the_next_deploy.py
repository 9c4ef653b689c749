#!/usr/bin/env python3
"""After a rerun that drops nothing, the next deploy parks a stream whose state has a list of 4,200 ids.

Steps, on one node. The state has one key with two fields, in about 30 KB.
1. Version 1 stores the ids of a batch and a wrong total.
2. Version 2 corrects the total, and the operator reruns the stream. The list stays the same.
3. Version 3 has the code of version 2, and gets another batch.

Expected: no park. The manual names only states "above 1 MiB or 8,192 keys and fields".
Without the trigger, the list has 4,000 ids.
"""
import time

from deploys_support import (
    HAS_TRIGGER,
    compile_processor,
    deploy_version,
    format_time,
    is_idle,
    list_parked,
    require_precondition,
    support,
    wait_until,
    wait_until_idle,
)
from reruns_support import STREAM, append_and_settle, request_rerun

MEMBERS = "record Usage(long totalCents, List<String> ids) {}"
PROCESS = """
    StateKey<Usage> key = StateKey.of("usage", Usage.class);
    List<String> ids = new ArrayList<>(context.get(key).map(Usage::ids).orElse(List.of()));
    event.data().path("ids").forEach(id -> ids.add(id.asText()));
    context.set(key, new Usage(%dL * ids.size(), ids));"""

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    builds = {
        version: compile_processor(deployment, "billing", version, ["batch"], PROCESS % price_cents, MEMBERS)
        for version, price_cents in ((1, 20), (2, 2), (3, 2))
    }
    worker = deploy_version(deployment, builds[1], "billing", 1)
    since = format_time(time.time() - 1)
    ids = [str(index) for index in range(4200 if HAS_TRIGGER else 4000)]
    append_and_settle(deployment, "batch-1", "batch", {"ids": ids})
    worker = deploy_version(deployment, builds[2], "billing", 2, worker)
    require_precondition(not any(request_rerun(deployment, since).values()), "the rerun refuses no event")
    require_precondition(wait_until_idle(deployment, STREAM), "the rerun ends within 30 s")
    append_and_settle(deployment, "batch-2", "batch", {"ids": ["second"]})
    deploy_version(deployment, builds[3], "billing", 3, worker)
    deployment.append_event(STREAM, "batch-3", "batch", {"ids": ["third"]})
    require_precondition(
        wait_until(lambda: is_idle(deployment, STREAM) or list_parked(deployment), 30),
        "batch-3 is processed or parked within 30 s",
    )
    parked = list_parked(deployment)

support.blackbox.finish(not parked, f"parked streams: expected [], actual {parked}")
