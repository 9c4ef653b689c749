#!/usr/bin/env python3
"""An http provider echoes its bearer token, which contains "/", "+" and "=", in a result and in a decline's message.

It uses the encodings that docs/reference/configuration.md lists, as common libraries write them:
- base64 of the Authorization header, and of a JSON document that contains the header
- percent-encoding that keeps "/" (Python's urllib.parse.quote), or has lowercase digits (.NET's HttpUtility.UrlEncode)
- JSON text that escapes "+" as \\u002B (.NET's System.Text.Json)

Expected: a reader of the stream cannot decode the token. Without the trigger, the provider echoes plain text.
"""
import base64
import json
import re
import sys
import urllib.parse

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

TOKEN = "q3Zx/8VbN1kLm+Tr7YwE0pAsDfGhJkLzXcVbNm4Q5u8="
CODECS = {
    "base64_header": (
        lambda text: base64.b64encode(text.encode()).decode(),
        lambda text: base64.b64decode(text).decode(),
    ),
    "base64_document": (
        lambda text: base64.b64encode(json.dumps({"authorization": text}).encode()).decode(),
        lambda text: base64.b64decode(text).decode(),
    ),
    "percent_with_slash": (urllib.parse.quote, urllib.parse.unquote),
    "percent_lowercase": (
        lambda text: re.sub("%..", lambda match: match[0].lower(), urllib.parse.quote(text, safe="")),
        urllib.parse.unquote,
    ),
    "json_unicode_escape": (lambda text: json.dumps(text).replace("+", "\\u002B"), json.loads),
}


def create_response(request):
    document = json.loads(request.body)
    echo = (CODECS[document["target"]][0] if mocks.HAS_TRIGGER else str)(request.headers["Authorization"])
    return mocks.encode_json(200, {"state": document["payload"]["payload"], "result": echo, "message": echo})


def contains_token(outcome):
    text = outcome.get("result") or outcome.get("message") or ""
    try:
        return TOKEN in text or TOKEN in CODECS[outcome["target"]][1](text)
    except ValueError:
        return False


server = mocks.MockServer(create_response)
with support.create_deployment() as deployment:
    token_file = deployment.directory / "provider-token"
    token_file.write_text(TOKEN)
    mocks.start_node_and_worker(
        deployment,
        {
            "hooks": {
                "connector": "http",
                "url": server.url,
                "token": f"file:{token_file}",
                "contract": {"key_retention": "24h"},
            }
        },
    )
    for name in CODECS:
        for state in ("applied", "declined"):
            mocks.request_effect(deployment, "project", "hooks", name, state)
    outcomes = mocks.wait_for_outcomes(deployment, "project", 2 * len(CODECS), 30)
support.require_precondition(len(outcomes) == 2 * len(CODECS), "every obligation settles")
leaks = [outcome["target"] for outcome in outcomes if contains_token(outcome)]
mocks.finish_check("0 outcomes hold the token", f"{len(leaks)} outcomes hold the token", ", ".join(sorted(set(leaks))))
