#!/usr/bin/env python3
"""A cluster that has run the platform example of release 0.4.0 must accept the current one.

PREVIOUS_DISTRIBUTION names cli/target/surety of a build of release 0.4.0.

Expected: the second worker creates a sandbox. Without the trigger, both workers have the current example.
"""
import os

import user_support
from user_support import require_precondition, support, wait_until

JAR_PATH = "examples/platform/platform.jar"

require_precondition(os.environ.get("PREVIOUS_DISTRIBUTION"), "PREVIOUS_DISTRIBUTION is set")
current_jar = f"{support.get_distribution_directory()}/{JAR_PATH}"
first_jar = f"{os.environ['PREVIOUS_DISTRIBUTION']}/{JAR_PATH}" if user_support.HAS_TRIGGER else current_jar
with support.create_deployment() as deployment:
    start_worker = deployment.start_worker
    deployment.start_worker = lambda processors: start_worker(first_jar)
    provider = user_support.start_platform(deployment)
    require_precondition(
        wait_until(lambda: len(deployment.request_json("/v1/cluster")["processors"]) == 4, 60), "4 processors exist"
    )
    support.stop_process(deployment.children[-1])
    worker = start_worker(current_jar)
    user_support.open_sandbox(deployment, "shop", "PT1H")
    wait_until(lambda: provider.running_sandboxes or worker.poll() is not None, 60)
    last_line = worker.log_file.read_text().strip().rpartition("\n")[2]

support.blackbox.finish(
    bool(provider.running_sandboxes), f"expected 1 sandbox, actual {len(provider.running_sandboxes)}: {last_line}"
)
