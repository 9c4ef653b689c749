#!/usr/bin/env python3
"""After a forced recovery, every node reports ready while the survivor has the only replicas.

1. Two disks of three are lost. node-1 is recovered with --force-recovery, and acknowledges new events.
2. node-2 and node-3 start with empty directories, and the operator waits for /health/ready on all three nodes.
3. The disk of node-1 is lost, and node-1 starts with an empty directory.

Expected: every event is readable. /health/ready "shows when" the replicas of lost disks have caught up.
With --without-trigger, the operator also waits until `cluster status` shows three replicas in every group.
"""

import shutil
import sys

sys.dont_write_bytecode = True
from zones_support import call_api, create_cluster, require_precondition, scenario, wait_until

NUMBERS = [1, 2, 3]
STREAM_COUNT = 40


def list_replica_counts() -> list[int]:
    status = cluster.request_json("/v1/cluster")
    groups = [status["metadata_group"], *status["partitions"]]
    return [0 if group["moving_to"] else len(group["replicas"]) for group in groups]


def count_readable_streams() -> int:
    for index in range(STREAM_COUNT):
        status, page = call_api(cluster, 2, cluster.token, "GET", f"/v1/streams/project-{index}/events")
        if status != 200 or len(page["records"]) != 2:
            return index
    return STREAM_COUNT


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyed"))
    cluster.launch_nodes(NUMBERS, NUMBERS, "--partitions", "36")
    cluster.require_ready(NUMBERS)
    cluster.append_to_streams(STREAM_COUNT, "event-1")
    cluster.terminate_nodes(NUMBERS)
    for number in (2, 3):
        shutil.rmtree(cluster.get_data_directory(number))
    cluster.launch_nodes([1], NUMBERS, "--force-recovery", "node-1")
    cluster.require_ready([1])
    cluster.append_to_streams(STREAM_COUNT, "event-1")  # The recovery may have lost it.
    cluster.append_to_streams(STREAM_COUNT, "event-2")

    cluster.launch_nodes([2, 3], NUMBERS)
    require_precondition(cluster.wait_for_nodes(NUMBERS, 120), "every node is ready")
    if not scenario.HAS_TRIGGER:
        require_precondition(wait_until(lambda: set(list_replica_counts()) == {3}, 120), "each group has 3 replicas")
    cluster.processes[1].kill()
    cluster.processes[1].wait()
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.launch_nodes([1], NUMBERS)
    is_readable = wait_until(lambda: count_readable_streams() == STREAM_COUNT, 30)
    readiness = [cluster.get_readiness(number) for number in NUMBERS]
scenario.finish_check(is_readable, f"all streams are readable: expected True; actual {is_readable}; {readiness}", {})
