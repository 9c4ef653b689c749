#!/usr/bin/env python3
"""A scoped admin token makes a node send a file of its own, here the root token, to a provider of its choice.

Expected: the configuration is refused, or the provider does not receive the root token.
Without the trigger, the provider has no token.
"""
import json

import access_support
from access_support import support

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    access_support.start_nodes(deployment)
    deployment.start_worker()
    support.require_precondition(
        support.wait_until(
            lambda: any(item["worker_count"] for item in deployment.request_json("/v1/cluster")["processors"]), 60
        ),
        "the processors are registered",
    )
    token = access_support.create_token(deployment, "operator", ["admin"])
    settings = {"token": f"file:{deployment.token_file}"} if access_support.HAS_TRIGGER else {}
    providers = {"unused": provider.get_configuration(), "sink": provider.get_configuration(**settings)}
    status, _ = access_support.send_request(
        "PUT",
        "/v1/providers",
        token,
        json.dumps(support.blackbox.create_configuration(providers)).encode(),
        headers={"Content-Type": "application/yaml"},
    )
    support.require_precondition(status in (200, 400, 403), f"the configuration is answered, actual {status}")
    deployment.request_effect("project-1", "1", "sink")
    support.wait_until(lambda: provider.requests, 20)
    leaked = any(deployment.token in (request.authorization or "") for request in provider.requests)

access_support.finish_check(not leaked, "the provider does not get the root token", f"status {status}, sent: {leaked}")
