#!/usr/bin/env python3
"""After a restore, a sandbox runs again, because Surety had removed its finalizer and its pod was deleted.

1. The backup has the obligation open. 2. The node runs on: the pod runs, and Surety removes its finalizer.
3. The pod is deleted, which key_retention (24h) allows. 4. The backup is restored within seconds.

Expected: the sandbox starts once. With --without-trigger, the pod is not deleted.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM = "project-1"
kubernetes = mocks.KubernetesMock()


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def resume_and_settle() -> list[str]:
    start_node()
    cluster.resume_provider("sandboxes")
    return mocks.describe_outcomes(mocks.wait_for_outcomes(cluster, STREAM, 1, 30))


with create_cluster() as cluster:
    server = mocks.MockServer(kubernetes.create_response, support.PROVIDER_PORT + 1)
    cluster.write_providers(
        {
            "sandboxes": mocks.create_vendor_provider(
                cluster, "kubernetes", server.url, namespace="sandboxes", contract={"key_retention": "24h"}
            )
        }
    )
    start_node()
    cluster.start_workers(1)
    cluster.request_json("/v1/providers/sandboxes/pause", {})
    mocks.request_effect(cluster, STREAM, "sandboxes", "workspace", {"image": "sandbox:1"})
    require_precondition(
        wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 30), "the obligation is recorded"
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    require_precondition(resume_and_settle() == ["fulfilled"], "the sandbox is provisioned")
    [(name, first_pod)] = kubernetes.pods.items()
    require_precondition(
        wait_until(lambda: "finalizers" not in first_pod["metadata"], 30), "Surety removes the finalizer"
    )
    if scenario.HAS_TRIGGER:
        del kubernetes.pods[name]
    cluster.terminate_nodes([1])

    cluster.restore_nodes([1])
    outcomes = resume_and_settle()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    start_count = 1 + sum(
        pod is not first_pod and pod["status"]["phase"] == "Running" for pod in kubernetes.pods.values()
    )
scenario.finish_check(
    start_count == 1, f"expected 1 start of the sandbox; actual {start_count}, recorded as {outcomes}", {}
)
