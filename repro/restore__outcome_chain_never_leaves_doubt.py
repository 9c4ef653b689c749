#!/usr/bin/env python3
"""After a restore, a chain in which each outcome causes the next obligation stops for good once one key window has passed.

A processor exports one page after the other. The provider has keys and lookups, and answers every call.
1. The backup has page 1 open. The node is restored at once, and nothing was ever sent in the forgotten history.
2. The provider is resumed. The lookups prove absence, and pages are exported.
3. Half of key_retention after page 1 was recorded, the next page ends as outcome_unknown. So does each later one.

Expected: the chain goes on, as on c278b74. With --without-trigger, the node is restarted without a restore.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
KEY_WINDOW_S = 30
CONTRACT = {"key_retention": f"{2 * KEY_WINDOW_S}s", **scenario.KEYLESS_CONTRACT}
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "export", start = StartPosition.EARLIEST, eventTypes = {"export", Outcome.EVENT_TYPE})
public class ExportProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("warehouse", "table", Map.of("event_id", event.id())));
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def export_page(call: scenario.Call) -> scenario.Response:
    time.sleep(0.2)
    return cluster.provider.apply_effect(call)


def count_outcomes() -> dict[str, int]:
    outcomes = cluster.read_data(STREAM, support.SETTLED)
    return dict(collections.Counter(data.get("reason") or data["outcome"] for data in outcomes))


with create_cluster() as cluster:
    cluster.provider.handle_send = export_page
    cluster.write_providers(cluster.provider.get_configuration("warehouse", contract=CONTRACT, call_timeout="2s"))
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/warehouse/pause", {})
    cluster.append_event(STREAM, "export", "export")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "page 1 is recorded")
    window_end_time = time.monotonic() + KEY_WINDOW_S
    cluster.terminate_nodes([1])
    if scenario.HAS_TRIGGER:
        cluster.back_up_nodes([1])
        cluster.restore_nodes([1])

    start_node()
    require_precondition(cluster.get_recovery_count() == scenario.HAS_TRIGGER, "only a restore is detected")
    cluster.resume_provider("warehouse")
    require_precondition(wait_until(lambda: cluster.provider.effects, KEY_WINDOW_S), "page 1 is exported")
    time.sleep(max(0, window_end_time + 5 - time.monotonic()))
    effect_count = len(cluster.provider.effects)
    is_running = wait_until(lambda: len(cluster.provider.effects) > effect_count, 15)
    outcome_counts = count_outcomes()
scenario.finish_check(
    is_running, f"expected more pages after the key window; actual {is_running}, with the outcomes {outcome_counts}", {}
)
