#!/usr/bin/env python3
"""A restore that uses an earlier base, because the newest is damaged, exits at each repetition once it was interrupted.

1. 70 MB of events cause a second base snapshot. One bit changes in a chunk that only it uses, and the disk is lost.
2. The restoring node is killed right after it has created its history in the archive. Its command is repeated.

Expected: the restore has every event, and is exact.
With --without-trigger, the node is not killed.
"""

import sys
import threading

sys.dont_write_bytecode = True
from archive_support import create_deployment, describe_exit, require_precondition, scenario, wait_until

BASES_PREFIX = "archive/000001/bases/0/"
has_new_history = threading.Event()
has_been_killed = threading.Event()


def list_base_names() -> list[str]:
    return [key.removeprefix(BASES_PREFIX) for key in list(deployment.store.objects) if key.startswith(BASES_PREFIX)]


def block_after_new_history(method: str, key: str, size: int) -> None:
    if "archive/histories/000000/002" in objects:
        has_new_history.set()
        has_been_killed.wait(60)


with create_deployment() as deployment:
    objects = deployment.store.objects
    old_nodes = deployment.start_generation(1, "--partitions", "1")
    deployment.enable_archive()
    for index in range(70):
        deployment.append_events("history", [{"id": f"event-{index}", "type": "note", "data": "x" * 1_000_000}])
    require_precondition(wait_until(lambda: len(list_base_names()) > 1, 60), "a second base is uploaded")
    deployment.append_event("project-1", "last", "note")
    deployment.wait_for_uploads()
    deployment.destroy_nodes(old_nodes)
    chunks_prefix = f"archive/000001/chunks/0/{list_base_names()[-1]}/"
    damaged_key = min(key for key in objects if key.startswith(chunks_prefix))
    objects[damaged_key] = objects[damaged_key][:-1] + bytes([objects[damaged_key][-1] ^ 1])

    if scenario.HAS_TRIGGER:
        deployment.store.inject_fault = block_after_new_history
    nodes = deployment.nodes = deployment.launch_generation(1, "--restore-from", deployment.archive_url)
    if scenario.HAS_TRIGGER:
        require_precondition(has_new_history.wait(90), "the restore creates its history")
        deployment.kill_nodes(nodes)
        has_been_killed.set()
        deployment.store.set_available(True)
        deployment.restart_node(nodes[0])
        if not deployment.wait_for_start(nodes):
            deployment.kill_nodes(nodes)
            deployment.restart_node(nodes[0])
    is_restored = (
        deployment.wait_for_start(nodes)
        and deployment.read_event_ids("project-1") == ["last"]
        and not deployment.get_archive_status()["restore"]["loss_reason"]
    )
    result = "restored" if is_restored else describe_exit(nodes[0])
scenario.finish_check(is_restored, f"the exact restore: expected restored; actual {result}", {})
