#!/usr/bin/env python3
"""Two scheduled pods never reach their container: one's network setup keeps failing (ContainerCreating), and the other's
injected init container cannot be pulled (PodInitializing). The TTL is 5 s and doubt_timeout is 10 s.
The first has waited for an hour by its creationTimestamp, since a younger one may only be pulling its image.
A third pod is like the first, but becomes 10 minutes old 20 s after its creation.

Expected: the first two have an outcome other than fulfilled within 40 s. The third is not barred before it is 10 minutes old,
and has such an outcome within 40 s from then. Without the trigger, the pod's own image cannot be pulled.
"""
import json
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

REASONS = {"network": "ContainerCreating", "init": "PodInitializing", "young": "ContainerCreating"}
CREATION_TIMESTAMP = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
clusters = {case: mocks.KubernetesMock() for case in REASONS}
start_deadlines_s = []  # When the young pod is 10 minutes old.
early_patches = []


def create_response(request):
    case = request.path.split("/")[1]
    for pod in clusters[case].pods.values():
        container = pod["spec"]["containers"][0]
        pull_reason = "ImagePullBackOff" if container["image"].islower() else "InvalidImageName"
        state = {"waiting": {"reason": REASONS[case] if mocks.HAS_TRIGGER else pull_reason}}
        pod["metadata"]["resourceVersion"] = "1"
        if case == "network":
            pod["metadata"]["creationTimestamp"] = CREATION_TIMESTAMP
        if case == "young":
            if not start_deadlines_s:
                start_deadlines_s.append(int(time.time()) + 20)
            creation_time = time.gmtime(start_deadlines_s[0] - 600)
            pod["metadata"]["creationTimestamp"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", creation_time)
        pod["spec"]["nodeName"] = "worker-1"
        pod["status"] = {"phase": "Pending", "containerStatuses": [{"name": "sandbox", "state": state}]}
        if mocks.HAS_TRIGGER and case == "init":
            pod["status"]["initContainerStatuses"] = [
                {"name": "mesh", "state": {"waiting": {"reason": "ImagePullBackOff"}}}
            ]
        if request.method == "PATCH" and "spec" in (patch := json.loads(request.body)):
            if mocks.HAS_TRIGGER and case == "young" and time.time() < start_deadlines_s[0] - 1:
                early_patches.append(patch)
            container.update(patch["spec"]["containers"][0])
            return mocks.encode_json(200, pod)
    return clusters[case].create_response(request)


def list_unfulfilled_flags(deployment, case):
    return [item["outcome"] != "fulfilled" for item in deployment.read_data(case, support.SETTLED)]


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    settings = {"namespace": "sandboxes", "doubt_timeout": "10s", "contract": {"key_retention": "24h"}}
    mocks.start_node_and_worker(
        deployment,
        {
            case: mocks.create_vendor_provider(deployment, "kubernetes", f"{server.url}/{case}", **settings)
            for case in REASONS
        },
    )
    for case in REASONS:
        mocks.request_effect(deployment, case, case, "workspace", {"image": "sandbox:1"}, ttl_ms=5_000)
    support.require_precondition(
        support.wait_until(lambda: all(cluster.pods for cluster in clusters.values()), 20), "all pods are created"
    )
    support.wait_until(lambda: all(mocks.has_outcome(deployment, case) for case in ("network", "init")), 40)
    actual = {case: list_unfulfilled_flags(deployment, case) for case in ("network", "init")}
    support.require_precondition(start_deadlines_s, "the young pod is polled")
    support.wait_until(lambda: mocks.has_outcome(deployment, "young"), start_deadlines_s[0] + 40 - time.time())
    actual |= {"young": list_unfulfilled_flags(deployment, "young"), "early_patches": early_patches}
mocks.finish_check({case: [True] for case in REASONS} | {"early_patches": []}, actual)
