#!/usr/bin/env python3
"""A sandbox has the image "alpine\\n", which the API server rejects with 422. The reply to its first create is lost.

A second, valid sandbox waits in the same lane.

Expected within 40 s: the first fails as invalid, as it does without the lost reply, and the second is fulfilled.
Without the trigger, no reply is lost.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

kubernetes = mocks.KubernetesMock()


def create_response(request):
    if mocks.HAS_TRIGGER and len(server.requests) == 1:
        return None
    if (
        request.method == "POST"
        and (image := json.loads(request.body)["spec"]["containers"][0]["image"]) != image.strip()
    ):
        message = f"Invalid value: {json.dumps(image)}: must not have leading or trailing whitespace"
        return mocks.encode_json(
            422,
            {
                "kind": "Status",
                "status": "Failure",
                "reason": "Invalid",
                "code": 422,
                "message": f"Pod is invalid: {message}",
                "details": {
                    "kind": "Pod",
                    "causes": [{"reason": "FieldValueInvalid", "field": "spec.containers[0].image"}],
                },
            },
        )
    return kubernetes.create_response(request)


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "sandboxes": mocks.create_vendor_provider(
                deployment, "kubernetes", server.url, namespace="sandboxes", contract={"key_retention": "24h"}
            )
        },
    )
    for image in ("alpine\n", "alpine"):
        mocks.request_effect(deployment, "project", "sandboxes", "pool", {"image": image})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 2, 40)
    reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
tombstone_count = sum(b"surety.dev/tombstone" in request.body for request in server.requests)
mocks.finish_check(
    ["failed/invalid", "fulfilled"],
    mocks.describe_outcomes(outcomes),
    f"{tombstone_count} tombstone requests; open: {reasons}",
)
