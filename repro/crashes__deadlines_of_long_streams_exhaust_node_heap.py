#!/usr/bin/env python3
"""Obligations that expire soon, in streams with long names, end a node with a heap of 256 MiB.

Steps:
1. A provider has a rate limit of 1/s.
2. In each of 30 streams with names of 1,000 bytes, one event records 9,000 obligations to one target.
3. All expire 150 s after the first event, so a rescan reads their deadlines from 60 s on.

Expected: no node exits in the first 130 s. Without the trigger, the names are short.
"""
import signal
import time

import crashes_support
from crashes_support import get_option, send_request, support

NAME_LENGTH = 1000 if crashes_support.HAS_TRIGGER else 10


def is_processed(stream: str) -> bool:
    status, document = send_request(deployment, "GET", f"/v1/streams/{stream}")
    return status == 200 and document["open_obligation_count"] > 0


with support.create_deployment() as deployment:
    signal.alarm(300)
    crashes_support.start_nodes(
        deployment, {"mail": support.ScriptedProvider().get_configuration(rate_limit="1/s")}, 256
    )
    crashes_support.start_processor(
        deployment,
        """
        var ttl = java.time.Duration.ofSeconds(event.data().asLong());
        for (int index = 0; index < 9000; index++) {
          context.recordObligation(Obligation.of("mail", "customer", Map.of("text", "Hello")).withTtl(ttl));
        }""",
    )
    expiry_time = time.monotonic() + 150
    for index in range(get_option("--count", 30)):
        stream = f"{index}-".ljust(NAME_LENGTH, "x")
        event = {"id": "1", "type": "work.requested", "data": round(expiry_time - time.monotonic())}
        send_request(deployment, "POST", f"/v1/streams/{stream}/events", event)
        support.require_precondition(
            support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or is_processed(stream), 30),
            "the event is processed",
        )
    exited_nodes = support.wait_until(
        lambda: crashes_support.list_exited_nodes(deployment), max(1, expiry_time - 20 - time.monotonic())
    )
    causes = [node["child"].log_file.read_text().splitlines()[-1] for node in exited_nodes]

support.blackbox.finish(not causes, f"exits: expected none, actual {causes}")
