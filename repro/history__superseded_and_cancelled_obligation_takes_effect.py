#!/usr/bin/env python3
"""An obligation that was superseded and then cancelled takes effect, although no request had had one by then.

The provider has only key_retention. The processor charges under the supersede key "order", and cancels that key.

Steps, on one node:
1. Event "order.priced" with 1000 cents records obligation A. The provider is slow to answer its request.
2. During that call, "order.priced" with 2000 cents records B, under the same supersede key.
3. The provider answers 429 with Retry-After: 12. A now waits as throttled, is not in doubt, and has no open attempt.
4. Event "order.cancelled" calls cancelObligation("order"). A is still throttled afterwards.

Expected: A and B expire, and the provider applies nothing.
Without the trigger, step 2 follows step 3.
"""
import json
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

SOURCE = """
@ProcessorSpec(id = "orders", start = StartPosition.EARLIEST, eventTypes = "order.*")
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order.cancelled")) {
      context.cancelObligation("order");
    } else {
      context.recordObligation(Obligation.of("payments", "customer-1", event.data()).withSupersedeKey("order"));
    }
  }
}"""
STREAM = "project-1"
may_answer = threading.Event()


def create_response(request: support.Request) -> bytes:
    if len(provider.requests) > 1:
        return provider.apply_effect(request)
    may_answer.wait(8)
    return support.encode_response(429, b"{}", b"Retry-After: 12\r\n")


def process_event(event_id: str, event_type: str, data: object = None) -> None:
    deployment.append_event(STREAM, event_id, event_type, data)
    deployment.wait_until_processed(STREAM)


def is_throttled_or_settled() -> bool:
    first = deployment.request_json(f"/v1/streams/{STREAM}/obligations?state=all")["obligations"][0]
    return first["state"] == "settled" or (
        first["waiting_reason"] == "throttled"
        and not first["in_doubt"]
        and not any(attempt["open"] for attempt in first["attempts"])
    )


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = create_response
    deployment.start_nodes({"payments": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    support.require_precondition(
        support.wait_until(lambda: deployment.request_json("/v1/cluster")["workers"], 30), "the worker connects"
    )
    deployment.append_event(STREAM, "price-1", "order.priced", {"cents": 1000})
    support.require_precondition(support.wait_until(lambda: provider.requests, 30), "A is sent")
    if scenario.HAS_TRIGGER:
        process_event("price-2", "order.priced", {"cents": 2000})
    may_answer.set()
    support.require_precondition(support.wait_until(is_throttled_or_settled, 5), "the 429 closes A's attempt")
    if not scenario.HAS_TRIGGER:
        process_event("price-2", "order.priced", {"cents": 2000})
    process_event("cancel", "order.cancelled")
    support.require_precondition(
        is_throttled_or_settled() and len(provider.requests) == 1, "the cancel precedes the second request"
    )
    support.require_precondition(
        support.wait_until(lambda: len(deployment.read_data(STREAM, support.SETTLED)) == 2, 40), "both settle"
    )
    outcomes = {
        item["payload"]["cents"]: item.get("cause") or item["outcome"]
        for item in deployment.request_json(f"/v1/streams/{STREAM}/obligations?state=all")["obligations"]
    }
effects = provider.get_payloads(STREAM)
scenario.finish_check(
    not effects, f"expected: no effect, actual: effects {json.dumps(effects)}, outcomes by cents {outcomes}", {}
)
