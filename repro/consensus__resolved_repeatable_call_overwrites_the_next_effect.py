#!/usr/bin/env python3
"""A true `resolve --fulfilled` of a `repeatable` call releases its lane while a repeat can still take effect.

1. A lane sets a plan to `basic`, and then to `pro`. The provider applies `basic`, but answers 500.
2. The first repeat is slow: it times out, and takes effect after 15 s, within request_lifetime (30 s).
   Further repeats get 500.
3. The operator sees `basic` at the provider, and resolves the obligation as fulfilled.

Expected: the plan ends as `pro`, because the lane waits until the earlier attempts have lapsed.
Without the trigger, a repeat succeeds in place of the operator's decision.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

LATE_DELAY_S = 15
writes = []
late_write = threading.Event()
is_provider_healthy = False


def create_response(request):
    plan = consensus.get_event_id(request)
    if plan == "pro" or is_provider_healthy:
        writes.append(plan)
        return support.encode_response(200, b"{}")
    if request is provider.requests[0]:
        writes.append(plan)
    elif request is provider.requests[1]:
        time.sleep(LATE_DELAY_S)
        writes.append(plan)
        late_write.set()
    return support.encode_response(500, b"{}")


def resolve_first_obligation():
    obligation_id = consensus.list_obligations(deployment, "project")[0]["obligation_id"]
    return consensus.send_decision(deployment, obligation_id, "resolve", {"outcome": "fulfilled"})[0] == 200


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    contract = {"repeatable": True, "request_lifetime": "30s"}
    consensus.start_cluster(deployment, {"plans": provider.get_configuration(contract=contract, call_timeout="2s")})
    for plan_name in ("basic", "pro"):
        consensus.request_effect(deployment, "project", plan_name, "plans", "customer")
    support.require_precondition(support.wait_until(lambda: len(provider.requests) > 2, 30), "two repeats are sent")
    if consensus.HAS_TRIGGER:
        support.require_precondition(support.wait_until(resolve_first_obligation, 70), "the resolution is accepted")
    else:
        is_provider_healthy = True
    support.require_precondition(late_write.wait(30), "the slow repeat takes effect")
    support.wait_until(lambda: len(consensus.list_outcomes(deployment, "project")) == 2, 70)
    outcomes = consensus.list_outcomes(deployment, "project")
blackbox.finish(
    writes[-1] == "pro" and outcomes == ["fulfilled"] * 2,
    f"expected: the last write is pro; actual: the writes are {writes}, and the outcomes are {outcomes}",
)
