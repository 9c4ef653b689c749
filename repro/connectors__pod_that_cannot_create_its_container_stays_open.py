#!/usr/bin/env python3
"""A sandbox's command does not exist in its image. A second, valid sandbox follows in the same lane.

CRI-O fails such a container at its creation (cri-o/cri-o#8272, #8887), which the kubelet reports as
state.waiting.reason CreateContainerError in phase Pending. The first obligation has a TTL of 10 s.

Expected: within 45 s the first obligation has an outcome other than fulfilled, and the second is fulfilled.
docs/reference/connectors.md: a pod that "cannot start its container" is declined.
Without the trigger, the failure is reported as containerd does: state.terminated.reason StartError.

The mock applies a patch of the image, and plays the kubelet that then reports a name with upper case as InvalidImageName.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

MESSAGE = "container create failed: executable file `/missing` not found in $PATH: No such file or directory"
STATE = (
    {"waiting": {"reason": "CreateContainerError", "message": MESSAGE}}
    if mocks.HAS_TRIGGER
    else {
        "terminated": {"reason": "StartError", "exitCode": 128, "message": MESSAGE, "startedAt": "1970-01-01T00:00:00Z"}
    }
)
kubernetes = mocks.KubernetesMock()


def create_response(request):
    if request.method == "PATCH" and "spec" in (patch := json.loads(request.body)):
        pod = kubernetes.pods[request.path.rsplit("/", 1)[1]]
        pod["spec"]["containers"][0].update(patch["spec"]["containers"][0])
        response = mocks.encode_json(200, pod)
    else:
        response = kubernetes.create_response(request)
    for pod in list(kubernetes.pods.values()):
        container = pod["spec"]["containers"][0]
        if container.get("command") == ["/missing"]:
            state = STATE if container["image"].islower() else {"waiting": {"reason": "InvalidImageName"}}
            pod["metadata"]["resourceVersion"] = "1"
            pod["spec"]["nodeName"] = "worker-1"
            pod["status"] = {
                "phase": "Pending" if mocks.HAS_TRIGGER else "Failed",
                "startTime": mocks.format_time(),
                "containerStatuses": [{"name": "sandbox", "ready": False, "state": state, "lastState": {}}],
            }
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
                doubt_timeout="10s",
                contract={"key_retention": "24h"},
            )
        },
    )
    mocks.request_effect(
        deployment, "project", "sandboxes", "workspace", {"image": "sandbox:1", "command": ["/missing"]}, ttl_ms=10_000
    )
    mocks.request_effect(deployment, "project", "sandboxes", "workspace", {"image": "sandbox:1"})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 2, 45)
    waiting_reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
mocks.finish_check(
    {"fulfilled": [False, True]},
    {"fulfilled": [item["outcome"] == "fulfilled" for item in outcomes]},
    f"outcomes={mocks.describe_outcomes(outcomes)} waiting_reasons={waiting_reasons}",
)
