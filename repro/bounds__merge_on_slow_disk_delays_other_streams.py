#!/usr/bin/env python3
"""While one large commit is merged, another stream of its partition is neither processed nor readable.

Each fdatasync takes 40 ms, like a commit between regions. One event sets 1,000,000 state keys.
Once it has lag 0, another stream of the partition gets an event that sets 12,000 keys, a read of its state and a small event.

Expected: both events are processed, and the state is read, within 8 s.
Without the trigger, the first event sets 9,000 keys.
"""
import os
import subprocess
import time

import crashes_support
from crashes_support import send_request, support

FAULT_SOURCE = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) { usleep(40000); return syscall(SYS_fdatasync, descriptor); }
"""


def process_events(stream: str, key_counts: list[int]) -> None:
    for index, key_count in enumerate(key_counts):
        deployment.append_event(stream, str(index), "work.requested", key_count)
        support.require_precondition(not deployment.wait_until_processed(stream)["failure"], "the event succeeds")


with support.create_deployment() as deployment:
    library = deployment.directory / "fault.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)], input=FAULT_SOURCE.encode(), check=True
    )
    os.environ["LD_PRELOAD"] = str(library)
    deployment.write_providers({})
    deployment.nodes = [deployment.start_node("node-1", support.API_PORT, support.format_peers(1), "--partitions", "1")]
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready")
    crashes_support.start_processor(
        deployment,
        """int keyCount = event.dataAs(Integer.class);
        for (int index = 0; index < keyCount; index++) {
          context.set(StateKey.of("u" + index, Integer.class), 1);
        }""",
    )
    start_s = time.monotonic()
    process_events("project-1", [1_000_000 if crashes_support.HAS_TRIGGER else 9_000])
    print(f"the first event took {time.monotonic() - start_s:.1f} s")
    start_s = time.monotonic()
    process_events("project-2", [12_000])
    status, body = send_request(deployment, "GET", "/v1/streams/project-2/processors/mailer/state", timeout_s=70)
    print(f"state read after {time.monotonic() - start_s:.1f} s: {status} {str(body)[:150]}")
    deployment.append_event("project-2", "second", "work.requested", 1)
    deployment.wait_until_processed("project-2")
    duration_s = time.monotonic() - start_s

support.blackbox.finish(
    status == 200 and duration_s < 8, f"expected status 200 within 8 s, actual {status} and {duration_s:.1f} s"
)
