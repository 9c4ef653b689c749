#!/usr/bin/env python3
"""After an upgrade, a feed cursor from before a retention rule must get 410 for the outcomes that 0.4.0 has deleted.

PREVIOUS_DISTRIBUTION names cli/target/surety of a build of release 0.4.0.

Steps, on one node with one partition:
1. On 0.4.0, a reader gets the first 100 of 512 outcomes, which fill two chunks of the outcome log.
2. A new rule deletes all of them. The node is upgraded, and reaches feature version 4.
3. The reader continues.

Expected: 410. Without the trigger, the upgrade precedes the rule.
"""
import os
import time
import urllib.parse

import retention_support
from retention_support import create_usage, require_precondition, scenario, wait_until

OUTCOME_COUNT = 512
RETENTION_S = 2


def upgrade_node() -> None:
    deployment.stop_nodes(deployment.nodes)
    deployment.launcher = scenario.blackbox.LAUNCHER
    deployment.restart_node(deployment.nodes[0])
    require_precondition(deployment.wait_until_ready(60), "the upgraded node is ready within 60 s")
    is_raised = wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] >= 4, 60)
    require_precondition(is_raised, "the feature version is 4 within 60 s")
    time.sleep(2)


scenario.prepare_check()
require_precondition(os.environ.get("PREVIOUS_DISTRIBUTION"), "PREVIOUS_DISTRIBUTION is set")
with retention_support.create_deployment() as deployment:
    deployment.launcher = f"{os.environ['PREVIOUS_DISTRIBUTION']}/bin/surety"
    start_node = deployment.start_node
    deployment.start_node = lambda *values: start_node(*values, "--partitions", "1")
    deployment.start_nodes(deployment.provider.get_configuration("keyed"))
    deployment.start_processor()
    events = [create_usage(f"event-{index}", target=str(index % 20)) for index in range(OUTCOME_COUNT)]
    deployment.append_events("project", events)
    is_settled = wait_until(lambda: deployment.get_stream("project")["next_offset"] == 3 * OUTCOME_COUNT, 90)
    require_precondition(is_settled, "every obligation settles within 90 s")
    time.sleep(RETENTION_S + 2)
    cursor = deployment.request_json("/v1/outcomes?limit=100")["cursor"]

    if not scenario.HAS_TRIGGER:
        upgrade_node()
    deployment.set_retention("", RETENTION_S)
    require_precondition(wait_until(lambda: deployment.is_fully_trimmed("project"), 60), "the trim ends within 60 s")
    time.sleep(5)  # The chunks of the outcome log are deleted about a second after their obligations.
    if scenario.HAS_TRIGGER:
        upgrade_node()
    status, page = deployment.call_api("GET", f"/v1/outcomes?limit=100&cursor={urllib.parse.quote(cursor)}")
    require_precondition(status in (200, 410), f"the feed returns 200 or 410, actual {status}")
scenario.finish_check(status == 410, f"expected status 410, actual {status} with caught_up={page.get('caught_up')}", {})
