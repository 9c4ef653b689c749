#!/usr/bin/env python3
"""After a restore, `providers repin` in the manual's order does not reach the backlog, which then stalls its lane.

1. The backup has one recorded charge, and one unprocessed event in another stream.
2. The token of the same account is renewed, and the backup is restored.
3. The operator follows docs/operations.md: step 4 (`providers repin`), then step 5 (workers, `providers resume`).
4. A client appends a new event to the backlog's stream.

Expected: all three charges are fulfilled. With --without-trigger, the token is not renewed.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "2")
    cluster.require_ready([1])


def wait_for_obligation(stream: str) -> None:
    require_precondition(wait_until(lambda: cluster.read_data(stream, support.RECORDED), 60), f"{stream} has a charge")


def list_outcomes() -> list[str]:
    return [data["outcome"] for name in ("recorded", "backlog") for data in cluster.read_data(name, support.SETTLED)]


with create_cluster() as cluster:
    token_file = pathlib.Path(cluster.directory) / "payments-token"
    token_file.write_text("first-token-0123456789abcdef")
    cluster.write_providers(cluster.provider.get_configuration("payments", token=f"file:{token_file}"))
    start_node()
    processors = cluster.compile_class(PROCESSOR_SOURCE)
    (worker,) = cluster.start_workers(1, processors)
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event("recorded", "order-1", "order")
    wait_for_obligation("recorded")
    support.stop_process(worker)
    cluster.append_event("backlog", "order-2", "order")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    if scenario.HAS_TRIGGER:
        token_file.write_text("renewed-token-0123456789abcdef")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    repin = cluster.run_command("providers", "repin", "payments")
    require_precondition(repin.returncode == 0, f"the repin succeeds: {repin.stderr}")
    cluster.start_workers(1, processors)
    wait_for_obligation("backlog")
    cluster.resume_provider("payments")
    cluster.append_event("backlog", "order-3", "order")
    wait_until(lambda: len(list_outcomes()) == 3, 20)
    outcomes = list_outcomes()
    reasons = [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]
scenario.finish_check(outcomes == ["fulfilled"] * 3, f"expected 3 fulfilled; actual {outcomes}, waiting {reasons}", {})
