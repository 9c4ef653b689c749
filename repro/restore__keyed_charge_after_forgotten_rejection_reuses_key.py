#!/usr/bin/env python3
"""After a restore, a rejected charge at a provider with keys succeeds, and its follow-up reuses another key.

A processor without state sends one message for the outcome of a charge: "declined" or "paid".
1. The backup has the open charge, at a provider with key_retention.
2. The node runs on: the charge is invalid, which has no effect and stores no key, and the message "declined" is sent.
3. The backup is restored. The charge is sent again under its key, and succeeds.

Expected: the message "paid" is observed, or is not recorded as fulfilled.
With --without-trigger, the charge also succeeds in step 2.
"""
import sys
from typing import Optional

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
    } else if (event.data().get("provider").asText().equals("payments")) {
      String text = event.outcome().get() instanceof Outcome.Fulfilled ? "paid" : "declined";
      context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", text)));
    }
  }
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def wait_for_record(event_type: str, provider: Optional[str] = None) -> None:
    def has_record() -> bool:
        return any(provider is None or data["provider"] == provider for data in cluster.read_data(STREAM, event_type))

    require_precondition(wait_until(has_record, 60), f"the stream has {event_type} (provider {provider})")


def reject_charge(call: scenario.Call) -> scenario.Response:
    return cluster.provider.apply_effect(call) if call.provider == "chat" else (422, {"state": "invalid"})


with create_cluster() as cluster:
    cluster.write_providers({name: cluster.provider.get_configuration(name)[name] for name in ("payments", "chat")})
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order")
    wait_for_record(support.RECORDED)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    if scenario.HAS_TRIGGER:
        cluster.provider.handle_send = reject_charge
    cluster.resume_provider("payments")
    wait_for_record(support.SETTLED, "chat")
    cluster.terminate_nodes([1])

    cluster.provider.handle_send = cluster.provider.apply_effect
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    cluster.resume_provider("payments")
    cluster.resume_provider("chat")
    wait_for_record(support.SETTLED, "chat")
    text = cluster.read_data(STREAM, support.RECORDED)[-1]["payload"]["event_id"]
    outcome = cluster.read_data(STREAM, support.SETTLED)[-1]["outcome"]
    observed_texts = [call.payload["event_id"] for call in cluster.provider.effects if call.provider == "chat"]
scenario.finish_check(
    outcome != "fulfilled" or text in observed_texts,
    f"expected a fulfilled message to be observed; actual: '{text}' is {outcome}, and the provider has {observed_texts}",
    {},
)
