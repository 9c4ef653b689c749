#!/usr/bin/env python3
"""After a restore, an obligation that an outcome causes gets a fresh key window, and its effect is repeated.

A processor provisions a sandbox for each order, and charges the customer once that obligation is fulfilled. The
provider "sandboxes" has a lookup. The provider "payments" has key_retention 20s, and forgets a key after that time.

1. Eight orders are stored while "sandboxes" is paused. The node is stopped and backed up.
2. It runs on. Each sandbox is provisioned, and each customer is charged once.
3. 22 s after the charges, the backup is restored, and both providers are resumed.

Expected: no customer is charged twice. The forgotten charge can be as old as the backup, which is older than half of
key_retention, so it must not be sent again (docs/effect-protocol.md, After a restore).
With --without-trigger, the processor records the charge together with the sandbox, and "payments" is paused in step 1.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

ORDER_COUNT = 8
KEY_RETENTION_S = 20
PROCESSOR_SOURCE = (
    """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order.placed", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final boolean CHARGES_AFTER_OUTCOME = %s;

  public void process(Event event, ProcessorContext context) {
    Obligation charge = Obligation.of("payments", "customer", Map.of("event_id", "charge"));
    if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
      if (!CHARGES_AFTER_OUTCOME) {
        context.recordObligation(charge);
      }
    } else if (CHARGES_AFTER_OUTCOME && event.outcome().get() instanceof Outcome.Fulfilled fulfilled
        && fulfilled.obligation().provider().equals("sandboxes")) {
      context.recordObligation(charge);
    }
  }
}"""
    % str(scenario.HAS_TRIGGER).lower()
)
key_times: dict[str, float] = {}


def apply_effect(call: scenario.Call) -> scenario.Response:
    with cluster.provider.lock:
        if call.provider == "payments" and time.monotonic() - key_times.get(call.key, 0) > KEY_RETENTION_S:
            cluster.provider.applied_keys.discard(call.key)
            key_times[call.key] = time.monotonic()
    return cluster.provider.apply_effect(call)


def count_charges() -> collections.Counter:
    return collections.Counter(call.stream for call in cluster.provider.effects if call.provider == "payments")


def count_records(event_type: str, provider: str) -> int:
    return sum(
        data["provider"] == provider
        for index in range(ORDER_COUNT)
        for data in cluster.read_data(f"project-{index}", event_type)
    )


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def resume_providers() -> None:
    for name in ("sandboxes", "payments"):
        cluster.resume_provider(name)


with create_cluster() as cluster:
    cluster.provider.handle_send = apply_effect
    cluster.write_providers(
        {
            **cluster.provider.get_configuration("sandboxes", contract=scenario.KEYLESS_CONTRACT),
            **cluster.provider.get_configuration("payments", contract={"key_retention": f"{KEY_RETENTION_S}s"}),
        }
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    for name in ("sandboxes", "payments"):
        cluster.request_json(f"/v1/providers/{name}/pause", {})
    for index in range(ORDER_COUNT):
        cluster.append_event(f"project-{index}", "order", "order.placed")
    require_precondition(
        wait_until(lambda: count_records(support.RECORDED, "sandboxes") == ORDER_COUNT, 30), "the orders are processed"
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    resume_providers()
    require_precondition(
        wait_until(lambda: count_records(support.SETTLED, "payments") == ORDER_COUNT, 40), "the charges settle"
    )
    require_precondition(count_charges().total() == ORDER_COUNT, "each customer is charged once before the restore")
    cluster.terminate_nodes([1])
    time.sleep(KEY_RETENTION_S + 2)

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    resume_providers()
    require_precondition(
        wait_until(lambda: count_records(support.RECORDED, "payments") == ORDER_COUNT, 40),
        "the charges are recorded again",
    )
    wait_until(lambda: count_records(support.SETTLED, "payments") == ORDER_COUNT, 12)
    duplicate_count = sum(count > 1 for count in count_charges().values())
    outcomes = collections.Counter(
        data.get("reason") or data["outcome"]
        for index in range(ORDER_COUNT)
        for data in cluster.read_data(f"project-{index}", support.SETTLED)
        if data["provider"] == "payments"
    )
    key_count = len({call.key for call in cluster.provider.effects if call.provider == "payments"})
scenario.finish_check(
    duplicate_count == 0,
    f"expected 0 customers charged twice; actual {duplicate_count} of {ORDER_COUNT}, "
    f"under {key_count} keys, recorded outcomes {dict(outcomes)}",
    {},
)
