#!/usr/bin/env python3
"""One event that sets many small state keys, within every documented limit, ends the node at every start.

Steps, with -Xmx256m, which docs/guides/operations.md supports:
1. For one event, a processor sets 1,100,000 keys with a one-digit value. That is 13 MB of the 16 MiB that an event may
   write, and of the 32 MiB of state that a stream may have.
2. The worker is stopped. Each node that has exited is started again, twice.

Expected: no node exits, and an event of another stream stays readable. The event is processed, or parked for exceeding
a limit.
Without the trigger, the same number of bytes is set under 13 keys.
Options: --nodes 3, --heap-mib N (0 for the default), --count N, --stream-name-length N.
"""
import time

import crashes_support
from crashes_support import get_option, send_request, support

KEY_COUNT = get_option("--count", 1_100_000)
STREAM = "workspace-3f2b8c1e-5a47-4d09-9c61-7e0d2a4b6f13".ljust(get_option("--stream-name-length", 0), "x")

with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {}, default_heap_mib=256)
    deployment.append_event("project-2", "note-1", "note.added", {})
    key_count, value = (KEY_COUNT, "1") if crashes_support.HAS_TRIGGER else (13, '"x".repeat(1_000_000)')
    worker = crashes_support.start_processor(
        deployment,
        f"""
        var value = {value};
        for (int index = 0; index < {key_count}; index++) {{
          context.set(StateKey.of("u" + index, {"Integer" if crashes_support.HAS_TRIGGER else "String"}.class), value);
        }}""",
    )
    deployment.append_event(STREAM, "members-1", "work.requested", {})

    def is_processed() -> bool:
        status, stream = send_request(deployment, "GET", f"/v1/streams/{STREAM}")
        return status == 200 and all(
            not item["lag"] or (item["failure"] or {}).get("parked") for item in stream["processors"]
        )

    support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or is_processed(), 60)
    time.sleep(3)
    worker.kill()
    exit_counts = crashes_support.count_exits_after_restarts(deployment)
    actual = (exit_counts, is_processed(), send_request(deployment, "GET", "/v1/streams/project-2/events")[0])

expected = ([0], True, 200)
support.blackbox.finish(
    actual == expected,
    "(exited nodes at first and after each restart, processed or parked, read "
    f"status of another stream): expected {expected}, actual {actual}",
)
