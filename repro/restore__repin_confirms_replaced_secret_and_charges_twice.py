#!/usr/bin/env python3
"""After a restore, `providers repin` confirms the secret that the operator has just removed, and a second account is charged.

Each account of the provider has idempotency keys of its own. The provider also lists 2,000 idle tenants with a token.
1. The backup has an open obligation, and an unprocessed event of another stream. The node runs on, and charges account A.
2. The token file gets account B's token, with which nothing is sent. The backup is restored.
3. The operator lists the obligations. As step 4 of docs/operations.md says, they put A's token back and repin.
4. Step 5: a worker processes the backlog, and the provider is resumed.

Expected: one charge, `fulfilled`. With --without-trigger, the provider lists no tenants.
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
    context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
  }
}"""
charges: set[tuple[str, str]] = set()


class AccountHandler(scenario.ProviderHandler):
    def do_POST(self) -> None:
        call = self.read_call()
        if call.stream == STREAM:
            charges.add((self.headers["Authorization"], call.key))
        self.write_response((200, {"state": "applied"}))


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


def require_record(stream: str, event_type: str) -> None:
    require_precondition(wait_until(lambda: cluster.read_data(stream, event_type), 60), f"{stream} has {event_type}")


with create_cluster() as cluster:
    cluster.provider.RequestHandlerClass = AccountHandler
    token_file, tenant_file = (pathlib.Path(cluster.directory) / name for name in ("payments-token", "tenant-token"))
    token_file.write_text(TOKEN_A)
    tenant_file.write_text("tenant-0123456789abcdef")
    accounts = {f"tenant-{index}": {"token": f"file:{tenant_file}"} for index in range(TENANT_COUNT)}
    cluster.write_providers(
        cluster.provider.get_configuration("payments", token=f"file:{token_file}", accounts=accounts)
    )
    start_node()
    processors = cluster.compile_class(PROCESSOR_SOURCE)
    (worker,) = cluster.start_workers(1, processors)
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event("recorded", "order", "order")
    require_record("recorded", support.RECORDED)
    time.sleep(SECRET_READ_DELAY_S)
    support.stop_process(worker)
    cluster.append_event(STREAM, "order", "order")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    (worker,) = cluster.start_workers(1, processors)
    cluster.resume_provider("payments")
    require_record(STREAM, support.SETTLED)
    support.stop_process(worker)
    cluster.terminate_nodes([1])

    token_file.write_text(TOKEN_B)
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    time.sleep(SECRET_READ_DELAY_S)
    cluster.request_json("/v1/obligations")
    token_file.write_text(TOKEN_A)
    time.sleep(SECRET_READ_DELAY_S)
    repin = cluster.run_command("providers", "repin", "payments")
    require_precondition(repin.returncode == 0, f"the repin succeeds: {repin.stderr}")
    cluster.start_workers(1, processors)
    require_record(STREAM, support.RECORDED)
    cluster.resume_provider("payments")
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 20)
    outcomes = [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(
    len(charges) == 1 and outcomes == ["fulfilled"],
    f"expected 1 charge, fulfilled; actual {sorted(charges)}, outcomes {outcomes}",
    {},
)
