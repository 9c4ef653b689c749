#!/usr/bin/env python3
"""One stream has 2,000 targets whose calls get no answer for 60 s. The provider (200/s) answers every other target.

Expected: meanwhile the effect p99 of other streams is under 5 s, as for quiet streams beside a backlog,
and afterwards every obligation is fulfilled.
Without the trigger, the 2,000 targets are answered too.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario

TARGET_COUNT = 2000
FAULT_DURATION_S = 60
LIMIT_S = 5

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    provider = deployment.provider
    deployment.start_nodes(provider.get_configuration("keyed", rate_limit="200/s"), 3)
    deployment.start_workers(2)
    load = scenario.Load(deployment, "quiet", rate_per_s=50, stream_count=300)
    load.run_warmup()
    if scenario.HAS_TRIGGER:
        provider.handle_send = lambda call: None if call.stream == "hanging" else provider.apply_effect(call)
    fault_time = time.monotonic()
    deployment.append_events(
        "hanging",
        [scenario.create_request(f"event-{index}", "keyed", f"hanging-{index}") for index in range(TARGET_COUNT)],
    )
    time.sleep(FAULT_DURATION_S)
    load.stop_sending()
    load.wait_for_effects(LIMIT_S + 1)
    provider.handle_send = provider.apply_effect
    verdict = deployment.verify_history(90)
    p99_s = scenario.compute_p99(load.list_latencies(fault_time))
scenario.finish_check(p99_s < LIMIT_S, f"other_streams_effect_p99_s={p99_s:.2f} (limit {LIMIT_S})", verdict.violations)
