#!/usr/bin/env python3
"""Large obligations that expire together end the node, and again at every start, with the default heap.

Steps:
1. A provider is paused. An outage has the same effect.
2. One append of 1,600 small events makes a processor record 1,600 obligations, each with a payload of 1 MB and a
   TTL of 60 s. Recording them is paced, and succeeds.
3. The TTL ends. Each node that has exited is started again, twice.

Expected: 1,600 outcomes "expired", no node exits, and an event of another stream stays readable.
Without the trigger, the TTLs are 25 ms apart.
Options: --nodes 3, --heap-mib 256, --count N, --payload-kb N, --ttl-s N.
"""
import time

import crashes_support
from crashes_support import get_option, send_request, support

OBLIGATION_COUNT = get_option("--count", 1600)
PAYLOAD_BYTES = get_option("--payload-kb", 1000) * 1000
TTL_S = get_option("--ttl-s", 60)
TTL_STEP_MS = 0 if crashes_support.HAS_TRIGGER else 25

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    crashes_support.start_nodes(deployment, {"mail": provider.get_configuration()})
    deployment.append_event("project-2", "note-1", "note.added", {})
    crashes_support.start_processor(
        deployment,
        f"""
        context.recordObligation(Obligation.of("mail", "outbox", Map.of("attachment", "x".repeat({PAYLOAD_BYTES})))
            .withTtl(Duration.ofSeconds({TTL_S}).plusMillis({TTL_STEP_MS} * event.offset())));""",
    )
    deployment.request_json("/v1/providers/mail/pause", {})
    deployment.request_json(
        "/v1/streams/project-1/events",
        [{"id": f"mail-{index}", "type": "work.requested"} for index in range(OBLIGATION_COUNT)],
    )
    start_time = time.monotonic()

    def get_record_count() -> int:
        status, stream = send_request(deployment, "GET", "/v1/streams/project-1")
        time.sleep(0.4)
        return stream["next_offset"] if status == 200 else 0

    support.require_precondition(
        support.wait_until(lambda: get_record_count() == 2 * OBLIGATION_COUNT, TTL_S - 2),
        "every obligation is recorded before the TTL ends",
    )
    print(f"{OBLIGATION_COUNT} obligations are open after {time.monotonic() - start_time:.0f} s", flush=True)
    support.wait_until(
        lambda: crashes_support.list_exited_nodes(deployment) or get_record_count() == 3 * OBLIGATION_COUNT,
        start_time + TTL_S + 60 - time.monotonic(),
    )
    time.sleep(3)
    exit_counts = crashes_support.count_exits_after_restarts(deployment)
    outcome_count = max(0, get_record_count() - 2 * OBLIGATION_COUNT)
    read_status, _ = send_request(deployment, "GET", "/v1/streams/project-2/events")

actual, expected = (exit_counts, outcome_count, read_status), ([0], OBLIGATION_COUNT, 200)
support.blackbox.finish(
    actual == expected,
    "(exited nodes at first and after each restart, outcomes, read status of "
    f"another stream): expected {expected}, actual {actual}",
)
