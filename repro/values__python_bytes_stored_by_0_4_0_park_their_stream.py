#!/usr/bin/env python3
"""A Python processor keeps a hexadecimal digest in a `bytes` field of a dataclass, and charges when it changes. Release
0.4.0 of the SDK has stored it. The same source then runs on the current SDK.

With PREVIOUS_DISTRIBUTION, the first worker has the SDK of that distribution. Otherwise it stores the same JSON
through a `str` field.

Expected: the next event commits, or fails with an error that names the upgrade step, which needs no change of the
source. After that step, it commits. Without the trigger, the digest has the prefix "sha256:".
"""
import os

import sdks_support

SOURCE = """
import hashlib, os
from dataclasses import dataclass
from surety import StateKey, processor, run_worker

USES_TEXT = bool(os.environ.get("USES_TEXT"))

@dataclass
class Document:
    digest: str if USES_TEXT else bytes

DOCUMENT = StateKey("document", Document)

@processor(id="billing", start="earliest", event_types=["document.saved"])
async def billing(event, context):
    digest = os.environ["PREFIX"] + hashlib.sha256(event.data.encode()).hexdigest()
    document = Document(digest if USES_TEXT else digest.encode())
    if context.get(DOCUMENT) != document:
        context.record_obligation(provider="payments", target="customer", payload=event.data)
        context.set(DOCUMENT, document)

run_worker([billing])
"""
PREFIX = "" if sdks_support.HAS_TRIGGER else "sha256:"
PREVIOUS_DIRECTORY = os.environ.get("PREVIOUS_DISTRIBUTION")
PREVIOUS_VARIABLES = (
    {"PYTHONPATH": f"{PREVIOUS_DIRECTORY}/sdks/python/examples/lib"} if PREVIOUS_DIRECTORY else {"USES_TEXT": "true"}
)

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    with project.run_worker(1, PREFIX=PREFIX, **PREVIOUS_VARIABLES):
        error = cluster.process_event("project-1", "billing", "document.saved", "first")
        sdks_support.require_precondition(not error, f"the digest is stored: {error}")
    with project.run_worker(2, PREFIX=PREFIX):
        error = cluster.process_event("project-1", "billing", "document.saved", "second")
    if error and "SURETY_BYTES_ENCODING=utf8" in error:
        with project.run_worker(2, PREFIX=PREFIX, SURETY_BYTES_ENCODING="utf8"):
            sdks_support.wait_until(lambda: not cluster.get_progress("project-1", "billing")["lag"], 90)
    payloads = cluster.list_effects("project-1")
sdks_support.finish_check(payloads == ["first", "second"], f"expected 2 charges, actual {payloads}, error={error}")
