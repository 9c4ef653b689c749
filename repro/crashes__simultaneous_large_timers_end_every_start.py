#!/usr/bin/env python3
"""Timers with large data that are due together end a node with a small heap, and again at every start.

Steps, with -Xmx256m, which docs/guides/operations.md supports:
1. 128 events, one at a time, each make a processor set a timer with 1 MB of data. All are due at the same instant.
2. The timers become due. Each node that has exited is started again, twice.

Expected: 128 timers fire, no node exits, and an event of another stream stays readable.
Without the trigger, the due times are 100 ms apart.
Options: --nodes 3, --heap-mib N, --data-kb N.
"""
import time

import crashes_support
from crashes_support import get_option, send_request, support

TIMER_COUNT = 128
DATA_BYTES = get_option("--data-kb", 1000) * 1000
DELAY_S = 25
STEP_MS = 0 if crashes_support.HAS_TRIGGER else 100

with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {}, default_heap_mib=256)
    deployment.append_event("project-2", "note-1", "note.added", {})
    crashes_support.start_processor(
        deployment,
        f"""
        if (event.timer().isEmpty()) {{
          context.setTimer(event.id(), Instant.ofEpochMilli(event.data().asLong()), "x".repeat({DATA_BYTES}));
        }}""",
    )
    due_time = time.time() + DELAY_S
    for index in range(TIMER_COUNT):
        deployment.append_event(
            "project-1", f"report-{index}", "work.requested", int(due_time * 1000) + STEP_MS * index
        )
        time.sleep(0.05)
    deployment.wait_until_processed("project-1")
    support.require_precondition(time.time() < due_time, "every timer is set before the first is due")

    def count_fired_timers() -> int:
        status, stream = send_request(deployment, "GET", "/v1/streams/project-1")
        return stream["next_offset"] - TIMER_COUNT if status == 200 else 0

    support.wait_until(
        lambda: crashes_support.list_exited_nodes(deployment) or count_fired_timers() == TIMER_COUNT,
        due_time + 40 - time.time(),
    )
    time.sleep(3)
    exit_counts = crashes_support.count_exits_after_restarts(deployment)
    fired_count = count_fired_timers()
    read_status, _ = send_request(deployment, "GET", "/v1/streams/project-2/events")

actual, expected = (exit_counts, fired_count, read_status), ([0], TIMER_COUNT, 200)
support.blackbox.finish(
    actual == expected,
    "(exited nodes at first and after each restart, fired timers, read status "
    f"of another stream): expected {expected}, actual {actual}",
)
