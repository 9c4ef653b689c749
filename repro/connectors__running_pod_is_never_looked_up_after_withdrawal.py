#!/usr/bin/env python3
"""A pod is created and runs, but the reply is lost, and the obligation's TTL passes during call_timeout.

The pod has taken the last unit of the namespace's ResourceQuota. kube-apiserver checks the quota before the name, so it
answers the tombstone's create with 403 "exceeded quota" instead of 409 AlreadyExists.

Expected: the obligation is fulfilled within 60 s, since a GET shows its running pod, and the finalizer is removed.
Without the trigger, the quota has room for the tombstone.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

kubernetes = mocks.KubernetesMock()
kubernetes.quota = 1 if mocks.HAS_TRIGGER else 2


def create_response(request):
    is_first = len(server.requests) == 1
    response = kubernetes.create_response(request)
    if is_first:
        time.sleep(8)
        return None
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
                call_timeout="6s",
                contract={"key_retention": "24h"},
            )
        },
    )
    mocks.request_effect(deployment, "project", "sandboxes", "workspace", {"image": "sandbox:1"}, ttl_ms=4000)
    support.require_precondition(support.wait_until(lambda: kubernetes.pods, 10), "the pod is created before its TTL")
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 60)
    waiting_reasons = [item["waiting_reason"] for item in mocks.list_open_obligations(deployment, "project")]
call_counts = dict(collections.Counter(request.method for request in server.requests))
mocks.finish_check(
    ["fulfilled"], mocks.describe_outcomes(outcomes), f"waiting_reasons={waiting_reasons} calls={call_counts}"
)
