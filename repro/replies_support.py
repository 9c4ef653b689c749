"""Starts a node on release 0.4.0 and upgrades it. PREVIOUS_DISTRIBUTION names cli/target/surety of that build."""
import os
import sys
from typing import Any

sys.dont_write_bytecode = True
import connectors_support as mocks
import blackbox
import support

CURRENT_LAUNCHER = blackbox.LAUNCHER


def start_previous_release(deployment: support.Deployment, providers: dict[str, Any]) -> None:
    support.require_precondition(os.environ.get("PREVIOUS_DISTRIBUTION"), "PREVIOUS_DISTRIBUTION is set")
    blackbox.LAUNCHER = f"{os.environ['PREVIOUS_DISTRIBUTION']}/bin/surety"
    mocks.start_node_and_worker(deployment, providers)


def restart_node(deployment: support.Deployment, upgrades: bool = True) -> bool:
    """Restarts the sole node with its usual command, and returns False if it exits instead of becoming ready."""
    node = deployment.nodes[0]
    support.stop_process(node["child"])
    if upgrades:
        blackbox.LAUNCHER = CURRENT_LAUNCHER
    node["child"] = deployment.start_command(node["arguments"])
    support.require_precondition(
        support.wait_until(lambda: node["child"].poll() is not None or support.is_ready(node), 60),
        "the node is ready or has exited within 60 s",
    )
    if node["child"].poll() is not None:
        print(node["child"].log_file.read_text()[-600:])
        return False
    support.require_precondition(
        not upgrades or support.wait_until(lambda: deployment.request_json("/v1/cluster")["feature_version"] >= 4, 60),
        "feature_version reaches 4 within 60 s",
    )
    return True
