#!/usr/bin/env python3
"""One event that cancels many large obligations ends the node, and again at every start, with the default heap.

Steps:
1. 1,600 events make a processor schedule 1,600 obligations for tomorrow, each with a supersede key and a payload of
   1 MB. Recording them is paced, and succeeds.
2. For one more event, the processor cancels all of them. Its result has about 20 kB.
3. Each node that has exited is started again, twice.

Expected: no node exits, and an event of another stream stays readable. The obligations are cancelled, or the event is
parked for exceeding a limit.
Without the trigger, 160 events cancel 10 obligations each, one event at a time.
Options: --nodes 3, --heap-mib 256, --count N, --payload-kb N.
"""
import time

import crashes_support
from crashes_support import get_option, send_request, support

OBLIGATION_COUNT = get_option("--count", 1600)
PAYLOAD_BYTES = get_option("--payload-kb", 1000) * 1000
CANCELLATIONS_PER_EVENT = OBLIGATION_COUNT if crashes_support.HAS_TRIGGER else 10

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    crashes_support.start_nodes(deployment, {"mail": provider.get_configuration()})
    deployment.append_event("project-2", "note-1", "note.added", {})
    crashes_support.start_processor(
        deployment,
        f"""
        if (event.hasData()) {{
          for (int index = 0; index < {CANCELLATIONS_PER_EVENT}; index++) {{
            context.cancelObligation("mail-" + (event.data().asInt() + index));
          }}
        }} else {{
          context.recordObligation(Obligation.of("mail", "outbox", Map.of("attachment", "x".repeat({PAYLOAD_BYTES})))
              .withSupersedeKey(event.id()).withNotBefore(event.time().plus(Duration.ofDays(1))));
        }}""",
    )
    deployment.request_json(
        "/v1/streams/project-1/events",
        [{"id": f"mail-{index}", "type": "work.requested"} for index in range(OBLIGATION_COUNT)],
    )

    def is_processed() -> bool:
        status, stream = send_request(deployment, "GET", "/v1/streams/project-1")
        return status == 200 and all(
            not item["lag"] or (item["failure"] or {}).get("parked") for item in stream["processors"]
        )

    support.require_precondition(support.wait_until(is_processed, 70), "every obligation is recorded within 70 s")
    for index in range(0, OBLIGATION_COUNT, CANCELLATIONS_PER_EVENT):
        deployment.append_event("project-1", f"cancel-{index}", "work.requested", index)
        support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or is_processed(), 50)
        if crashes_support.list_exited_nodes(deployment):
            break
    time.sleep(3)
    exit_counts = crashes_support.count_exits_after_restarts(deployment)
    actual = (exit_counts, is_processed(), send_request(deployment, "GET", "/v1/streams/project-2/events")[0])

expected = ([0], True, 200)
support.blackbox.finish(
    actual == expected,
    "(exited nodes at first and after each restart, processed or parked, read "
    f"status of another stream): expected {expected}, actual {actual}",
)
