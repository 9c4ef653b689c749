#!/usr/bin/env python3
"""A stream name or event data with a line break and an escape character is written unescaped to the worker's log.

Steps, on one node with the example processors:
1. A token with the scope `append` and a prefix appends an event on which the processor "relay" fails. The stream's name
   has a line break, then text in the form of a log line, then ESC [2J.

Expected: the worker's log has no line that the client wrote, and no escape character.
Without the trigger, the name has the same text without the control characters.
"""
import access_support
from access_support import blackbox, support

FORGED_LINE = "2027-01-31T09:30:00.000Z INFO  worker - Connected to node-9"
stream = f"tenant/1\n{FORGED_LINE}\n\x1b[2J" if access_support.HAS_TRIGGER else f"tenant/1 {FORGED_LINE}"

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment)
    worker = deployment.start_worker()
    token = access_support.create_token(deployment, "tenant", ["append"], stream_prefix="tenant/")
    status, _ = access_support.send_request(
        "POST", blackbox.get_events_path(stream), token, {"id": "1", "type": "effect.requested", "data": {"effects": 7}}
    )
    support.require_precondition(status == 200, "the append is acknowledged")
    support.require_precondition(
        support.wait_until(lambda: "failed on stream" in worker.log_file.read_text(), 60), "the worker logs the failure"
    )
    log = worker.log_file.read_text()
forged_count, escape_count = log.split("\n").count(FORGED_LINE), log.count("\x1b")
access_support.finish_check(
    not forged_count and not escape_count,
    "0 forged lines and 0 escape characters",
    f"{forged_count} forged lines and {escape_count} escape characters",
)
