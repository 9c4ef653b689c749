#!/usr/bin/env python3
"""After a restore, the follow-up of a found effect is fulfilled by the follow-up of a forgotten `outcome_unknown`.

A processor answers each outcome of a charge with one message: "paid" if it is fulfilled, else "failed".
1. The backup has an unsent charge.
2. The node runs on. The provider applies the charge, but answers 503 until `doubt_timeout`. "failed" is sent.
3. The provider recovers, and the backup is restored. A lookup finds the charge, so the processor records "paid".

Expected: "paid" takes effect, or is not `fulfilled`. With --without-trigger, the provider answers in step 2.
"""
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project"
PROCESSOR_SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = {"order", Outcome.EVENT_TYPE})
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order")) {
      context.recordObligation(Obligation.of("payments", "customer", Map.of("event_id", "charge")));
    } else if (event.data().get("provider").asText().equals("payments")) {
      String text = event.data().get("outcome").asText().equals("fulfilled") ? "paid" : "failed";
      context.recordObligation(Obligation.of("chat", "channel", Map.of("event_id", text)));
    }
  }
}"""
has_outage = False


def handle_send(call: scenario.Call) -> scenario.Response:
    response = cluster.provider.apply_effect(call)
    return (503, "unavailable") if has_outage and call.provider == "payments" else response


def handle_lookup(key: str) -> scenario.Response:
    return (503, "unavailable") if has_outage else cluster.provider.look_up_key(key)


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


def settle_obligations() -> list[str]:
    for name in ("chat", "payments"):
        cluster.resume_provider(name)
    require_precondition(
        wait_until(lambda: len(cluster.read_data(STREAM, support.SETTLED)) == 2, 60), "both obligations settle"
    )
    return [data.get("reason") or data["outcome"] for data in cluster.read_data(STREAM, support.SETTLED)]


with create_cluster() as cluster:
    cluster.provider.handle_send, cluster.provider.handle_lookup = handle_send, handle_lookup
    contract = scenario.KEYLESS_CONTRACT
    cluster.write_providers(
        {
            **cluster.provider.get_configuration("payments", contract=contract, call_timeout="2s", doubt_timeout="10s"),
            **cluster.provider.get_configuration("chat"),
        }
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(PROCESSOR_SOURCE))
    cluster.request_json("/v1/providers/payments/pause", {})
    cluster.append_event(STREAM, "order", "order")
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 60), "the charge is recorded")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    has_outage = scenario.HAS_TRIGGER
    forgotten_outcomes = settle_obligations()
    cluster.terminate_nodes([1])
    has_outage = False

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    outcomes = settle_obligations()
    text = cluster.read_data(STREAM, support.RECORDED)[1]["payload"]["event_id"]
    messages = [call.payload["event_id"] for call in cluster.provider.effects if call.provider == "chat"]
scenario.finish_check(
    outcomes[1] != "fulfilled" or text in messages,
    f"expected an effect if {text!r} is fulfilled; actual messages {messages}, outcomes {outcomes}, forgotten {forgotten_outcomes}",
    {},
)
