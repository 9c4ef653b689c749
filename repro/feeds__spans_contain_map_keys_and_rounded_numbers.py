#!/usr/bin/env python3
"""The SDKs' own conversion errors must not put parts of an event's data into spans.

Steps, on one node with --otlp-endpoint. Each processor only parses its event, and throws nothing by itself.
1. Java and TypeScript get a map from email addresses to integers, in which one value is text.
2. Python gets an amount that a float would round.

Expected: no span has an address or the amount. Without the trigger, the data is valid.
"""
import http.server
import threading
import time

import sdks_support
from sdks_support import HAS_TRIGGER, blackbox, require_precondition, support, wait_until

COLLECTOR_PORT = support.API_PORT + 18
SOURCES = {
    "java": """
@ProcessorSpec(id = "java", start = StartPosition.EARLIEST, eventTypes = "java")
public class Payouts implements Processor {
  record Payout(Map<String, Long> shares) {}

  public void process(Event event, ProcessorContext context) {
    event.dataAs(Payout.class);
  }
}""",
    "typescript": """
import { defineProcessor, runWorker } from '@surety/sdk';
import { z } from 'zod';

const Payout = z.object({ shares: z.record(z.string(), z.int()) });
await runWorker([defineProcessor({
  id: 'typescript', start: 'earliest', eventTypes: ['typescript'], process(event) { event.parseData(Payout); },
})]);
""",
    "python": """
from pydantic import BaseModel
from surety import processor, run_worker

class Payout(BaseModel):
    amount: float

@processor(id="python", start="earliest", event_types=["python"])
async def payouts(event, context):
    event.parse_data(Payout)

run_worker([payouts])
""",
}
VALUES = {"java": "ada@example.com", "typescript": "grace@example.com", "python": "4242424242.424242424242"}
exports: list[bytes] = []


class CollectorHandler(blackbox.ProviderHandler):
    def do_POST(self) -> None:
        exports.append(self.read_body())
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


def format_data(language: str) -> str:
    if language == "python":
        return '{"amount":%s}' % (VALUES[language] if HAS_TRIGGER else "0.5")
    return '{"shares":{"%s":%s}}' % (VALUES[language], '"half"' if HAS_TRIGGER else "1")


with support.create_deployment() as deployment:
    collector = http.server.ThreadingHTTPServer(("127.0.0.1", COLLECTOR_PORT), CollectorHandler)
    collector.daemon_threads = True
    threading.Thread(target=collector.serve_forever, daemon=True).start()
    start_node = deployment.start_node
    deployment.start_node = lambda *values: start_node(*values, "--otlp-endpoint", f"http://127.0.0.1:{COLLECTOR_PORT}")
    cluster = sdks_support.Cluster(deployment, 1)
    for language, source in SOURCES.items():
        sdks_support.Project(cluster, language, source).start_worker()
        event = '{"id":"1","type":"%s","data":%s}' % (language, format_data(language))
        status, _ = deployment.send_request(blackbox.get_events_path(language), event.encode())
        require_precondition(status == 200, f"the append returns 200, actual {status}")
    require_precondition(
        wait_until(lambda: all(f"process {language}".encode() in b"".join(exports) for language in SOURCES), 60),
        "each event's span is exported",
    )
    time.sleep(2)
    leaked_values = {language: value for language, value in VALUES.items() if value.encode() in b"".join(exports)}

sdks_support.finish_check(not leaked_values, f"expected no data in spans, actual {leaked_values}")
