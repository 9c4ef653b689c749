#!/usr/bin/env python3
"""The log collector of one of two workers stops reading its pipe, and then an event times out on that worker.

Both workers have --event-timeout 2s. The pipe behind the second worker's standard error is full. 12 streams get an event
that waits 3 s for a dependency, so each times out once and succeeds in its retry. Then 96 other streams get one plain event each.

Expected: the 96 plain events have their effect within 45 s, since the other worker is healthy.
Without the trigger, the pipe has room.
"""
import contextlib
import os
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

SLOW_STREAM_COUNT = 12
PLAIN_STREAM_COUNT = 96
HEALTH_PORT = support.API_PORT + 9


def fill_pipe(pipe_file: pathlib.Path) -> None:
    """Stands for earlier log lines that the collector has not read."""
    descriptor = os.open(pipe_file, os.O_WRONLY | os.O_NONBLOCK)
    for chunk_bytes in (4096, 1):
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(descriptor, b"x" * chunk_bytes)


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"))
    arguments = [
        "worker",
        *deployment.get_connection_options(),
        "--processors",
        deployment.compile_processors(),
        "--event-timeout",
        "2s",
    ]
    pipe_file = deployment.directory / "log-pipe"
    os.mkfifo(pipe_file)
    unread_descriptor = os.open(pipe_file, os.O_RDONLY | os.O_NONBLOCK)
    deployment.start_command(arguments)
    with pipe_file.open("wb") as pipe:
        support.Deployment.start_command(
            deployment, [*arguments, "--health-listen", f"127.0.0.1:{HEALTH_PORT}"], stdout=pipe
        )
    support.require_precondition(
        support.wait_until(lambda: len(deployment.request_json("/v1/cluster")["workers"]) == 2, 30),
        "two workers connect within 30 s",
    )
    time.sleep(1)
    if scenario.HAS_TRIGGER:
        fill_pipe(pipe_file)
    recovery_time_ms = int(time.time() * 1000) + 3000
    for index in range(SLOW_STREAM_COUNT):
        deployment.submit_event(
            f"slow-{index}",
            scenario.create_request("event-0", "keyed", "customer", sleep_until_epoch_ms=recovery_time_ms),
        )
    time.sleep(5)
    for index in range(PLAIN_STREAM_COUNT):
        deployment.submit_event(f"plain-{index}", scenario.create_request("event-0", "keyed", "customer"))
    outcomes = deployment.verify_history(45).count_outcomes("plain-")
    worker = support.blackbox.Cluster({"nodes": [{"url": f"http://127.0.0.1:{HEALTH_PORT}"}], "workers": []})
    print(
        f"listed workers: {len(deployment.request_json('/v1/cluster')['workers'])}, failures: {deployment.request_json('/v1/failures')},",
        "second worker:",
        {path: worker.send_request(path)[0] for path in ("/health/live", "/health/ready")},
    )
expected = {"fulfilled": PLAIN_STREAM_COUNT}
support.blackbox.finish(outcomes == expected, f"plain events after 45 s: expected {expected}, actual {dict(outcomes)}")
