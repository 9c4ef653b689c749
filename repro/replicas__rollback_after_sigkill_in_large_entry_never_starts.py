#!/usr/bin/env python3
"""An upgraded node that is killed while it applies a large entry cannot go back to the old release.

PREVIOUS_LAUNCHER is the bin/surety of a build of c278b74.
1. Three nodes run c278b74. node-1 is upgraded, and has -Xmx256m.
2. For one event, a processor sets 600,000 small state keys. node-1 gets SIGKILL once its database has a new table file.
3. node-1 starts on c278b74, with the default heap, up to three times.

Expected (upgrades.md): "Until the last one has started, any node can go back to the old release", so node-1 becomes ready.
Without the trigger, SIGKILL comes after the entry is applied.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
import crashes_support
from crashes_support import HAS_TRIGGER, blackbox, support

NEW_LAUNCHER, OLD_LAUNCHER = blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
JAVA_OPTIONS = os.environ.get("SURETY_JAVA_OPTS", "")
support.require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")


def start_node(launcher: str, heap_option: str) -> None:
    blackbox.LAUNCHER, os.environ["SURETY_JAVA_OPTS"] = launcher, f"{JAVA_OPTIONS} {heap_option}"
    node["child"] = deployment.start_command(node["arguments"])
    blackbox.LAUNCHER, os.environ["SURETY_JAVA_OPTS"] = NEW_LAUNCHER, JAVA_OPTIONS
    support.wait_until(lambda: node["child"].poll() is not None or support.is_ready(node), 60)


def count_table_bytes() -> int:
    try:
        return sum(
            path.stat().st_size for path in (deployment.directory / f"data-{support.API_PORT}").glob("state/*/*.sst")
        )
    except OSError:
        return 0


with support.create_deployment() as deployment:
    deployment.write_providers({})
    blackbox.LAUNCHER = OLD_LAUNCHER
    deployment.nodes = [
        deployment.start_node(
            f"node-{index + 1}", support.API_PORT + index, support.format_peers(3), "--partitions", "1"
        )
        for index in range(3)
    ]
    support.require_precondition(deployment.wait_until_ready(60), "the nodes are ready within 60 s")
    crashes_support.start_processor(
        deployment,
        'for (int index = 0; index < 600_000; index++) context.set(StateKey.of("u" + index, Integer.class), index);',
    )
    node = deployment.nodes[0]
    support.stop_process(node["child"])
    start_node(NEW_LAUNCHER, "-Xmx256m")
    deployment.append_event("workspace-3f2b8c1e-5a47-4d09-9c61-7e0d2a4b6f13", "members-1", "work.requested", {})
    support.require_precondition(support.wait_until(lambda: count_table_bytes() > 500_000, 60), "node-1 writes a table")
    time.sleep(0.3 if HAS_TRIGGER else 25)
    node["child"].kill()
    node["child"].wait()
    errors = []
    while len(errors) < 3 and node["child"].poll() is not None:
        start_node(OLD_LAUNCHER, "")
        lines = node["child"].log_file.read_text().splitlines()
        if "--print-logs" in sys.argv:
            print(*lines[:30], sep="\n")
        if node["child"].poll() is not None:
            errors.append(next((line[:260] for line in reversed(lines) if "ERROR" in line), lines[-1][:260]))
    is_ready = support.is_ready(node)
blackbox.finish(is_ready, f"expected: node-1 is ready on the old release; actual: ready={is_ready} exits={errors}")
