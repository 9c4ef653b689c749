#!/usr/bin/env python3
"""A backlog of small obligations to many targets ends a node with a heap of 256 MiB, and again at every start.

Steps:
1. Three providers have a rate limit of 1/s.
2. For one event in each of 90 streams, a processor records 9,000 obligations, each to another mail address, for the
   providers in turn. The events are processed three at a time, and a node that exits is started again.
3. The worker is stopped, and nothing is appended. Each node that has exited is started again, twice.

Expected: no node exits, and an event of another stream stays readable.
Without the trigger, a stream's obligations have one target for each provider.
Options: --nodes 3, --heap-mib N, --count N (streams), --providers N.
"""
import signal

import crashes_support
from crashes_support import get_option, send_request, support

PROVIDER_COUNT = get_option("--providers", 3)
TARGET_COUNT = 9000 if crashes_support.HAS_TRIGGER else 1


def is_processed(stream: str) -> bool:
    status, document = send_request(deployment, "GET", f"/v1/streams/{stream}")
    return status == 200 and document["open_obligation_count"] > 0


with support.create_deployment() as deployment:
    signal.alarm(450)
    exit_count = 0
    configuration = support.ScriptedProvider().get_configuration(rate_limit="1/s")
    crashes_support.start_nodes(deployment, {f"mail-{index}": configuration for index in range(PROVIDER_COUNT)}, 256)
    deployment.append_event("other", "note-1", "note.added", {})
    worker = crashes_support.start_processor(
        deployment,
        f"""
        for (int index = 0; index < 9000; index++) {{
          String address = "customer-" + index % {TARGET_COUNT} + "@example.com";
          context.recordObligation(Obligation.of("mail-" + index % {PROVIDER_COUNT}, address, Map.of("text", "Hello")));
        }}""",
    )
    for start in range(0, get_option("--count", 90), 3):
        streams = [f"project-{index}" for index in range(start, start + 3)]
        for stream in streams:
            send_request(deployment, "POST", f"/v1/streams/{stream}/events", {"id": "1", "type": "work.requested"})
        support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or all(map(is_processed, streams)), 20)
        if crashes_support.list_exited_nodes(deployment):
            print(f"a node exited after {9000 * start} obligations", flush=True)
            exit_count += len(crashes_support.restart_exited_nodes(deployment))
            support.wait_until(
                lambda: crashes_support.list_exited_nodes(deployment) or deployment.wait_until_ready(1), 40
            )
    worker.kill()
    support.wait_until(lambda: crashes_support.list_exited_nodes(deployment), 60 if exit_count else 3)
    exit_counts = crashes_support.count_exits_after_restarts(deployment, timeout_s=60)
    actual = (exit_count, exit_counts, send_request(deployment, "GET", "/v1/streams/other/events")[0])

expected = (0, [0], 200)
support.blackbox.finish(
    actual == expected,
    "(exits in step 2, exited nodes in step 3 at first and after each restart, read status of another stream): "
    f"expected {expected}, actual {actual}",
)
