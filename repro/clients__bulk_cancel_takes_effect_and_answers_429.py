#!/usr/bin/env python3
"""An operator's bulk action runs while slow readers hold the node's budget for responses.

1. One node has 2,000 open obligations of a paused provider.
2. Clients request pages of a stream of large events and do not read the responses, until the node answers such
   reads with 429. The node allows 60 s for the transfer of a page.
3. The operator sends POST /v1/processors/relay/cancel?limit=2000, as the CLI does.

Expected: either 200, or 429 and all 2,000 obligations still open, because a 429 stores nothing.
Without the trigger there are no slow readers.
"""
import socket
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

OBLIGATION_COUNT = 2000
readers: list[socket.socket] = []


def start_slow_read(record_count: int) -> bool:
    """Returns whether the node has started a response with the status 200."""
    reader = socket.socket()
    readers.append(reader)
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Ethernet's, for a send buffer of the usual size
    reader.settimeout(20)
    reader.connect(("127.0.0.1", support.API_PORT))
    reader.sendall(
        f"GET /v1/streams/large/events?limit={record_count} HTTP/1.1\r\nHost: localhost\r\n"
        f"Authorization: Bearer {deployment.token}\r\n\r\n".encode()
    )
    return reader.recv(12) == b"HTTP/1.1 200"


def count_open_obligations() -> int:
    return deployment.request_json("/v1/providers")["providers"][0]["open_count"]


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"keyed": provider.get_configuration()})
    deployment.start_worker()
    deployment.request_json("/v1/providers/keyed/pause", {})
    effects = [{"provider": "keyed", "target": str(index), "payload": {}} for index in range(100)]
    for index in range(OBLIGATION_COUNT // len(effects)):
        deployment.append_event("project", str(index), "effect.requested", {"effects": effects})
    support.require_precondition(
        support.wait_until(lambda: count_open_obligations() == OBLIGATION_COUNT, 60),
        "the obligations are recorded within 60 s",
    )
    for index in range(5):
        deployment.append_event("large", str(index), "example", "x" * 1_000_000)
    for record_count in (5, 1) if HAS_TRIGGER else ():
        while start_slow_read(record_count):
            support.require_precondition(len(readers) < 300, "300 slow readers exhaust the budget for responses")
    connection = blackbox.http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=30)
    connection.request(
        "POST",
        f"/v1/processors/relay/cancel?limit={OBLIGATION_COUNT}",
        "{}",
        {"Authorization": f"Bearer {deployment.token}", "Content-Type": "application/json"},
    )
    status = connection.getresponse().status
    for reader in readers:
        reader.close()
    cancelled_count = len(deployment.read_data("project", support.SETTLED))

support.require_precondition(status in (200, 429, 503), f"the action is valid, but its status is {status}")
blackbox.finish(
    status != 429 or cancelled_count == 0,
    f"expected: no obligation is cancelled if the status is 429; actual: status {status}, and {cancelled_count} of "
    f"{OBLIGATION_COUNT} obligations cancelled, with {len(readers)} slow readers",
)
