#!/usr/bin/env python3
"""A second recovery, such as that of a node that was cut off, hides a race of the first, so charges repeat.

A processor charges once its timer has fired and its sandbox is fulfilled. No replica ever moves.
1. The backup of four stopped nodes has the stored timers and the open sandbox obligations.
2. The cluster runs on: each sandbox settles, and then each timer fires and causes a charge.
3. The backup is restored. Once the overdue timers have fired, the nodes restart with --restore.
4. Once every node is ready, the providers are resumed.

Expected: one charge for each stream. With --without-trigger, step 3 omits the restart.
"""
import collections
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

NODES = [1, 2, 3, 4]
STREAMS = [f"project-{index}" for index in range(32)]
TIMER_DELAY_S = 40
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final StateKey<Long> STEP_COUNT = StateKey.of("step_count", Long.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.setTimer("trial_end", event.time().plusSeconds(event.data().asLong()));
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
    } else {
      long stepCount = context.get(STEP_COUNT).orElse(0L) + 1;
      context.set(STEP_COUNT, stepCount);
      if (stepCount == 2) {
        context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
      }
    }
  }
}"""


def start_nodes() -> None:
    cluster.launch_nodes(NODES, NODES, "--partitions", "4")
    cluster.require_ready(NODES)


def wait_for_records(event_type: str, count: int) -> None:
    require_precondition(
        wait_until(lambda: all(len(cluster.read_data(stream, event_type)) >= count for stream in STREAMS), 70),
        f"each stream has {count} records of type {event_type}",
    )


def has_fired_timer() -> bool:
    """Ignores the streams whose partition has no leader."""
    replies = cluster.pool.map(cluster.send_request, [f"/v1/streams/{stream}/events" for stream in STREAMS])
    return any(status == 200 and b"surety.timer.fired" in body for status, body in replies)


with create_cluster() as cluster:
    cluster.write_providers(
        {name: cluster.provider.get_configuration(name)[name] for name in ("sandboxes", "payments")}
    )
    start_nodes()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/sandboxes/pause", {})
    for stream in STREAMS:
        cluster.append_event(stream, "order", "order", TIMER_DELAY_S)
    wait_for_records(support.RECORDED, 1)
    cluster.terminate_nodes(NODES)
    cluster.back_up_nodes(NODES)

    start_nodes()
    cluster.resume_provider("sandboxes")
    wait_for_records(support.SETTLED, 1)
    require_precondition(not has_fired_timer(), "the sandboxes settle before the timers fire")
    wait_for_records(support.SETTLED, 2)
    cluster.terminate_nodes(NODES)

    cluster.restore_nodes(NODES)
    start_nodes()
    wait_for_records("surety.timer.fired", 1)
    if scenario.HAS_TRIGGER:
        cluster.terminate_nodes(NODES)
        cluster.launch_nodes(NODES, NODES, "--restore")
        cluster.require_ready(NODES)
    recovery_count = cluster.get_recovery_count()
    cluster.resume_provider("sandboxes")
    cluster.resume_provider("payments")
    wait_for_records(support.SETTLED, 2)
    charge_counts = collections.Counter(call.stream for call in cluster.provider.effects if call.provider == "payments")
    outcomes = collections.Counter(
        data.get("reason") or data["outcome"]
        for stream in STREAMS
        for data in cluster.read_data(stream, support.SETTLED)
        if data["provider"] == "payments"
    )
duplicate_count = sum(count > 1 for count in charge_counts.values())
scenario.finish_check(
    duplicate_count == 0,
    f"streams that were charged twice: expected 0, actual {duplicate_count} of {len(STREAMS)}; "
    f"outcomes {dict(outcomes)}, recovery_count {recovery_count}",
    {},
)
