#!/usr/bin/env python3
"""An admission webhook adds a sidecar to each pod. In the first pod the sidecar exits, while the sandbox runs and is ready.

With restartPolicy Never the sidecar is not restarted, so the pod stays Running and never has the condition Ready.

Expected within 40 s: both sandboxes of the lane are fulfilled, because the first one's container has run.
Without the trigger, the sidecar keeps running.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

kubernetes = mocks.KubernetesMock()


def create_response(request):
    response = kubernetes.create_response(request)
    if mocks.HAS_TRIGGER and len(server.requests) == 1:
        status = next(iter(kubernetes.pods.values()))["status"]
        status["conditions"] = [{"type": "Ready", "status": "False", "reason": "ContainersNotReady"}]
        status["containerStatuses"].append(
            {
                "name": "log-agent",
                "ready": False,
                "state": {"terminated": {"reason": "OOMKilled", "exitCode": 137, "startedAt": mocks.format_time()}},
            }
        )
    return response


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "sandboxes": mocks.create_vendor_provider(
                deployment,
                "kubernetes",
                server.url,
                namespace="sandboxes",
                contract={"key_retention": "24h"},
                doubt_timeout="10s",
            )
        },
    )
    for ttl_ms in (10_000, None):
        mocks.request_effect(deployment, "project", "sandboxes", "pool", {"image": "code-server"}, ttl_ms)
    outcomes = mocks.wait_for_outcomes(deployment, "project", 2, 40)
    reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
mocks.finish_check(
    ["fulfilled", "fulfilled"],
    mocks.describe_outcomes(outcomes),
    f"{len(kubernetes.pods)} running sandboxes; open: {reasons}",
)
