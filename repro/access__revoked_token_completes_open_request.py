#!/usr/bin/env python3
"""A request whose headers arrived before its token was revoked is carried out afterwards, however much later.

Steps, on one node:
1. An admin token sends the headers of POST /v1/tokens, and an append token those of an append. Each then sends one
   space of its body every 5 s.
2. Both tokens are revoked. New requests with them get 401.
3. 70 s later, which is past the 60 s for a body, both send the rest of the body.

Expected: neither request takes effect: no new admin token exists, and the stream is empty.
Without the trigger, the requests start after the revocation.
"""
import contextlib
import http.client
import json
import time

import access_support
from access_support import support

SPACE_COUNT = 14


def start_request(path: str, token: str, document: dict) -> tuple[http.client.HTTPConnection, bytes]:
    body = json.dumps(document).encode()
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=20)
    connection.request(
        "POST",
        path,
        None,
        {
            **access_support.JSON_TYPE,
            "Authorization": f"Bearer {token}",
            "Content-Length": str(SPACE_COUNT + len(body)),
        },
    )
    return connection, body


def start_requests() -> list[tuple[http.client.HTTPConnection, bytes]]:
    return [
        start_request("/v1/tokens", tokens["operator"], {"name": "successor", "scopes": ["admin"]}),
        start_request("/v1/streams/project-1/events", tokens["producer"], {"id": "1", "type": "charge.requested"}),
    ]


def finish_request(connection: http.client.HTTPConnection, body: bytes) -> int:
    try:
        connection.sock.sendall(body)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0


with support.create_deployment() as deployment:
    access_support.start_nodes(deployment)
    tokens = {
        name: access_support.create_token(deployment, name, [scope])
        for name, scope in {"operator": "admin", "producer": "append"}.items()
    }
    requests = start_requests() if access_support.HAS_TRIGGER else []
    time.sleep(1)
    for name, token in tokens.items():
        support.require_precondition(
            deployment.run_command("tokens", "revoke", name).returncode == 0, "the revocation succeeds"
        )
        support.require_precondition(
            access_support.send_request("GET", "/v1/cluster/leaders", token)[0] == 401, "a new request gets 401"
        )
    requests = requests or start_requests()
    for _ in range(SPACE_COUNT):
        time.sleep(5)
        for connection, _ in requests:
            with contextlib.suppress(OSError):
                connection.sock.sendall(b" ")
    statuses = [finish_request(*request) for request in requests]
    names = [token["name"] for token in deployment.request_json("/v1/tokens")["tokens"]]
    event_count = len(deployment.read_stream("project-1"))
access_support.finish_check(
    not names and not event_count, "no token and no event", f"statuses {statuses}, tokens {names}, {event_count} events"
)
