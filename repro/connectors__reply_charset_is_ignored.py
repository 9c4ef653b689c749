#!/usr/bin/env python3
"""An `http` provider states the charset of its replies: a result in ISO-8859-1, and a 200 with "state":"declined" in UTF-16.

Expected: the result is recorded as sent or is omitted, and the decline is not fulfilled.
Without the trigger, both replies are UTF-8.
"""
import json
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

REPLIES = {
    "invoice": ("iso-8859-1", {"state": "applied", "result": {"file": "Müller.pdf"}}),
    "charge": ("utf-16", {"state": "declined"}),
}


def create_response(request):
    charset, document = REPLIES[json.loads(request.body)["target"]]
    charset = charset if mocks.HAS_TRIGGER else "utf-8"
    response = support.encode_response(200, json.dumps(document, ensure_ascii=False).encode(charset))
    return response.replace(b"application/json", b"application/json; charset=" + charset.encode())


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    mocks.start_node_and_worker(
        deployment, {"billing": {"connector": "http", "url": server.url, "contract": {"key_retention": "24h"}}}
    )
    for target in REPLIES:
        mocks.request_effect(deployment, target, "billing", target, {})
    invoices, charges = (mocks.wait_for_outcomes(deployment, target, 1, 15) for target in REPLIES)
support.require_precondition(len(server.requests) >= 2, "both requests reach the provider")
support.report_failures(
    [
        f"the recorded result is {item['result']!a}"
        for item in invoices
        if item.get("result") not in (None, REPLIES["invoice"][1]["result"])
    ]
    + ["the declined charge is recorded as fulfilled" for item in charges if item["outcome"] == "fulfilled"],
    "no reply is misread",
)
