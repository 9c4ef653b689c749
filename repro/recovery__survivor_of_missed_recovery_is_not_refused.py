#!/usr/bin/env python3
"""A survivor that missed an earlier forced recovery joins the next one, and its logs are discarded.

1. node-1 is killed. node-2 and node-3 store the event "only-on-node-2" in 24 streams, and are killed too.
2. node-1 is recovered alone with --force-recovery node-1, and restarted once without the option.
3. node-2, with its old data, and then node-1 are started with --force-recovery node-1,node-2. node-2 is already
   running when node-1 starts. If node-2 is refused, this step is repeated, up to 6 times.

Expected: node-2 exits and keeps its data every time (docs/guides/operations.md: "A node that missed an earlier recovery is
refused"; docs/internals/replication.md: "The node exits and keeps its data").
With --without-trigger, node-1 is already running when node-2 starts.
"""
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 24
NODES = [1, 2, 3]
FORCE_OPTIONS = ["--force-recovery", "node-1,node-2"]

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NODES, NODES)
    cluster.require_ready(NODES)
    cluster.append_to_streams(STREAM_COUNT, "everywhere")
    time.sleep(2)
    cluster.kill_nodes([1])
    cluster.select_nodes([2, 3])
    cluster.append_to_streams(STREAM_COUNT, "only-on-node-2")
    cluster.kill_nodes([2, 3])

    cluster.launch_nodes([1], NODES, "--force-recovery", "node-1")
    cluster.require_ready([1])
    cluster.terminate_nodes([1])
    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])
    cluster.terminate_nodes([1])

    first_number, second_number = (2, 1) if scenario.HAS_TRIGGER else (1, 2)
    result = "refused 6 times"
    for attempt_number in range(1, 7):
        cluster.launch_nodes([first_number], NODES, *FORCE_OPTIONS)
        require_precondition(
            wait_until(lambda: "waits" in cluster.get_readiness(first_number), 30), "the first node starts"
        )
        cluster.launch_nodes([second_number], NODES, *FORCE_OPTIONS)
        if not wait_until(lambda: cluster.processes[2].poll() is not None, 20):
            discarded_count = sum(
                cluster.read_log(2).count(text) for text in ("Rebuilding a corrupt", "Deleted a replica")
            )
            result = f"in attempt {attempt_number}, node-2 is {cluster.get_readiness(2)} and has discarded {discarded_count} replicas"
            break
        cluster.kill_nodes([1])
scenario.finish_check(result.startswith("refused"), f"expected node-2 to be refused; actual: {result}", {})
