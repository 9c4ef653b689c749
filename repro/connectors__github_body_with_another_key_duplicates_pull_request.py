#!/usr/bin/env python3
"""Surety opens a pull request from the branch "release" twice, and the reply to the second request is lost.

Before the lookup, the second one's body is replaced by a copy of the first one's, with that one's hidden key comment.
In acme/open the pull request stays open, and in acme/closed it is closed.

Expected: each repository has two pull requests, and the second obligation is fulfilled or stays in doubt.
Without the trigger, the new body has no key comment.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

repositories = {state: mocks.GitHubMock() for state in ("open", "closed")}


def create_response(request):
    state = request.path.split("/")[3]
    pull_requests = repositories[state].pull_requests
    previous_count = len(pull_requests)
    response = repositories[state].create_response(request)
    if (previous_count, len(pull_requests)) == (0, 1):
        pull_requests[0]["state"] = "closed"
    elif (previous_count, len(pull_requests)) == (1, 2):
        pull_requests[0].update(
            state=state, body=pull_requests[1]["body"] if mocks.HAS_TRIGGER else "Release checklist"
        )
        return mocks.encode_json(502, {"message": "Server Error"})
    return response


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
    for state in [*repositories] * 2:
        mocks.request_effect(deployment, state, "reviews", f"acme/{state}", {"title": "Release", "branch": "release"})
    support.wait_until(
        lambda: all(len(deployment.read_data(state, support.SETTLED)) == 2 for state in repositories), 25
    )
    outcomes = {state: mocks.describe_outcomes(deployment.read_data(state, support.SETTLED)) for state in repositories}
support.require_precondition(all(outcomes.values()), "the first obligations settle")
actual = {
    state: {"pull_requests": len(repositories[state].pull_requests), "invalid": "failed/invalid" in outcomes[state]}
    for state in repositories
}
mocks.finish_check(
    {state: {"pull_requests": 2, "invalid": False} for state in repositories}, actual, f"outcomes={outcomes}"
)
