#!/usr/bin/env python3
"""The repository acme/store was renamed to acme/shop. GitHub redirects the old name: 301 for a GET and 307 for a POST.

An obligation without a TTL names the old repository. refusal_timeout and doubt_timeout are 5 s.

Expected within 45 s: an outcome that agrees with the number of pull requests (fulfilled with one, or failed with none).
Without the trigger, the repository keeps its name.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

github = mocks.GitHubMock()


def create_response(request):
    if mocks.HAS_TRIGGER and request.path.startswith("/repos/acme/store/"):
        location = f"{server.url}/repositories/42/pulls"
        return mocks.encode_json(
            301 if request.method == "GET" else 307,
            {"message": "Moved Permanently", "url": location},
            b"Location: %s\r\n" % location.encode(),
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
                call_timeout="2s",
                refusal_timeout="5s",
                doubt_timeout="5s",
                contract={"request_lifetime": "3s", "lookup_lag": "1s"},
            )
        },
    )
    mocks.request_effect(deployment, "project", "reviews", "acme/store", {"title": "Update", "branch": "update"})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 45)
    reasons = [
        (item["waiting_reason"], item["expires_at"]) for item in mocks.list_open_obligations(deployment, "project")
    ]
mocks.finish_check(
    ["fulfilled" if github.pull_requests else "failed"],
    [item["outcome"] for item in outcomes],
    f"{len(server.requests)} requests; open: {reasons}",
)
