#!/usr/bin/env python3
"""An accepted obligation whose polls get 404 never gets an outcome, although the provider serves all other calls.

docs/internals/effect-protocol.md: an accepted obligation "stays open for as long as the provider answers `pending`".

1. The provider accepts a request with `pending`, and then loses the job: polls for that one key get 404.
2. Each second, an obligation of another lane is accepted, polled and fulfilled. doubt_timeout is 5 s, and the TTL 3 s.

Expected: outcome_unknown within 45 s, after which the lane's next obligation is fulfilled.
Without the trigger, the polls get 410.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

lost_keys: set[str] = set()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        if call.body["payload"]["event_id"] == "lost":
            lost_keys.add(call.key)
        return effects_support.create_state_response("pending")
    if call.key in lost_keys:
        return (404 if scenario.HAS_TRIGGER else 410), {"message": "no such job"}
    return effects_support.create_state_response("applied")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"lookup_lag": "0s", "request_lifetime": "2s"}
    effects_support.start_deployment(
        deployment, {"sandboxes": provider.get_configuration(contract, doubt_timeout="5s")}
    )
    deployment.append_events("warm-up", [effects_support.create_event("first", "sandboxes", "other")])
    support.require_precondition(
        support.wait_until(lambda: effects_support.list_outcomes(deployment, "warm-up"), 30), "an effect is fulfilled"
    )
    deployment.append_events(
        "blocked",
        [
            effects_support.create_event("lost", "sandboxes", ttl_ms=3000),
            effects_support.create_event("next", "sandboxes"),
        ],
    )
    support.require_precondition(support.wait_until(lambda: lost_keys, 10), "the request is accepted")
    for index in range(45):
        deployment.append_events("healthy", [effects_support.create_event(f"event-{index}", "sandboxes", "other")])
        time.sleep(1)
        if len(outcomes := effects_support.list_outcomes(deployment, "blocked")) == 2:
            break
    for item in effects_support.list_obligations(deployment, "blocked", "open")[:1]:
        print(f"the head waits as {item['waiting_reason']}, in_doubt {item['in_doubt']}")
    healthy_count = effects_support.list_outcomes(deployment, "healthy").count("fulfilled")
scenario.finish_check(
    outcomes == ["outcome_unknown", "fulfilled"],
    f"expected outcome_unknown and fulfilled; actual {outcomes}, with {healthy_count} fulfilled in another lane",
    {},
)
