#!/usr/bin/env python3
"""After a restore, putting back the replaced secret of one of 2,000 accounts charges two accounts.

Each account of the provider has idempotency keys of its own.
1. The backup has the hash of the secret A of account "zeta", and a charge that is recorded and not sent.
2. The token file gets the secret B of another account. The node runs on, and charges B.
3. The backup is restored and the provider is resumed, with B in place. The charge waits as `outdated_settings`.
4. The operator puts A back, and runs no repin.

Expected: one charge, since the obligation waits for a repin. With --without-trigger, the provider lists no other account.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
TENANT_COUNT = 2000 if scenario.HAS_TRIGGER else 0
TOKEN_A, TOKEN_B = "account-A-0123456789abcdef", "account-B-0123456789abcdef"
SECRET_READ_DELAY_S = 4  # Longer than the node's cache of secrets, and than a leader's first read of them.
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())).withAccount("zeta"));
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


def create_configuration(tenant_count: int) -> dict:
    accounts = {f"tenant-{index}": {"token": f"file:{tenant_file}"} for index in range(tenant_count)}
    return cluster.provider.get_configuration(
        "payments", accounts={**accounts, "zeta": {"token": f"file:{token_file}"}}
    )


def list_waiting_reasons() -> list[str]:
    return [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]


with create_cluster() as cluster:
    cluster.provider.RequestHandlerClass = AccountHandler
    token_file, tenant_file = (pathlib.Path(cluster.directory) / name for name in ("payments-token", "tenant-token"))
    token_file.write_text(TOKEN_A)
    tenant_file.write_text("tenant-0123456789abcdef")
    cluster.write_providers(create_configuration(0))
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    time.sleep(SECRET_READ_DELAY_S)
    # The tenants are added now only to save the two minutes until the leader has stored the hash of "zeta".
    result = cluster.apply_providers(create_configuration(TENANT_COUNT))
    require_precondition(result.returncode == 0, f"the tenants are added: {result.stderr}")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    token_file.write_text(TOKEN_B)
    start_node()
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 60), "account B is charged")
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: list_waiting_reasons() == ["outdated_settings"], 30), "the charge waits")
    time.sleep(SECRET_READ_DELAY_S)
    token_file.write_text(TOKEN_A)
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 40)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(len(charges) == 1, f"expected 1 charge; actual {sorted(charges)}, outcomes {outcomes}", {})
