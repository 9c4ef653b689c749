#!/usr/bin/env python3
"""With four nodes and one of them down, one clock that is behind stops every delayed effect on the two right nodes.

docs/guarantees.md, Clocks: with a wrong minority, "No record or effect changes, even while other nodes are down".

1. One node of four is lost. A second node is rebooted cleanly, and its clock is then two days behind.
2. Ten streams each get an obligation with a not-before time in 2 s.

Expected: all are sent within 30 s, because two clocks of four that agree are more than any wrong minority.
Without the trigger, the rebooted node's clock is right.
"""
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from zones_support import create_cluster, reboot_with_clock_offset, scenario, wait_until

NUMBERS, STREAM_COUNT = [1, 2, 3, 4], 10

with create_cluster() as cluster:
    provider = effects_support.ScriptedProvider(lambda call: effects_support.create_state_response("applied"))
    cluster.write_providers({"payments": provider.get_configuration({"key_retention": "24h"})})
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "4")
    cluster.require_ready(NUMBERS)
    cluster.start_workers(1, cluster.compile_class(effects_support.PROCESSOR_SOURCE))
    time.sleep(3)
    cluster.processes[4].kill()
    time.sleep(6)
    reboot_with_clock_offset(cluster, 1, NUMBERS, -2 * 86_400 if scenario.HAS_TRIGGER else 0)
    cluster.require_ready([1, 2, 3])
    time.sleep(8)
    for index in range(STREAM_COUNT):
        cluster.append_events(f"project-{index}", [effects_support.create_event("1", "payments", delay_ms=2000)])
    wait_until(lambda: len({call.key for call in provider.calls}) == STREAM_COUNT, 30)
    sent_count = len({call.key for call in provider.calls})
scenario.finish_check(sent_count == STREAM_COUNT, f"expected {STREAM_COUNT} due effects; actual {sent_count}", {})
