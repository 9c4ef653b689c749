#!/usr/bin/env python3
"""After a restore, a processor that was deployed after the backup misses events that are newly acknowledged.

1. Three nodes are backed up. A processor with start = LATEST is then deployed, and charges an order.
2. The backup is restored. The worker keeps running, and its token is suspended.
3. Step 2 of "After history was lost" confirms the producer's token, and then the worker's.
   Between the two commands, the producer appends an order. The operator then confirms the deploys.

Expected: that order is charged, because "events wait while there is no worker". A refused append is repeated.
With --without-trigger, the processor is deployed before the backup.
"""

import sys

sys.dont_write_bytecode = True
from zones_support import call_api, create_cluster, require_precondition, run_cli, scenario, wait_until

NUMBERS = [1, 2, 3]
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = "order.placed")
public class Billing implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
  }
}"""


def append_order(event_id: str) -> bool:
    event = {"id": event_id, "type": "order.placed"}
    return call_api(cluster, 1, producer_token, "POST", "/v1/streams/project-1/events", event)[0] in (200, 201)


def list_charges() -> list[str]:
    return [call.payload["event_id"] for call in cluster.provider.effects]


def has_worker() -> bool:
    return bool(cluster.request_json("/v1/cluster")["workers"])


def deploy_processor() -> None:
    urls = ",".join(node["url"] for node in cluster.nodes)
    cluster.start_command(["worker", "--nodes", urls, "--token-file", str(token_file), "--processors", processors])
    require_precondition(wait_until(has_worker, 60), "the worker connects")
    require_precondition(wait_until(lambda: append_order("order-1"), 30), "order-1 is acknowledged")
    require_precondition(wait_until(list_charges, 30), "order-1 is charged")


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("payments"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "2")
    cluster.require_ready(NUMBERS)
    producer_token = cluster.request_json("/v1/tokens", {"name": "shop", "scopes": ["append"]})["token"]
    token_file = cluster.directory / "worker-token"
    token_file.touch(0o600)
    token_file.write_text(cluster.request_json("/v1/tokens", {"name": "workers", "scopes": ["worker"]})["token"])
    if not scenario.HAS_TRIGGER:
        deploy_processor()
    cluster.terminate_nodes(NUMBERS)
    cluster.back_up_nodes(NUMBERS)
    cluster.launch_nodes(NUMBERS, NUMBERS)
    cluster.require_ready(NUMBERS)
    if scenario.HAS_TRIGGER:
        deploy_processor()

    cluster.terminate_nodes(NUMBERS)
    cluster.restore_nodes(NUMBERS)
    cluster.launch_nodes(NUMBERS, NUMBERS, "--restore")
    cluster.require_ready(NUMBERS)
    run_cli(cluster, "tokens", "confirm", "shop", may_fail=True)
    is_acknowledged = wait_until(lambda: append_order("order-2"), 10)
    run_cli(cluster, "tokens", "confirm", "workers")
    require_precondition(wait_until(has_worker, 60), "the worker connects again")
    run_cli(cluster, "tokens", "confirm", "shop")
    run_cli(cluster, "recovery", "confirm-deploys", "billing", may_fail=True)  # Release 0.4.0 lacks it.
    run_cli(cluster, "providers", "resume", "payments")
    require_precondition(is_acknowledged or wait_until(lambda: append_order("order-2"), 30), "order-2 is acknowledged")
    require_precondition(wait_until(lambda: append_order("order-3"), 30), "order-3 is acknowledged")
    require_precondition(wait_until(lambda: "order-3" in list_charges(), 60), "order-3 is charged")
    wait_until(lambda: "order-2" in list_charges(), 3)
    status = cluster.request_json("/v1/cluster")
    print({name: value for name, value in status.items() if name.endswith("_count")})
    print([(record["event"]["type"], record["event"]["id"]) for record in cluster.read_stream("project-1")])
    charges = list_charges()
scenario.finish_check(charges.count("order-2") == 1, f"charges: expected order-1 to order-3; actual {charges}", {})
