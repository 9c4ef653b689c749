#!/usr/bin/env python3
"""Streams with long names that wait for a worker end a node with a heap of 256 MiB.

Steps:
1. Three processors are registered, and their worker is killed.
2. 150,000 streams with names of 1,000 bytes each get one event.

Expected: no node exits. Without the trigger, no processor declares the events' type.
"""
import crashes_support
from crashes_support import get_option, send_request, support

EVENT = {"id": "1", "type": "work.requested" if crashes_support.HAS_TRIGGER else "note.added"}
SOURCE = """
@ProcessorSpec(id = "processor-%d", start = StartPosition.LATEST, eventTypes = "work.requested")
public class TestProcessor implements Processor {
  @Override
  public void process(Event event, ProcessorContext context) {}
}"""


def append_events(start: int) -> bool:
    items = [{"stream": f"{index}-".ljust(1000, "x"), "events": [EVENT]} for index in range(start, start + 1000)]
    status, document = send_request(deployment, "POST", "/v1/appends", items)
    support.require_precondition(status not in (400, 413), f"the request is valid: {document}")
    return status == 200 and all("offsets" in result for result in document["results"])


with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {}, 256)
    workers = [deployment.start_worker(deployment.compile_class(SOURCE % index)) for index in range(3)]
    support.require_precondition(
        support.wait_until(lambda: len(deployment.request_json("/v1/cluster")["processors"]) == 3, 60),
        "the processors are registered",
    )
    for worker in workers:
        worker.kill()
    for start in range(0, get_option("--count", 150_000), 1000):
        support.require_precondition(
            support.wait_until(lambda: crashes_support.list_exited_nodes(deployment) or append_events(start), 60),
            "the appends are acknowledged",
        )
        if crashes_support.list_exited_nodes(deployment):
            print(f"{start} streams have their event")
            break
    exited_nodes = support.wait_until(lambda: crashes_support.list_exited_nodes(deployment), 5)
    causes = [node["child"].log_file.read_text().splitlines()[-1] for node in exited_nodes]

support.blackbox.finish(not causes, f"exits: expected none, actual {causes}")
