#!/usr/bin/env python3
"""Eight unanswered calls stop every call to a provider until their call_timeout, without a probe.

1. The provider never answers one call of each of eight streams, as when one of its servers dies. It answers all others.
2. Five seconds later, ten other streams each request an effect with a TTL of 30 s. call_timeout is 2 minutes.

Expected: a probe is answered, and the ten effects are fulfilled.
Without the trigger, seven calls are unanswered.
"""
import collections
import sys
import threading
import time

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

LOST_COUNT = 8 if consensus.HAS_TRIGGER else 7
STREAMS = [f"healthy-{index}" for index in range(10)]
lost_keys = set()


def create_response(request):
    if consensus.get_event_id(request) == "lost" and request.key not in lost_keys:
        lost_keys.add(request.key)
        threading.Event().wait()
    return provider.apply_effect(request)


def count_outcomes():
    return collections.Counter(outcome for name in STREAMS for outcome in consensus.list_outcomes(deployment, name))


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    consensus.start_cluster(deployment, {"chat": provider.get_configuration(call_timeout="2m")})
    # The pause lets the calls start together, however slow the appends are.
    deployment.request_json("/v1/providers/chat/pause", {})
    for index in range(LOST_COUNT):
        consensus.request_effect(deployment, f"lost-{index}", "lost", "chat", f"channel-{index}")
    for index in range(LOST_COUNT):
        support.wait_until(lambda: consensus.list_obligations(deployment, f"lost-{index}"), 30)
    deployment.request_json("/v1/providers/chat/resume", {})
    support.require_precondition(support.wait_until(lambda: len(lost_keys) == LOST_COUNT, 30), "the calls are sent")
    time.sleep(5)
    for stream in STREAMS:
        consensus.request_effect(deployment, stream, "message", "chat", stream, ttl_ms=30_000)
    time.sleep(2)
    waiting_reason = consensus.list_obligations(deployment, STREAMS[0])[0].get("waiting_reason")
    breaker_state = deployment.request_json("/v1/providers")["providers"][0].get("breaker_state")
    support.wait_until(lambda: count_outcomes().total() == len(STREAMS), 45)
    outcomes = dict(count_outcomes())
blackbox.finish(
    outcomes == {"fulfilled": len(STREAMS)},
    f"expected: {len(STREAMS)} fulfilled; actual: {outcomes}, {len(provider.requests) - LOST_COUNT} further calls,"
    f" waiting_reason {waiting_reason}, breaker_state {breaker_state}",
)
