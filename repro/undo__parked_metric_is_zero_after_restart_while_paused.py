#!/usr/bin/env python3
"""After a change of leader, the metrics of parked streams are 0 for as long as the processor is paused.

Steps, on one node:
1. "billing" is parked in 5 streams. The metrics and `/v1/failures` show 5.
2. The processor is paused, as docs/guides/bad-deploys.md advises.
3. The node is restarted, and the worker reconnects.

Expected: surety_parked_hosts and surety_processor_parked_streams equal the 5 parked items of `/v1/failures`, so the alert
SuretyProcessorParked continues, and surety_processor_lag_seconds is 0, because parked streams do not count.
Without the trigger, the processor is not paused.
"""
import re

import undo_support
from undo_support import support

STREAM_COUNT = 5
METRICS = ("surety_parked_hosts", "surety_processor_parked_streams", "surety_processor_lag_seconds")

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    classes = undo_support.compile_processor(deployment, 1, ["invoice"], "Integer.parseInt(event.id());")
    undo_support.deploy_version(deployment, classes, 1)

    def read_figures() -> tuple[float, ...]:
        text = deployment.send_request("/metrics")[1].decode()
        matches = [re.search(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE) for name in METRICS]
        parked_count = sum(item["parked"] for item in deployment.request_json("/v1/failures")["failures"])
        return parked_count, *(float(match[1]) if match else -1 for match in matches)

    expected = (STREAM_COUNT, STREAM_COUNT, STREAM_COUNT, 0)
    for index in range(STREAM_COUNT):
        deployment.append_event(f"project-{index}", "not-a-number", "invoice", {})
    support.require_precondition(support.wait_until(lambda: read_figures() == expected, 40), "5 streams are parked")
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "processors", "pause", "billing")
    undo_support.restart_node(deployment, deployment.nodes[0])
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready again")
    support.require_precondition(
        support.wait_until(lambda: undo_support.find_processor(deployment)["worker_count"], 30), "the worker reconnects"
    )
    support.wait_until(lambda: read_figures() == expected, 35)
    actual = read_figures()

support.blackbox.finish(
    actual == expected, f"(parked failures, {', '.join(METRICS)}): expected {expected}, actual {actual}"
)
