#!/usr/bin/env python3
"""After a restore, putting back a secret that changed since the backup charges two accounts.

Each account of the provider has idempotency keys of its own.
1. The backup has a charge that is recorded and not sent.
2. The token file gets account B's token. The node runs on, and charges B.
3. The backup is restored and the provider is resumed. The charge waits as `outdated_settings`.
4. The operator puts A's token back.

Expected: one charge. With --without-trigger, the token changes after the charge of step 2.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
TOKEN_A, TOKEN_B = "account-A-0123456789abcdef", "account-B-0123456789abcdef"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
  }
}"""
charges: set[tuple[str, str]] = set()


class AccountHandler(scenario.ProviderHandler):
    def do_POST(self) -> None:
        charges.add((self.headers["Authorization"], self.read_call().key))
        self.write_response((200, {"state": "applied"}))


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


def list_waiting_reasons() -> list[str]:
    return [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]


with create_cluster() as cluster:
    cluster.provider.RequestHandlerClass = AccountHandler
    token_file = pathlib.Path(cluster.directory) / "payments-token"
    token_file.write_text(TOKEN_A)
    cluster.write_providers(cluster.provider.get_configuration("payments", token=f"file:{token_file}"))
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    if scenario.HAS_TRIGGER:
        token_file.write_text(TOKEN_B)
    start_node()
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 60), "an account is charged")
    cluster.terminate_nodes([1])
    token_file.write_text(TOKEN_B)

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    wait_until(lambda: list_waiting_reasons() in ([], ["outdated_settings"]), 20)
    token_file.write_text(TOKEN_A)
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 40)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(len(charges) == 1, f"expected 1 charge; actual {sorted(charges)}, outcomes {outcomes}", {})
