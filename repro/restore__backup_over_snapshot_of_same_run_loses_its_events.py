#!/usr/bin/env python3
"""A backup that is copied over a directory from an earlier snapshot of the same run starts with that directory's data.

1. A running node's directory is snapshotted (SIGSTOP makes the copy atomic). The same process gets 650 MB of events,
   so that it deletes its first log segments. It is stopped and backed up.
2. The operator restores the older backup by mistake.
3. The node is stopped, and the newer backup is copied over its directory with `cp -a`.

Expected: the node has the newer backup's events, or refuses to start. With --without-trigger, step 3 empties the directory first.
"""
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, wait_until

MAX_LARGE_EVENT_COUNT = 1500


def launch_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")


def append_until_compacted() -> None:
    """Stops once the log lacks the segments that a restore of the older backup has or writes."""
    for index in range(MAX_LARGE_EVENT_COUNT):
        cluster.append_events("large", [{"id": f"event-{index}", "type": "note", "data": "x" * 900_000}])
        if min(int(path.stem) for path in cluster.get_data_directory(1).glob("raft/wal/*.wal")) > 5:
            return
    require_precondition(False, "the first log segments are deleted")


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    launch_node()
    cluster.require_ready([1])
    cluster.append_to_streams(1, "older")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    cluster.back_up_nodes([1], "older")
    cluster.processes[1].send_signal(signal.SIGCONT)
    append_until_compacted()
    cluster.append_to_streams(1, "newer")
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1], "newer")

    cluster.restore_nodes([1], "older")
    launch_node()
    cluster.require_ready([1])
    cluster.terminate_nodes([1])

    if scenario.HAS_TRIGGER:
        subprocess.run(["cp", "-a", f"{cluster.directory}/newer-1/.", cluster.get_data_directory(1)], check=True)
    else:
        cluster.restore_nodes([1], "newer")
    launch_node()
    wait_until(lambda: cluster.processes[1].poll() is not None or cluster.get_readiness(1) == "ready", 45)
    is_ready = cluster.get_readiness(1) == "ready"
    has_refused = cluster.processes[1].poll() is not None
    actual = cluster.read_event_ids(1)[0] if is_ready else cluster.get_readiness(1)
scenario.finish_check(
    actual == ["older", "newer"] or has_refused, f"expected the events ['older', 'newer']; actual {actual}", {}
)
