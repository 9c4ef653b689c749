#!/usr/bin/env python3
"""After a restore, a provider whose lookups fail gets no resend, although its keys make the sends safe.

1. A provider has keys, a lookup and a rate limit, and some processor receives outcomes. The backup has 100 unsent charges.
2. The backup is restored and the provider is resumed. Its lookups answer 503, and its sends succeed.

Expected: all charges are fulfilled within 30 s. With --without-trigger, the lookups succeed.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 100
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"note", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("note")) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", event.id())));
    }
  }
}"""
lookup_keys: list[str] = []


def fail_lookup(key: str) -> scenario.Response:
    lookup_keys.append(key)
    return 503, "unavailable"


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "2")
    cluster.require_ready([1])


def count_open_obligations() -> int:
    return len(cluster.request_json("/v1/obligations?limit=1000")["obligations"])


with create_cluster() as cluster:
    contract = {"key_retention": "24h", "lookup_lag": "0s"}
    cluster.write_providers(cluster.provider.get_configuration("payments", contract=contract, rate_limit="50/s"))
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_to_streams(STREAM_COUNT, "order")
    require_precondition(wait_until(lambda: count_open_obligations() == STREAM_COUNT, 60), "the charges are recorded")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    if scenario.HAS_TRIGGER:
        cluster.provider.handle_lookup = fail_lookup
    cluster.resume_provider("payments")
    start_time = time.monotonic()
    wait_until(lambda: len(cluster.provider.effects) == STREAM_COUNT, 30)
    elapsed_s, charge_count = time.monotonic() - start_time, len(cluster.provider.effects)
scenario.finish_check(
    charge_count == STREAM_COUNT,
    f"expected {STREAM_COUNT} charges; actual {charge_count} after {elapsed_s:.0f} s, {len(lookup_keys)} failed lookups",
    {},
)
