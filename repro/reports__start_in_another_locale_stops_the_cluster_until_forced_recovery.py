#!/usr/bin/env python3
"""Three nodes are stopped cleanly, started once with LANG=fa_IR.UTF-8, and then started with the original locale again.

A locale like this reaches a node when an operator starts it from a shell: SSH forwards LANG and LC_*.
A node that exits is started again, as by a supervisor, up to three times in each locale.

Expected: the cluster becomes ready in each locale, and has all acknowledged events.
Without the trigger, every start uses the original locale.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

NODE_COUNT = 3
STREAM_COUNT = 24
MAX_START_COUNT = 3


def create_locale_prefix(directory: pathlib.Path) -> list[str]:
    """Compiles the locale. Without its sources, sets the two properties that the JVM derives from LANG."""
    try:
        subprocess.run(["localedef", "-i", "fa_IR", "-f", "UTF-8", str(directory / "fa_IR.UTF-8")], check=True)
        return ["env", "-u", "LC_ALL", f"LOCPATH={directory}", "LANG=fa_IR.UTF-8"]
    except (OSError, subprocess.CalledProcessError):
        return ["env", "JAVA_TOOL_OPTIONS=-Duser.language=fa -Duser.country=IR"]


def restart_cluster(deployment: scenario.Deployment, command_prefix: list[str]) -> bool:
    """Returns whether all nodes became ready."""
    deployment.stop_nodes(deployment.nodes)
    deployment.command_prefixes = {node["name"]: command_prefix for node in deployment.nodes}
    for _ in range(MAX_START_COUNT):
        for node in deployment.list_exited_nodes():
            deployment.restart_node(node)
        support.wait_until(
            lambda: len(deployment.list_exited_nodes()) == NODE_COUNT or all(map(support.is_ready, deployment.nodes)),
            25,
        )
        if not deployment.list_exited_nodes():
            break
    for node in deployment.nodes:
        errors = [
            line for line in node["child"].log_file.read_text().splitlines() if " ERROR " in line or "Not ready" in line
        ]
        print(f"{node['name']}: exit code {node['child'].poll()} {''.join(errors[-1:])[:260]}")
    return all(map(support.is_ready, deployment.nodes))


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    locale_prefix = create_locale_prefix(deployment.directory) if scenario.HAS_TRIGGER else []
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), NODE_COUNT)
    for index in range(STREAM_COUNT):
        deployment.append_event(f"project-{index}", "event-0", "note.added")
    is_ready_in_other_locale = restart_cluster(deployment, locale_prefix)
    is_ready_in_original_locale = restart_cluster(deployment, [])
    event_count = (
        sum(len(deployment.read_stream(f"project-{index}")) for index in range(STREAM_COUNT))
        if is_ready_in_original_locale
        else 0
    )
    print(
        "segments:",
        sorted(
            str(path.relative_to(deployment.directory))
            for path in deployment.directory.glob(f"data-{support.API_PORT}/**/*.wal")
        ),
    )
expected = (True, True, STREAM_COUNT)
actual = (is_ready_in_other_locale, is_ready_in_original_locale, event_count)
support.blackbox.finish(
    actual == expected,
    "(ready in the other locale, ready in the original locale, readable events): "
    f"expected {expected}, actual {actual}",
)
