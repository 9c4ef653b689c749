#!/usr/bin/env python3
"""The alert SuretyProcessorWithoutWorker fires for a removed processor, and never resolves.

Steps, on one node:
1. `surety processors remove billing`.
2. Its worker is stopped, as after the class is deleted from the jar.

Expected: no series matches the alert's expression, `max by (processor) (surety_processor_workers) == 0`.
Without the trigger, the processor is not removed and its worker keeps running.
"""
import re

import undo_support
from undo_support import support

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    worker = undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], ""), 1)
    if undo_support.HAS_TRIGGER:
        undo_support.run_cli(deployment, "processors", "remove", "billing")
        support.stop_process(worker)

    def list_firing_series() -> list[str]:
        status, body = deployment.send_request("/metrics")
        return (
            re.findall(r"^surety_processor_workers{.*} 0(?:\.0)?$", body.decode(), re.MULTILINE)
            if status == 200
            else []
        )

    actual = support.wait_until(list_firing_series, 10)

support.blackbox.finish(not actual, f"series that fire the alert: expected [], actual {actual}")
