#!/usr/bin/env python3
"""An erasure that was complete must stay so when a node is killed. Without the trigger, no node is killed."""
import time

import user_support
from user_support import support

with support.create_deployment() as deployment:
    deployment.start_nodes({}, node_count=3)
    deployment.append_event("customer-42", "1", "noted")
    user_support.run_cli(deployment, "streams", "erase", "customer-42", "--yes", "--wait")
    if user_support.HAS_TRIGGER:
        deployment.nodes.pop()["child"].kill()
    states = set()
    for _ in range(15):
        time.sleep(1)
        states.add(deployment.request_json("/v1/erasures")["erasures"][0]["state"])
support.blackbox.finish(states == {"complete"}, f"expected only the state complete, actual {sorted(states)}")
