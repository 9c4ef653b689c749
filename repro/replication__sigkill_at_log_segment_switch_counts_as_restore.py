#!/usr/bin/env python3
"""A node gets SIGKILL while it starts a new segment of its write-ahead log, and restarts on the same directory.

1. One node and one worker run.
2. Events fill the current segment (16 MiB). The script reads the node's witness file only to time the signal: it
   sends SIGKILL as soon as the witness names the next segment. No file is changed.
3. The node restarts with the same command. Step 2 is repeated up to 14 times.
4. A new event requests an effect.

Expected: SIGKILL is no restore. recovery_count stays 0, the provider is not paused, and the effect is sent.
Without the trigger, SIGKILL is sent 50 ms later.
"""
import mmap
import multiprocessing
import os
import signal
import struct
import sys
import time

sys.dont_write_bytecode = True
from replication_support import (
    HAS_TRIGGER,
    create_cluster,
    finish_check,
    require_precondition,
    support,
    wait_until,
    wait_until_ready,
)

MAX_KILL_COUNT = 14
SEGMENT_NUMBER_OFFSET = 20  # the upper half of the little-endian log end in the witness


def kill_at_segment_switch(witness_file: os.PathLike, process_id: int) -> None:
    with open(witness_file, "rb") as file:
        page = mmap.mmap(file.fileno(), 32, prot=mmap.PROT_READ)
    read_number = struct.Struct("<i").unpack_from
    first_number = read_number(page, SEGMENT_NUMBER_OFFSET)
    for signal_number in (0, 0, int(signal.SIGKILL)):  # Signal 0 sends nothing, and warms up this code.
        while read_number(page, SEGMENT_NUMBER_OFFSET) == first_number and signal_number:
            pass
        if not HAS_TRIGGER:
            time.sleep(0.05)
        os.kill(process_id, signal_number)


with create_cluster(node_count=1, partition_count=2) as cluster:
    provider = support.ScriptedProvider()
    cluster.start_nodes()
    cluster.start_worker()
    node = cluster.nodes[0]
    recovery_count = kill_count = 0
    while kill_count < MAX_KILL_COUNT and not recovery_count:
        kill_count += 1
        time.sleep(1)
        killer = multiprocessing.get_context("fork").Process(
            target=kill_at_segment_switch, args=(next(node.witness_directory.iterdir()), node.process.pid), daemon=True
        )
        killer.start()
        for index in range(80):
            event = {"id": f"filler-{kill_count}-{index}", "type": "note", "data": "x" * 500_000}
            if node.send_request("/v1/streams/filler/events", event)[0] == 0:
                break
        require_precondition(wait_until(node.has_exited, 5), "40 MB of events start a new segment")
        node.start_process()
        require_precondition(wait_until_ready([node], 40), "the node is ready after its restart")
        recovery_count = node.request_json("/v1/cluster")["recovery_count"]
    node.append_event(
        "project", "request", {"effects": [{"provider": "keyed", "target": "customer"}]}, "effect.requested"
    )
    wait_until(lambda: provider.requests, 20)
    is_paused = node.request_json("/v1/providers")["providers"][0]["paused"]
    print(node.find_log_line("is a copy"))
finish_check(
    "recovery_count=0 paused=False effect_count=1",
    f"recovery_count={recovery_count} paused={is_paused} effect_count={len(provider.requests)} after {kill_count} SIGKILL",
    (recovery_count, is_paused, len(provider.requests)) == (0, False, 1),
)
