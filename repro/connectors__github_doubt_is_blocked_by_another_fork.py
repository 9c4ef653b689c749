#!/usr/bin/env python3
"""The request for a pull request from acme:update-dependencies gets a 502 and has no effect.

A contributor then opens a pull request from their own fork, whose branch has the same name: alice:update-dependencies.

Expected: the lookup proves absence, and the obligation is fulfilled within 30 s with one pull request from acme's branch.
Without the trigger, the contributor's branch has another name.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

github = mocks.GitHubMock()


def create_response(request):
    if github.pull_requests:
        return github.create_response(request)
    github.add_pull_request(
        "alice:" + ("update-dependencies" if mocks.HAS_TRIGGER else "fix-typo"), "My change", "alice"
    )
    return mocks.encode_json(502, {"message": "Server Error"})


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "reviews": mocks.create_vendor_provider(
                deployment,
                "github",
                server.url,
                call_timeout="2s",
                contract={"request_lifetime": "3s", "lookup_lag": "1s"},
            )
        },
    )
    mocks.request_effect(
        deployment, "project", "reviews", "acme/shop", {"title": "Update", "branch": "update-dependencies"}
    )
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 30)
    messages = [
        deployment.request_json(f"/v1/obligations/{item['obligation_id']}")["evidence"][-1]["message"]
        for item in mocks.list_open_obligations(deployment, "project")
    ]
pull_request_count = sum(item["head"]["label"].startswith("acme:") for item in github.pull_requests)
mocks.finish_check((["fulfilled"], 1), (mocks.describe_outcomes(outcomes), pull_request_count), "; ".join(messages))
