#!/usr/bin/env python3
"""A healthy node with a correct clock exits as "replaced" when it regains replicas, though no other process exists.

1. Of four nodes, node-4 starts with a clock that is 90 s ahead. An operator drains it, stops it and corrects the clock.
2. It is started again, under --new-disk with an empty directory, and activated once those 90 s have passed.

Expected: node-4 gets replicas and keeps running. Without the trigger, its clock is never wrong.
"""
import json
import shutil
import struct
import sys
import time

sys.dont_write_bytecode = True
from effects_support import scenario, support

OFFSET_S = 90 if scenario.HAS_TRIGGER else 0


def has_replica() -> bool:
    cluster = deployment.request_json("/v1/cluster")
    return '"node-4"' in json.dumps(cluster["partitions"])


scenario.prepare_check(300)
with scenario.create_deployment() as deployment:
    offset_file = deployment.directory / "clock_offset"
    offset_file.write_bytes(struct.pack("q", OFFSET_S))
    deployment.preload_library("node-4", scenario.LIBRARY_DIRECTORY / "clock_offset.c", CLOCK_OFFSET_FILE=offset_file)
    start_s = time.monotonic()
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 4)
    ready_s, node = time.monotonic(), deployment.nodes[3]
    deployment.request_json("/v1/cluster/members/node-4/drain", {})
    support.require_precondition(support.wait_until(lambda: not has_replica(), 60), "node-4 is drained")
    time.sleep(5)
    deployment.stop_nodes([node])
    del deployment.command_prefixes["node-4"]
    if "--new-disk" in sys.argv:
        shutil.rmtree(node["arguments"][node["arguments"].index("--data") + 1])
    deployment.restart_node(node)
    support.require_precondition(time.monotonic() < start_s + 85 or not OFFSET_S, "node-4 restarts within the offset")
    time.sleep(max(5, ready_s + OFFSET_S - time.monotonic()))
    activation_s = time.monotonic()
    deployment.request_json("/v1/cluster/members/node-4/activate", {})
    support.require_precondition(support.wait_until(has_replica, 60), "node-4 gets a replica")
    support.wait_until(deployment.list_exited_nodes, 20)
    exit_code = node["child"].poll()
    last_lines = [line for line in node["child"].log_file.read_text().splitlines() if "another process" in line][-1:]
scenario.finish_check(exit_code is None, f"expected a running node-4; actual exit code {exit_code} {last_lines}", {})
