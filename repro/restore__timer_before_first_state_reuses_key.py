#!/usr/bin/env python3
"""After a restore, a timer overtakes an outcome at a processor whose state is still empty, and reuses a key.

A processor stores "is_paid" for the outcome of a charge. Its timer sends a "receipt" if that is set, else a "reminder".
1. The backup has the open charge and the stored timer.
2. The node runs on: the charge is fulfilled, and then the timer sends the receipt.
3. The backup is restored. The overdue timer fires while the providers are paused, and records the reminder.

Expected: the reminder is observed, or is not recorded as fulfilled.
With --without-trigger, the processor also stores an unrelated state key for the order.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
TIMER_DELAY_S = 25
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  static final StateKey<Boolean> IS_PAID = StateKey.of("is_paid", Boolean.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
      context.setTimer("follow_up", event.time().plusSeconds(event.data().get("delay_s").asLong()));
      if (event.data().get("stores_state").asBoolean()) {
        context.set(StateKey.of("order_id", String.class), event.id());
      }
    } else if (event.timer().isPresent()) {
      String text = context.get(IS_PAID).isPresent() ? "receipt" : "reminder";
      context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", text)));
    } else if (event.data().get("provider").asText().equals("payments")) {
      context.set(IS_PAID, true);
    }
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_records(event_type: str, count: int) -> None:
    require_precondition(
        wait_until(lambda: len(cluster.read_data(STREAM, event_type)) >= count, 60),
        f"the stream has {count} records of type {event_type}",
    )


with create_cluster() as cluster:
    cluster.write_providers({name: cluster.provider.get_configuration(name)[name] for name in ("payments", "chat")})
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order", {"delay_s": TIMER_DELAY_S, "stores_state": not scenario.HAS_TRIGGER})
    wait_for_records(support.RECORDED, 1)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    cluster.resume_provider("payments")
    wait_for_records(support.SETTLED, 2)
    require_precondition(
        cluster.provider.effects[-1].payload["event_id"] == "receipt", "the charge settles before the timer fires"
    )
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    wait_for_records(support.RECORDED, 2)
    cluster.resume_provider("payments")
    cluster.resume_provider("chat")
    wait_for_records(support.SETTLED, 2)
    text = cluster.read_data(STREAM, support.RECORDED)[-1]["payload"]["event_id"]
    [settled] = [data for data in cluster.read_data(STREAM, support.SETTLED) if data["provider"] == "chat"]
    outcome = settled.get("reason") or settled["outcome"]
    observed_texts = [call.payload["event_id"] for call in cluster.provider.effects if call.provider == "chat"]
scenario.finish_check(
    outcome != "fulfilled" or text in observed_texts,
    f"expected a fulfilled message to be observed; actual: '{text}' is {outcome}, and the provider has {observed_texts}",
    {},
)
