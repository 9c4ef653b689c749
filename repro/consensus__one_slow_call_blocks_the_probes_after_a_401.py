#!/usr/bin/env python3
"""After one 401, a provider gets no probe until every earlier call has ended.

1. One call gets no answer within the run. call_timeout is 2 minutes, as for a language model.
2. The provider answers one other call with 401, as during the rotation of a token. It accepts all later calls.
3. Ten other streams each request an effect with a TTL of 30 s.

Expected: a probe succeeds, and the ten effects are fulfilled.
Without the trigger, the first call is answered at once.
"""
import collections
import sys
import threading
import time

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

STREAMS = [f"healthy-{index}" for index in range(10)]


def create_response(request):
    if consensus.HAS_TRIGGER and request is provider.requests[0]:
        threading.Event().wait()
    if len(provider.requests) > 1 and request is provider.requests[1]:
        return support.encode_response(401, b"{}")
    return provider.apply_effect(request)


def count_outcomes():
    return collections.Counter(outcome for name in STREAMS for outcome in consensus.list_outcomes(deployment, name))


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    consensus.start_cluster(deployment, {"model": provider.get_configuration(call_timeout="2m")})
    for call_count, stream in enumerate(("slow", "rejected"), 1):
        consensus.request_effect(deployment, stream, "prompt", "model", stream)
        support.require_precondition(
            support.wait_until(lambda: len(provider.requests) >= call_count, 30), f"the call of {stream} is sent"
        )
    time.sleep(3)
    for stream in STREAMS:
        consensus.request_effect(deployment, stream, "prompt", "model", stream, ttl_ms=30_000)
    support.wait_until(lambda: count_outcomes().total() == len(STREAMS), 45)
    outcomes = dict(count_outcomes())
blackbox.finish(
    outcomes == {"fulfilled": len(STREAMS)},
    f"expected: {len(STREAMS)} fulfilled; actual: {outcomes}, and {len(provider.requests) - 2} calls after the 401",
)
