#!/usr/bin/env python3
"""The feed of a prefix that never had a retention must not get 410 after the rule of another prefix is removed.

Steps, on one node with one partition:
1. A rule trims 300 outcomes of log-1, and is removed.
2. Another rule trims 300 outcomes of tmp-1. Then invoice-1 gets one outcome.

Expected: prefix=invoice- returns that outcome. Without the trigger, the first rule stays.
"""
import urllib.parse

import retention_support
from retention_support import create_usage, require_precondition, scenario, wait_until

# More than one chunk of a partition's outcome log, which has 256 outcomes.
EVENT_COUNT = 300


def settle_events(stream: str, event_count: int) -> None:
    events = [create_usage(f"event-{index}", target=str(index % 20)) for index in range(event_count)]
    deployment.append_events(stream, events)
    is_settled = wait_until(lambda: deployment.get_stream(stream)["next_offset"] == 3 * event_count, 90)
    require_precondition(is_settled, f"the obligations of {stream} settle within 90 s")


def trim_outcomes(prefix: str) -> None:
    deployment.set_retention(prefix, 1)
    settle_events(f"{prefix}1", EVENT_COUNT)
    require_precondition(wait_until(lambda: deployment.is_fully_trimmed(f"{prefix}1"), 60), f"{prefix}1 is trimmed")


def read_feed(query: str) -> str:
    status, page = deployment.call_api("GET", f"/v1/outcomes?prefix=invoice-&{query}")
    require_precondition(status in (200, 410), f"the feed returns 200 or 410, actual {status}")
    return f"{len(page['outcomes'])} outcome" if status == 200 else "410"


scenario.prepare_check()
with retention_support.create_deployment() as deployment:
    start_node = deployment.start_node
    deployment.start_node = lambda *values: start_node(*values, "--partitions", "1")
    deployment.start_nodes(deployment.provider.get_configuration("keyed"))
    deployment.start_processor()
    deployment.wait_for_processor()
    cursor = deployment.request_json("/v1/outcomes?prefix=invoice-")["cursor"]
    trim_outcomes("log-")
    if scenario.HAS_TRIGGER:
        deployment.require_call("DELETE", "/v1/retention?prefix=log-")
    trim_outcomes("tmp-")
    settle_events("invoice-1", 1)
    queries = [f"cursor={urllib.parse.quote(cursor)}", "since=2020-01-01T00:00:00Z"]
    # The chunk of the outcome log is deleted about a second after its obligations.
    wait_until(lambda: all(read_feed(query) == "410" for query in queries), 8)
    results = [read_feed(query) for query in queries]
scenario.finish_check(
    results == ["1 outcome"] * 2,
    f"prefix=invoice- with a cursor and with since: expected 1 outcome each, actual {results}",
    {},
)
