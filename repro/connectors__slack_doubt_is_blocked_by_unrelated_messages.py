#!/usr/bin/env python3
"""One Slack post in each of three channels gets a 503, and another bot writes in the channel during the doubt.

- emoji: the text is one emoji, and was not posted. The other bot writes "Build 7 passed".
- substring: the text "Deploy 1 ok" was not posted. The other bot writes "Deployment 42 failed after 10 s: webhook error".
- second_page: the text "Deploy finished" was posted with its key. The other bot writes 15 messages, one of them with the
  same text, so the posted message is on the second page of the history (15 messages a page).

Expected: each obligation settles within 30 s. docs/reference/connectors.md keeps a doubt only for a message "with the same words",
and the history holds the key of the third. By default the first two end as outcome_unknown without a message. With
`messages_never_deleted`, each is fulfilled with one message. Without the trigger, the other bot writes no message.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

CASES = {
    "emoji": ("\u2705", ["Build 7 passed"]),
    "substring": ("Deploy 1 ok", ["Deployment 42 failed after 10 s: webhook error"]),
    "second_page": ("Deploy finished", ["Deploy finished"] + ["Build passed"] * 14),
}
channels = {}
failed_cases = set()


def create_response(request):
    case = request.path.split("/")[1]
    if request.method == "GET" or case in failed_cases:
        return channels[case].create_response(request)
    failed_cases.add(case)
    if case == "second_page":
        channels[case].create_response(request)
    for text in CASES[case][1] if mocks.HAS_TRIGGER else []:
        channels[case].add_message(text, user="UOTHER", bot_id="BOTHER", app_id="AOTHER")
    return mocks.encode_json(503, {"ok": False, "error": "service_unavailable"})


def run_cases(**settings):
    """Returns the outcomes and the number of posted messages of each case."""
    channels.update({case: mocks.SlackMock(page_size=15) for case in CASES})
    failed_cases.clear()
    with support.create_deployment() as deployment:
        mocks.start_node_and_worker(
            deployment,
            {
                case: mocks.create_vendor_provider(
                    deployment,
                    "slack",
                    f"{server.url}/{case}/api",
                    call_timeout="2s",
                    contract={"request_lifetime": "3s", "lookup_lag": "1s"},
                    **settings,
                )
                for case in CASES
            },
        )
        for case, (text, _) in CASES.items():
            mocks.request_effect(deployment, case, case, "C0123ABCD", {"text": text})
        support.wait_until(lambda: all(deployment.read_data(case, support.SETTLED) for case in CASES), 30)
        return {
            case: (
                mocks.describe_outcomes(deployment.read_data(case, support.SETTLED)),
                sum("metadata" in message for message in channels[case].messages),
            )
            for case in CASES
        }


server = mocks.MockServer(create_response)
FULFILLED, UNKNOWN = (["fulfilled"], 1), (["failed/outcome_unknown"], 0)
expected = {"emoji": UNKNOWN, "substring": UNKNOWN, "second_page": FULFILLED}
actual = run_cases()
if actual != expected:
    mocks.finish_check(expected, actual, "by default")
actual = run_cases(messages_never_deleted=True)
mocks.finish_check({case: FULFILLED for case in CASES}, actual, "with messages_never_deleted")
