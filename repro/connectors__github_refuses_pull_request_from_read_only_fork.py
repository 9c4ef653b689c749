#!/usr/bin/env python3
"""An obligation opens a pull request from a fork, "alice:fix", which the token can read and cannot write.

GitHub's maintainer_can_modify defaults to true, and it then answers 422 "fork_collab Fork collab can't be granted by
someone without permission" (sigmavirus24/github3.py#1031, PyGithub/PyGithub#1921, kubernetes/release#1414).
The payload sets maintainer_can_modify to false, in case the connector takes it from there.

Expected: fulfilled. docs/reference/connectors.md: "A branch in a fork is OWNER:BRANCH".
Without the trigger, the token can write to the fork. refusal_timeout is 15 s instead of 24 h, to show the final outcome.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

github = mocks.GitHubMock()


def create_response(request):
    if mocks.HAS_TRIGGER and request.method == "POST" and json.loads(request.body).get("maintainer_can_modify", True):
        return mocks.encode_json(
            422,
            {
                "message": "Validation Failed",
                "errors": [
                    {
                        "resource": "PullRequest",
                        "code": "custom",
                        "field": "fork_collab",
                        "message": "fork_collab Fork collab can't be granted by someone without permission",
                    }
                ],
            },
        )
    return github.create_response(request)


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment,
        {
            "reviews": mocks.create_vendor_provider(
                deployment,
                "github",
                server.url,
                refusal_timeout="15s",
                contract={"request_lifetime": "30s", "lookup_lag": "1s"},
            )
        },
    )
    mocks.request_effect(
        deployment,
        "project",
        "reviews",
        "acme/shop",
        {"title": "Fix", "branch": "alice:fix", "maintainer_can_modify": False},
    )
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 45)
mocks.finish_check(["fulfilled"], mocks.describe_outcomes(outcomes), f"{len(server.requests)} calls")
