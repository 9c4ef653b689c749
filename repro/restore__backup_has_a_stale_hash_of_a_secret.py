#!/usr/bin/env python3
"""A backup has the hash of a secret that was already replaced. With that secret back, a restore charges two accounts.

1. A charge is recorded and not sent. The token file gets account B's token just before the backup.
2. The node runs on, and charges account B.
3. The token file gets account A's token again. The backup is restored, and the provider is resumed.
4. The token file gets account B's token, and the provider is repinned.

Expected: one charge, `fulfilled`. With --without-trigger, the token file keeps B's token in step 3.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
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
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


with create_cluster() as cluster:
    cluster.provider.RequestHandlerClass = AccountHandler
    token_file = pathlib.Path(cluster.directory) / "payments-token"
    token_file.write_text("account-A-0123456789abcdef")
    cluster.write_providers(cluster.provider.get_configuration("payments", token=f"file:{token_file}"))
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    cluster.terminate_nodes([1])
    token_file.write_text("account-B-0123456789abcdef")
    cluster.back_up_nodes([1])

    start_node()
    cluster.resume_provider("payments")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 60), "account B is charged")
    cluster.terminate_nodes([1])

    if scenario.HAS_TRIGGER:
        token_file.write_text("account-A-0123456789abcdef")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 10)

    cluster.terminate_nodes([1])  # The restart discards the cached token.
    token_file.write_text("account-B-0123456789abcdef")
    start_node()
    repin = cluster.run_command("providers", "repin", "payments")
    require_precondition(repin.returncode == 0, f"the repin succeeds: {repin.stderr}")
    wait_until(lambda: cluster.read_data(STREAM, support.SETTLED), 30)
    outcomes = [data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]
scenario.finish_check(
    len(charges) == 1 and outcomes == ["fulfilled"],
    f"expected 1 charge, fulfilled; actual {len(charges)}, {outcomes}",
    {},
)
