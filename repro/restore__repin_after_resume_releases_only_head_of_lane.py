#!/usr/bin/env python3
"""After a restore and the resume, `providers repin` releases one obligation of each lane, and the next one waits again.

docs/operations.md: "If a secret has changed, restored work waits until you run `surety providers repin`."

1. The backup has three unprocessed events in one stream. It is restored, and a worker records their charges.
2. The token of the same account is renewed, and the provider is resumed. The first charge waits as `outdated_settings`.
3. The operator runs `providers repin`.

Expected: all three charges are fulfilled. With --without-trigger, the provider is paused during the repin.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
CHARGE_COUNT = 3
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


def list_waiting_reasons() -> list[str]:
    return [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]


def list_outcomes() -> list[str]:
    return [data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]


with create_cluster() as cluster:
    token_file = pathlib.Path(cluster.directory) / "payments-token"
    token_file.write_text("first-token-0123456789abcdef")
    cluster.write_providers(cluster.provider.get_configuration("payments", token=f"file:{token_file}"))
    start_node()
    processors = cluster.compile_class(PROCESSOR_SOURCE)
    (worker,) = cluster.start_workers(1, processors)
    cluster.append_event("warm-up", "order", "order")
    require_precondition(wait_until(lambda: cluster.read_data("warm-up", support.SETTLED), 60), "a charge settles")
    time.sleep(2)  # The leader stores the token's hash within 1 s.
    support.stop_process(worker)
    for index in range(CHARGE_COUNT):
        cluster.append_event(STREAM, f"order-{index}", "order")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    token_file.write_text("renewed-token-0123456789abcdef")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.start_workers(1, processors)
    require_precondition(wait_until(lambda: len(list_waiting_reasons()) == CHARGE_COUNT, 60), "the charges are open")
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: "outdated_settings" in list_waiting_reasons(), 60), "a charge waits")
    if not scenario.HAS_TRIGGER:
        cluster.request_json("/v1/providers/payments/pause", {})
    repin = cluster.run_command("providers", "repin", "payments")
    require_precondition(repin.returncode == 0, f"the repin succeeds: {repin.stderr}")
    cluster.resume_provider("payments")
    wait_until(lambda: len(list_outcomes()) == CHARGE_COUNT, 20)
    outcomes, reasons = list_outcomes(), list_waiting_reasons()
scenario.finish_check(
    outcomes == ["fulfilled"] * CHARGE_COUNT, f"expected 3 fulfilled; actual {outcomes}, waiting {reasons}", {}
)
