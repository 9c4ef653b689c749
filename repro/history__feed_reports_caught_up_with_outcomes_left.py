#!/usr/bin/env python3
"""A consumer of GET /v1/outcomes saves the cursor of a full page, and continues from it later.

Steps, on one node:
1. One obligation settles. A consumer reads the feed with limit=1, gets a full page, and saves its cursor.
2. One obligation settles in each of 48 streams, and a read of each stream shows its outcome.
3. The consumer continues from the saved cursor until caught_up is true: over HTTP, and with
   `surety outcomes --cursor-file`.

Expected: both get all 48 outcomes, which were committed before step 3 began.
Without the trigger, the page of step 1 is not full (limit=2).
"""
import json
import pathlib
import sys
import urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

STREAM_COUNT = 48


def settle_obligations(streams: list[str], event_id: str) -> None:
    for stream in streams:
        deployment.append_events(stream, [scenario.create_request(event_id, "keyed", "customer")])
    support.require_precondition(
        support.wait_until(lambda: all(deployment.read_data(stream, support.SETTLED) for stream in streams), 60),
        "the obligations settle",
    )


def read_until_caught_up(cursor: str) -> set[str]:
    streams = set()
    while True:
        page = deployment.request_json(f"/v1/outcomes?cursor={urllib.parse.quote(cursor)}")
        streams.update(item["stream"] for item in page["outcomes"])
        cursor = page["cursor"]
        if page["caught_up"]:
            return streams


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"))
    deployment.start_workers(1)
    settle_obligations(["project-first"], "first")
    first_page = deployment.request_json(f"/v1/outcomes?limit={1 if scenario.HAS_TRIGGER else 2}")
    support.require_precondition(len(first_page["outcomes"]) == 1, "the first page has the first outcome")
    later_streams = [f"project-{index}" for index in range(STREAM_COUNT)]
    settle_obligations(later_streams, "later")
    http_count = len(read_until_caught_up(first_page["cursor"]))
    cursor_file = deployment.directory / "outcomes.cursor"
    cursor_file.write_text(first_page["cursor"])
    command = deployment.run_command("outcomes", "--json", "--cursor-file", str(cursor_file))
    support.require_precondition(command.returncode == 0, f"surety outcomes exits with 0: {command.stderr}")
    command_count = len({json.loads(line)["stream"] for line in command.stdout.splitlines()})
scenario.finish_check(
    http_count == command_count == STREAM_COUNT,
    f"expected: {STREAM_COUNT} outcomes before caught_up is true, actual: {http_count} over HTTP, "
    f"{command_count} from surety outcomes",
    {},
)
