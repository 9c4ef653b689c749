#!/usr/bin/env python3
"""`confirm-timers --since` confirms a timer that the lost history has fired, if the image booted before --restore.

1. A processor pays two installments. Each timer sets the next relative to event.time(). An image has the first.
2. In the period that is then lost, both timers fire, and both installments are paid.
3. The machine boots from the image with its usual command. The first timer fires again, and sets the second.
4. The operator restarts the node with --restore, as "After a reboot of most nodes" says, and follows the procedure.

Expected: the second timer is refused as `rescheduled`, and each installment is paid once.
With --without-trigger, the first start on the image has --restore.
"""

import datetime
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from zones_support import create_cluster, decide_withheld_work, require_precondition, run_cli, scenario, wait_until

STREAM = "customer-1"
SOURCE = """
@ProcessorSpec(id = "plans", start = StartPosition.EARLIEST, eventTypes = "plan.started", timerNames = "installment")
public class Plans implements Processor {
  public void process(Event event, ProcessorContext context) {
    int number = event.timer().map(timer -> timer.dataAs(Integer.class)).orElse(0);
    if (number > 0) {
      context.recordObligation(Obligation.of("keyless", "customer", Map.of("event_id", "installment-" + number)));
    }
    if (number < 2) {
      context.setTimer("installment", event.time().plusSeconds(number == 0 ? 12 : 30), number + 1);
    }
  }
}"""


def copy_file(source: str, target: str) -> None:
    """A hard link keeps the inode and birth time of the file `marker`, as an image of the block device does."""
    (os.link if os.path.basename(source) == "marker" else shutil.copy2)(source, target)


def start_node(*options: str) -> None:
    cluster.launch_nodes([1], [1], *options)
    cluster.require_ready([1])


def count_records(record_type: str) -> int:
    return len(cluster.read_data(STREAM, record_type))


with create_cluster() as cluster:
    data_directory, image_directory = cluster.get_data_directory(1), cluster.directory / "image"
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    processors = cluster.compile_class(SOURCE)
    start_node("--partitions", "2")
    cluster.start_workers(1, processors)
    cluster.append_event(STREAM, "plan-1", "plan.started")
    require_precondition(wait_until(lambda: cluster.request_json("/v1/timers")["timers"], 30), "the first timer is set")
    cluster.terminate_nodes([1])
    require_precondition(not cluster.provider.effects, "the image precedes the first installment")
    shutil.copytree(data_directory, image_directory, copy_function=copy_file, ignore=shutil.ignore_patterns("reserve"))
    markers = {path: path.read_bytes() for path in data_directory.glob("**/marker")}

    start_node()
    require_precondition(wait_until(lambda: len(cluster.provider.effects) == 2, 70), "both installments are paid")
    cluster.terminate_nodes([1])
    stop_time = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")

    shutil.rmtree(data_directory)
    image_directory.rename(data_directory)
    for path, content in markers.items():
        path.write_bytes(content)
    shutil.rmtree(cluster.witness_directory)  # A reboot deletes the witness.
    cluster.witness_directory.mkdir()
    if scenario.HAS_TRIGGER:
        start_node()
        require_precondition(wait_until(lambda: count_records(scenario.support.RECORDED), 30), "the timer fires")
        run_cli(cluster, "cluster", "status", may_fail=True)
        cluster.terminate_nodes([1])
    start_node("--restore")

    run_cli(cluster, "providers", "resume", "keyless")
    require_precondition(wait_until(lambda: count_records(scenario.support.RECORDED), 30), "the timer fires")
    run_cli(cluster, "recovery", "confirm-timers", "--since", stop_time, may_fail=True)
    require_precondition(count_records(scenario.support.RECORDED) == 1, "confirm-timers precedes the second timer")
    require_precondition(wait_until(lambda: count_records(scenario.support.SETTLED) == 2, 70), "both have outcomes")
    decide_withheld_work(cluster)
    time.sleep(1)
    payments = [call.payload["event_id"] for call in cluster.provider.effects]
scenario.finish_check(len(payments) == 2, f"payments: expected each installment once; actual {payments}", {})
