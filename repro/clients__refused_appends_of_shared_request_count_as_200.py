#!/usr/bin/env python3
"""Two of three nodes are killed. The third then refuses an append in /v1/appends, which the Java client uses under load.

Expected: some series of /metrics counts the 503. Without the trigger, the append uses its stream's own route.
"""
import http.client
import json
import re
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

with support.create_deployment() as deployment:
    deployment.start_nodes({}, node_count=3)
    while len(deployment.nodes) > 1:
        deployment.nodes.pop()["child"].kill()
    events = [{"id": "event-1", "type": "note"}]
    path, body = (
        ("/v1/appends", [{"stream": "project", "events": events}])
        if HAS_TRIGGER
        else ("/v1/streams/project/events", events)
    )
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=60)
    headers = {"Authorization": f"Bearer {deployment.token}", "Content-Type": "application/json"}
    connection.request("POST", path, json.dumps(body), headers)
    support.require_precondition(b'"status":503' in connection.getresponse().read(), "the append gets 503")
    connection.request("GET", "/metrics", headers=headers)
    metrics = connection.getresponse().read().decode()
series = [
    line for line in metrics.splitlines() if re.search("append|/events", line) and re.search(r"_(count|total)\{", line)
]
support.blackbox.finish(any('"503"' in line for line in series), f"the series about appends are {series}")
