#!/usr/bin/env python3
"""One survivor is killed during a forced recovery and started again. The other survivor is then refused for good.

1. Three nodes store the event "first" in 60 streams. node-2 is killed, and node-1 and node-3 store "second".
2. node-1 and node-3 are killed, and node-3's disk is lost. So only node-1 has "second".
3. node-1 and node-2 start with --force-recovery node-1,node-2.
4. node-2 gets SIGKILL once it has stored the recovery's metadata, before it has opened its partitions. It is started
   again with the same command, as a supervisor would do and as the node's own message asks.
5. If the nodes are not ready after 25 s, the check repeats the documented procedure: it stops both and starts both with
   --force-recovery. A node that answers "The forced recovery is finished" is started without the option instead.

Expected: both survivors become ready, and every stream has "first" and "second", which is the newest surviving log.
With --without-trigger, node-2 is not killed in step 4.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

STREAM_COUNT = 60
ALL_NODES = [1, 2, 3]
SURVIVORS = [1, 2]
FORCE_OPTIONS = ["--force-recovery", "node-1,node-2"]

with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes(ALL_NODES, ALL_NODES)
    cluster.require_ready(ALL_NODES)
    cluster.append_to_streams(STREAM_COUNT, "first")
    time.sleep(2)
    cluster.kill_nodes([2])
    cluster.select_nodes([1, 3])
    cluster.append_to_streams(STREAM_COUNT, "second")
    cluster.kill_nodes([1, 3])
    shutil.rmtree(cluster.get_data_directory(3))

    metadata_file, marker_file = cluster.get_data_directory(2) / "metadata", cluster.get_data_directory(2) / "recovery"
    old_metadata = metadata_file.read_bytes()
    cluster.launch_nodes(SURVIVORS, ALL_NODES, *FORCE_OPTIONS)
    if scenario.HAS_TRIGGER:
        deadline = time.monotonic() + 60
        while not marker_file.exists() and time.monotonic() < deadline:
            old_metadata = metadata_file.read_bytes()
            time.sleep(0.002)
        while metadata_file.read_bytes() == old_metadata and time.monotonic() < deadline:
            time.sleep(0.002)
        cluster.kill_nodes([2])
        require_precondition(
            marker_file.exists() and marker_file.read_text() == "started\n", "node-2 is killed during the recovery"
        )
        cluster.launch_nodes([2], ALL_NODES, *FORCE_OPTIONS)

    if not cluster.wait_for_nodes(SURVIVORS, 25):
        print("after the restart of node-2:", {f"node-{number}": cluster.get_readiness(number) for number in SURVIVORS})
        cluster.kill_nodes(SURVIVORS)
        cluster.launch_nodes(SURVIVORS, ALL_NODES, *FORCE_OPTIONS)
        wait_until(lambda: any(cluster.processes[number].poll() is not None for number in SURVIVORS), 20)
        for number in SURVIVORS:
            if "The forced recovery is finished" in cluster.get_readiness(number):
                cluster.launch_nodes([number], ALL_NODES)
    is_ready = cluster.wait_for_nodes(SURVIVORS, 25)
    states = {f"node-{number}": cluster.get_readiness(number) for number in SURVIVORS}
    cluster.select_nodes(SURVIVORS)
    complete_count = cluster.read_event_ids(STREAM_COUNT).count(["first", "second"]) if is_ready else 0
scenario.finish_check(
    complete_count == STREAM_COUNT,
    f"expected two ready survivors and {STREAM_COUNT} complete streams; "
    f"actual {complete_count} complete streams, {states}",
    {},
)
