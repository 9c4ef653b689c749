#!/usr/bin/env python3
"""States within the documented limits end a node that has the documented minimum heap.

Steps, with -Xmx256m:
1. Each of --streams streams gets two events at once. Each event sets --count keys with values of --value-bytes.
2. The worker is replaced, and each stream gets another event, which needs its whole state.
3. The state of each stream is read over HTTP, all at once.

Expected: the node keeps running, every event is processed, and each read gets 200 or 429.
Without the trigger, each event sets one key.
"""
import concurrent.futures
import os

import crashes_support
from crashes_support import get_option, send_request, support

STREAMS = [f"project-{index}" for index in range(get_option("--streams", 24))]
KEY_COUNT = get_option("--count", 15) if crashes_support.HAS_TRIGGER else 1
VALUE_BYTES = get_option("--value-bytes", 1_000_000)
BODY = f"""
    var value = "x".repeat({VALUE_BYTES});
    for (int index = 0; index < {KEY_COUNT} && event.offset() < 2; index++) {{
      context.set(StateKey.of(Long.toString(2L * index + event.offset(), 36), String.class), value);
    }}"""

with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {}, default_heap_mib=256)
    os.environ["SURETY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=4 -Xmx3g"  # for the workers

    def is_processed(stream: str) -> bool:
        status, reply = send_request(deployment, "GET", f"/v1/streams/{stream}")
        return status == 200 and not any(item["lag"] for item in reply["processors"])

    def require_running(step: str, succeeded: bool) -> None:
        exit_codes = crashes_support.restart_exited_nodes(deployment)
        if exit_codes or not succeeded:
            support.blackbox.finish(
                False, f"{step}: expected success, actual {succeeded}, with exit codes {exit_codes}"
            )

    def process_events(step: str, event_ids: list[str]) -> None:
        """The events wait for a new worker, so that all streams run at once."""
        for stream in STREAMS:
            events = [{"id": event_id, "type": "work.requested"} for event_id in event_ids]
            support.require_precondition(
                send_request(deployment, "POST", f"/v1/streams/{stream}/events", events)[0] == 200, "an append succeeds"
            )
        worker = deployment.start_command(worker_arguments)
        support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or all(map(is_processed, STREAMS)), 60)
        if not all(map(is_processed, STREAMS)):
            print(send_request(deployment, "GET", f"/v1/streams/{STREAMS[0]}"), worker.log_file.read_text()[-600:])
        require_running(step, all(map(is_processed, STREAMS)))
        worker.kill()

    first_worker = crashes_support.start_processor(deployment, BODY)
    first_worker.kill()
    worker_arguments = first_worker.args[1:]
    process_events("writing the states", ["1", "2"])
    process_events("delivering the states", ["3"])
    with concurrent.futures.ThreadPoolExecutor(len(STREAMS)) as executor:
        paths = [f"/v1/streams/{stream}/processors/mailer/state" for stream in STREAMS]
        statuses = list(executor.map(lambda path: send_request(deployment, "GET", path, timeout_s=40)[0], paths))
    require_running(f"reading the states ({statuses})", set(statuses) <= {200, 429} and 200 in statuses)

support.blackbox.finish(True, "the node keeps running")
