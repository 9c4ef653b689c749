#!/usr/bin/env python3
"""A lookup that is made after doubt_timeout is accepted as proof of absence.

docs/guarantees.md assumes only that "lookups keep reporting an effect until doubt_timeout". The provider here has no
keys, and reports each effect for twice the doubt_timeout of 15 s.

1. Two requests, one with a TTL, take effect, but the provider is failing: their replies are lost, and lookups get 503.
2. The operator pauses the provider (or, with --stop-node, the node is stopped with SIGTERM).
3. The provider recovers. 35 s after the effects, the operator resumes it (or the node is started).

Expected: each effect happens once, and each outcome is `fulfilled` or `outcome_unknown`.
Without the trigger, step 3 follows after 3 s.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

DOUBT_TIMEOUT_S = 15
RETENTION_S = 2 * DOUBT_TIMEOUT_S
INTERRUPTION_S = RETENTION_S + 5 if scenario.HAS_TRIGGER else 3
STOPS_NODE = "--stop-node" in sys.argv
STREAMS = {"no-ttl": {}, "with-ttl": {"ttl_ms": 10_000}}

effect_counts: collections.Counter = collections.Counter()
effect_times_s: dict[str, float] = {}
is_failing = True


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        effect_counts[call.body["stream"]] += 1
        effect_times_s[call.key] = call.time_s
        return None if is_failing else effects_support.create_state_response("applied")
    if is_failing:
        return 503, {}
    is_retained = call.key in effect_times_s and call.time_s - effect_times_s[call.key] < RETENTION_S
    return effects_support.create_state_response("applied" if is_retained else "absent")


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"lookup_lag": "500ms", "request_lifetime": "3s"}
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration(contract, doubt_timeout=f"{DOUBT_TIMEOUT_S}s")}
    )
    for stream, options in STREAMS.items():
        deployment.append_events(stream, [effects_support.create_event("charge", "payments", **options)])
    support.require_precondition(support.wait_until(lambda: len(effect_counts) == 2, 30), "both requests arrive")
    time.sleep(0.5)
    if STOPS_NODE:
        deployment.stop_nodes(deployment.nodes)
    else:
        deployment.request_json("/v1/providers/payments/pause", {})
    time.sleep(1)
    is_failing = False
    time.sleep(INTERRUPTION_S)
    if STOPS_NODE:
        deployment.restart_node(deployment.nodes[0])
    else:
        deployment.request_json("/v1/providers/payments/resume", {})
    support.wait_until(lambda: all(effects_support.list_outcomes(deployment, stream) for stream in STREAMS), 60)
    results = {
        stream: (effect_counts[stream], *effects_support.list_outcomes(deployment, stream)) for stream in STREAMS
    }
scenario.finish_check(
    all(result in ((1, "fulfilled"), (1, "outcome_unknown")) for result in results.values()),
    f"expected one effect each, and fulfilled or outcome_unknown; actual (effects, outcome) {results}",
    {},
)
