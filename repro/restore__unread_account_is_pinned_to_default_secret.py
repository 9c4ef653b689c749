#!/usr/bin/env python3
"""A restore pins the work of an account without a stored hash to the hash of the provider's default token.

1. A provider has a default token, and 1,000 accounts with tokens of their own. Leaders read 16 accounts a second.
2. The backup, taken in the first minute, has unsent charges for 10 of the accounts.
3. Five of these accounts get the value of the default token, which selects another account. The backup is restored.
4. The provider is resumed, and later repinned.

Expected: none of the five is charged before the repin, and each charge is fulfilled after it.
With --without-trigger, the provider has no default token.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

ACCOUNTS = [f"tenant-{index}" for index in range(1000)]
USED_ACCOUNTS = ACCOUNTS[99::100]
REPLACED_ACCOUNTS = USED_ACCOUNTS[::2]
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(
        Obligation.of("payments", "customer", Map.of("event_id", event.id())).withAccount(event.id()));
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "2")
    cluster.require_ready([1])


def create_token(account: str, owner: str | None = None) -> dict[str, str]:
    token_file = pathlib.Path(cluster.directory) / f"token-{account}"
    token_file.write_text(f"{owner or account}-0123456789abcdef")
    return {"token": f"file:{token_file}"}


def read_records(event_type: str) -> list[dict]:
    return [data for account in USED_ACCOUNTS for data in cluster.read_data(account, event_type)]


def list_charged_replaced_accounts() -> list[str]:
    return [account for account in REPLACED_ACCOUNTS if cluster.read_data(account, support.SETTLED)]


with create_cluster() as cluster:
    settings = create_token("default") if scenario.HAS_TRIGGER else {}
    accounts = {account: create_token(account) for account in ACCOUNTS}
    cluster.write_providers(cluster.provider.get_configuration("payments", accounts=accounts, **settings))
    processors = cluster.compile_class(PROCESSOR_SOURCE)
    start_node()
    cluster.start_workers(1, processors)
    cluster.request_json("/v1/providers/payments/pause", {})
    for account in USED_ACCOUNTS:
        cluster.append_event(account, account, "order")
    require_precondition(
        wait_until(lambda: len(read_records(support.RECORDED)) == len(USED_ACCOUNTS), 60), "the charges are recorded"
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    for account in REPLACED_ACCOUNTS:
        create_token(account, owner="default")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    charged_early = wait_until(list_charged_replaced_accounts, 10) or []
    repin = cluster.run_command("providers", "repin", "payments")
    require_precondition(repin.returncode == 0, f"the repin succeeds: {repin.stderr}")
    wait_until(lambda: len(read_records(support.SETTLED)) == len(USED_ACCOUNTS), 20)
    outcomes = [data["outcome"] for data in read_records(support.SETTLED)]
    reasons = [item.get("waiting_reason") for item in cluster.request_json("/v1/obligations")["obligations"]]
scenario.finish_check(
    not charged_early and outcomes == ["fulfilled"] * len(USED_ACCOUNTS),
    "expected no charge with a replaced token before the repin, and then 10 fulfilled; "
    f"actual {charged_early}, and then {outcomes}, waiting {reasons}",
    {},
)
