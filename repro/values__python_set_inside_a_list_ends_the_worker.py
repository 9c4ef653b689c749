#!/usr/bin/env python3
"""A Python processor keeps a list of accounts, each with a `set[str]` of the ids that it has charged. One account has
20,000 ids, which is about 300 KB of JSON. The worker restarts, with another string hash seed as by default, and the
next event reads the value. There is one release, and no unknown field. The event timeout is 10 s.

Expected: the event commits. Without the trigger, the ids are a `list[str]`.
"""
import time

import sdks_support

SOURCE = """
import os
from pydantic import BaseModel
from surety import StateKey, processor, run_worker

class Account(BaseModel):
    name: str
    charged_ids: set[str] if os.environ["HAS_SET"] else list[str]

ACCOUNTS = StateKey("accounts", list[Account])

@processor(id="billing", start="earliest", event_types=["usage.*"])
async def billing(event, context):
    if event.type == "usage.imported":
        context.set(ACCOUNTS, [Account(name="main", charged_ids=[f"usage-{it}" for it in range(20_000)])])
    elif "usage-new" not in context.get(ACCOUNTS)[0].charged_ids:
        context.record_obligation(provider="payments", target="customer", payload="usage-new")

run_worker([billing])
"""
HAS_SET = "true" if sdks_support.HAS_TRIGGER else ""

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(HAS_SET=HAS_SET, PYTHONHASHSEED="1"):
        error = cluster.process_event("project-1", "billing", "usage.imported")
        sdks_support.require_precondition(not error, f"the ids are stored: {error}")
    worker = project.start_worker(1, "--event-timeout", "10s", HAS_SET=HAS_SET, PYTHONHASHSEED="2")
    start_time = time.monotonic()
    cluster.append_event("project-1", "usage.recorded")
    sdks_support.wait_until(lambda: cluster.provider.effects or worker.poll() is not None, 40)
    summary = (
        f"expected 1 charge, actual {len(cluster.provider.effects)} after {time.monotonic() - start_time:.1f} s, "
        f"worker exit code {worker.poll()}"
    )
    print(worker.log_file.read_text()[-1500:])
    has_passed = len(cluster.provider.effects) == 1
sdks_support.finish_check(has_passed, summary)
