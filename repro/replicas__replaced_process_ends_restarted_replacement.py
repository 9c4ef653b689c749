#!/usr/bin/env python3
"""During the upgrade, a replaced process of c278b74 that resumes makes its healthy replacement exit.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. Three nodes run c278b74. node-1 hangs, and is replaced with the new release.
2. The replacement restarts once.
3. The old process resumes for 5 s, and is killed. The replacement then pauses for 4 s, so that it connects again.

Expected: the replacement keeps running. Without the trigger, it does not restart in step 2.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from replication_support import (
    HAS_TRIGGER,
    blackbox,
    create_cluster,
    finish_check,
    require_precondition,
    wait_until,
    wait_until_ready,
)

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")


def restart_node(node) -> None:
    node.stop_process()
    node.start_process()
    require_precondition(wait_until(node.is_ready, 60), f"{node.name} is ready after its restart")
    time.sleep(1)


with create_cluster(node_count=3, partition_count=2) as cluster:
    blackbox.LAUNCHER = OLD_LAUNCHER
    cluster.start_nodes()
    blackbox.LAUNCHER = NEW_LAUNCHER
    old_node = cluster.nodes[0]
    old_node.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    new_node = cluster.create_replacement(old_node)
    new_node.start_process()
    require_precondition(wait_until_ready([new_node], 60), "the replacement is ready")
    if HAS_TRIGGER:
        restart_node(new_node)
    old_node.process.send_signal(signal.SIGCONT)
    wait_until(new_node.has_exited, 5)
    old_node.kill_process()
    new_node.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    new_node.process.send_signal(signal.SIGCONT)
    wait_until(new_node.has_exited, 6)
    has_exited = new_node.has_exited()
    details = new_node.get_readiness_detail()
finish_check("the replacement keeps running", details, not has_exited)
