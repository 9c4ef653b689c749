#!/usr/bin/env python3
"""An idle tail is open on node-1 when the other two nodes are killed.

Expected: a line at least every 5 s (8 s is allowed) until the node closes the tail. Without the trigger, no node is killed.
"""
import http.client
import sys
import time

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

with support.create_deployment() as deployment:
    deployment.start_nodes({}, node_count=3)
    deployment.append_event("project", "event-1", "note")
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=60)
    connection.request(
        "GET",
        "/v1/streams/project/events?from=1",
        headers={"Authorization": f"Bearer {deployment.token}", "Accept": "text/event-stream"},
    )
    response = connection.getresponse()
    support.require_precondition(response.status == 200, "the tail opens")
    for node in deployment.nodes[1:] if HAS_TRIGGER else []:
        node["child"].kill()
    times = [time.monotonic()]
    while times[-1] - times[0] < 16 and not response.isclosed():
        response.readline()
        times.append(time.monotonic())
gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
support.blackbox.finish(gap_s < 8, f"the longest time without a line is {gap_s:.1f} s")
