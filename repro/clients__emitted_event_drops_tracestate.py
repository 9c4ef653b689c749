#!/usr/bin/env python3
"""An event has traceparent and tracestate. Its processor emits an event, for which it records an obligation.

Expected: the provider's request has both headers. Without the trigger, the obligation is recorded for the first event.
"""
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order.placed", "order.approved"})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("order.placed")) {
      context.emitEvent("order.approved", Map.of());
    } else {
      context.recordObligation(Obligation.of("billing", "customer", Map.of()));
    }
  }
}"""
TRACE = {"traceparent": f"00-{'1' * 32}-{'2' * 16}-01", "tracestate": "vendor=value"}
server = mocks.MockServer(lambda request: mocks.encode_json(200, {}))
with support.create_deployment() as deployment:
    deployment.start_nodes({"billing": {"connector": "http", "url": server.url, "contract": {"key_retention": "24h"}}})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.request_json(
        "/v1/streams/project/events",
        {"id": "1", "type": "order.placed" if mocks.HAS_TRIGGER else "order.approved", **TRACE},
    )
    support.require_precondition(support.wait_until(lambda: server.requests, 40), "the provider gets a request")
mocks.finish_check(TRACE, {name: server.requests[0].headers[name] for name in TRACE})
