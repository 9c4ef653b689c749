#!/usr/bin/env python3
"""A rerun revives an obligation that the processor has cancelled, if an operator had repinned it before.

The provider has keys, a lookup and an abort. The processor charges under the supersede key "order", and cancels that key.

Steps, on one node:
1. "order.placed" records a charge. The provider answers 503, so the charge is in doubt.
2. The provider's URL changes, and `surety obligations repin` confirms that it reaches the same account.
3. "order.cancelled" calls cancelObligation("order"). The charge is aborted, and expires as cancelled.
4. The provider recovers. Version 2 is deployed, and `surety processors rerun` selects a time range with only the first event.

Expected: the rerun refuses the event as "superseded", and the provider observes no charge.
Without the trigger, step 2 is omitted.
"""
import datetime
import threading
import time

import effects_support
import undo_support
from undo_support import support

STREAM = "project-1"
EVENT_TYPES = ["order.placed", "order.cancelled"]
CONTRACT = {"key_retention": "24h", "lookup_lag": "0s", "abort": True}
PROCESS = """
if (event.type().equals("order.cancelled")) context.cancelObligation("order");
else context.recordObligation(Obligation.of("payments", "customer", Map.of("order", event.id())).withSupersedeKey("order"));"""
is_available = threading.Event()
key_states: dict[str, str] = {}


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send" and not is_available.is_set():
        return 503, {}
    if call.kind != "lookup":
        key_states.setdefault(call.key, "applied" if call.kind == "send" else "aborted")
    return effects_support.create_state_response(key_states.get(call.key, "absent"))


def format_current_time() -> str:
    return datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


with support.create_deployment() as deployment:
    provider = effects_support.ScriptedProvider(handle_call)
    deployment.start_nodes({"payments": provider.get_configuration(CONTRACT, "old")})
    worker = undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 1, EVENT_TYPES, PROCESS), 1
    )
    since = format_current_time()
    time.sleep(1)
    deployment.append_event(STREAM, "order-1", "order.placed", {})
    support.require_precondition(support.wait_until(lambda: len(provider.calls) > 1, 30), "the charge is in doubt")
    obligation_id = deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"]
    time.sleep(1)
    until = format_current_time()
    time.sleep(1)
    if undo_support.HAS_TRIGGER:
        applied = deployment.apply_providers({"payments": provider.get_configuration(CONTRACT, "new")})
        support.require_precondition(applied.returncode == 0, "the new URL is applied")
        undo_support.run_cli(deployment, "obligations", "repin", obligation_id)
    deployment.append_event(STREAM, "cancel-1", "order.cancelled", {})
    settled = support.wait_until(lambda: deployment.read_data(STREAM, support.SETTLED), 40)
    support.require_precondition(
        settled and settled[0].get("cause") == "cancelled", f"the charge expires as cancelled: {settled}"
    )
    is_available.set()
    undo_support.deploy_version(
        deployment, undo_support.compile_processor(deployment, 2, EVENT_TYPES, PROCESS), 2, worker
    )
    lines = undo_support.run_cli(deployment, "processors", "rerun", "billing", "--since", since, "--until", until)
    print("rerun:", lines)
    support.wait_until(lambda: "applied" in key_states.values(), 35 if len(lines) == 1 else 5)
    actual = ([line["refusal"] for line in lines if line.get("refusal")], list(key_states.values()).count("applied"))

support.blackbox.finish(
    actual == (["superseded"], 0), f"(refusals, charges): expected (['superseded'], 0), actual {actual}"
)
