#!/usr/bin/env python3
"""Results with many small outputs end a node with a heap of 256 MiB.

Steps:
1. 400 streams each get one event at once.
2. For each, a processor emits 10,000 small events. With --timers it cancels 10,000 timers instead, and with --state it
   sets 5,000 keys. A result has under 100 kB.

Expected: no node exits, and every event is processed. Without the trigger, each event has 100 outputs.
"""
import signal
import sys

import crashes_support
from crashes_support import get_option, send_request, support

OUTPUT_COUNT = 10_000 if crashes_support.HAS_TRIGGER else 100
STREAMS = [f"project-{index}" for index in range(get_option("--count", 400))]
if "--timers" in sys.argv:
    OUTPUT = "context.cancelTimer(Integer.toString(index, 36));"
elif "--state" in sys.argv:
    OUTPUT = 'context.set(StateKey.of("k", Integer.class).forId(Integer.toString(index / 2, 36)), 1);'
else:
    OUTPUT = 'context.emitEvent("e", 1);'


def is_processed(stream: str) -> bool:
    status, document = send_request(deployment, "GET", f"/v1/streams/{stream}")
    return status == 200 and not any(processor["behind"] for processor in document["processors"])


def is_finished() -> bool:
    while STREAMS and is_processed(STREAMS[-1]):
        STREAMS.pop()
    return not STREAMS


with support.create_deployment() as deployment:
    signal.alarm(300)
    crashes_support.start_nodes(deployment, {"mail": support.ScriptedProvider().get_configuration()}, 256)
    crashes_support.start_processor(deployment, f"for (int index = 0; index < {OUTPUT_COUNT}; index++) {{ {OUTPUT} }}")
    items = [{"stream": stream, "events": [{"id": "1", "type": "work.requested"}]} for stream in STREAMS]
    support.require_precondition(send_request(deployment, "POST", "/v1/appends", items)[0] == 200, "the append works")
    support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or is_finished(), 120)
    actual = (len(crashes_support.list_exited_nodes(deployment)), len(STREAMS))

support.blackbox.finish(actual == (0, 0), f"(exited nodes, unprocessed streams): expected (0, 0), actual {actual}")
