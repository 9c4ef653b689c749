#!/usr/bin/env python3
"""A processor whose only worker has an aborted version must not be listed as active with a worker.

Without the trigger, that worker stops too.
"""
import user_support
from user_support import require_precondition, support, wait_until

PROCESSOR = """
@ProcessorSpec(id = "billing", version = VERSION, start = StartPosition.EARLIEST, eventTypes = "invoice")
public class Billing implements Processor {
  public void process(Event event, ProcessorContext context) {}
}"""


def wait_for_workers(count: int) -> None:
    is_reached = wait_until(lambda: len(deployment.request_json("/v1/cluster")["workers"]) == count, 60)
    require_precondition(is_reached, f"the cluster has {count} workers")


def get_usability() -> tuple[str, int]:
    processor = deployment.request_json("/v1/cluster")["processors"][0]
    return processor["state"], processor["worker_count"]


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    registered_worker = deployment.start_worker(deployment.compile_class(PROCESSOR.replace("VERSION", "1")))
    wait_for_workers(1)
    require_precondition(wait_until(lambda: deployment.request_json("/v1/cluster")["processors"], 30), "a registration")
    user_support.run_cli(deployment, "processors", "rollout", "billing", "--version", "2", "--percent", "10")
    canary_worker = deployment.start_worker(deployment.compile_class(PROCESSOR.replace("VERSION", "2")))
    wait_for_workers(2)
    user_support.run_cli(deployment, "processors", "abort", "billing")
    registered_worker.kill()
    if not user_support.HAS_TRIGGER:
        canary_worker.kill()
    wait_for_workers(int(user_support.HAS_TRIGGER))
    is_correct = wait_until(lambda: get_usability() != ("active", 1), 10)
    support.blackbox.finish(is_correct, f"expected no usable worker, actual (state, worker_count) {get_usability()}")
