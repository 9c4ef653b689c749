#!/usr/bin/env python3
"""`resubmit --all` delivers a lost sent event after a newer one, if that was recorded before the target was checked.

1. Four nodes with an archive are backed up one at a time. Before the last copy, each payer sends "first" to its payee.
2. The backup is restored while the store fails, which delays the check of the targets. Each payer sends "second".
3. The store returns. The operator denies the withheld events, which their targets do lack, and resubmits them in bulk.

Expected: no payee gets "first" after "second". Holding "second" or refusing "first" both pass.
With --without-trigger, "second" is sent after the check.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from archive_support import create_deployment, require_precondition, scenario, wait_until
from zones_support import list_obligations, run_cli

PAIR_COUNT = 24
SOURCE = """
@ProcessorSpec(id = "transfer", start = StartPosition.EARLIEST, eventTypes = "debited")
public class Transfer implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.sendEvent(event.data().asText(), "credited", Map.of("name", event.id()));
  }
}"""


def list_received_names() -> list[list[str]]:
    return [
        [data["name"] for data in deployment.read_data(f"payee-{index}", "credited")] for index in range(PAIR_COUNT)
    ]


def send_events(name: str) -> None:
    for index in range(PAIR_COUNT):
        deployment.append_event(f"payer-{index}", name, "debited", f"payee-{index}")


def wait_for_arrival(name: str) -> bool:
    return wait_until(lambda: all(name in names for names in list_received_names()), 30)


with create_deployment(400) as deployment:
    nodes = deployment.start_generation(4, "--partitions", "4")
    deployment.enable_archive()
    deployment.start_workers(1, deployment.compile_class(SOURCE))
    for node in nodes:
        if node is nodes[-1]:
            send_events("first")
            require_precondition(wait_for_arrival("first"), "the first events arrive")
            time.sleep(1)
        deployment.stop_nodes([node])
        copy_directory = f"{node['data_directory']}-copy"
        shutil.copytree(node["data_directory"], copy_directory, ignore=shutil.ignore_patterns("reserve"))
        if node is not nodes[-1]:
            deployment.restart_node(node)
            deployment.require_ready()

    deployment.destroy_nodes(nodes)
    deployment.store.set_available(False)
    for node in nodes:
        shutil.move(f"{node['data_directory']}-copy", node["data_directory"])
        node["arguments"].append("--restore")
        deployment.restart_node(node)
    deployment.require_ready()
    if scenario.HAS_TRIGGER:
        send_events("second")
        wait_until(lambda: len(list_obligations(deployment, "open")) >= PAIR_COUNT, 60)
    deployment.store.set_available(True)
    require_precondition(deployment.wait_for_active_archive(), "the archive is active")
    deployment.resume_providers()
    require_precondition(wait_until(lambda: list_obligations(deployment, "withheld"), 30), "events are withheld")
    time.sleep(2)
    if not scenario.HAS_TRIGGER:
        send_events("second")
    wait_for_arrival("second")

    listed_time = run_cli(deployment, "cluster", "time")
    run_cli(deployment, "obligations", "resolve", "--all", "--expired", "--listed-at", listed_time)
    run_cli(deployment, "obligations", "resubmit", "--all", may_fail=True)
    wait_until(lambda: not list_obligations(deployment, "open"), 20)
    reversed_count = list_received_names().count(["second", "first"])
scenario.finish_check(
    reversed_count == 0, f"payees that got first after second: expected 0; actual {reversed_count} of {PAIR_COUNT}", {}
)
