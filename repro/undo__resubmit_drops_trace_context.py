#!/usr/bin/env python3
"""The request of a resubmitted obligation has no traceparent and no tracestate.

Steps, on one node:
1. The provider is paused. An event with a traceparent and a tracestate causes a charge.
2. An operator cancels the charge, resubmits it, and resumes the provider.

Expected: the provider's request has the event's trace id and tracestate.
Without the trigger, the charge is not cancelled and resubmitted.
"""
import undo_support
from undo_support import support

STREAM = "project-1"
TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736"
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("cents", 500)));'
received_headers = []


class RecordingHandler(support.ScriptedHandler):
    def do_POST(self) -> None:
        received_headers.append((self.headers["traceparent"], self.headers["tracestate"]))
        super().do_POST()


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.RequestHandlerClass = RecordingHandler
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    deployment.request_json("/v1/providers/payments/pause", {})
    deployment.request_json(
        f"/v1/streams/{STREAM}/events",
        {
            "id": "invoice-1",
            "type": "invoice",
            "data": {},
            "traceparent": f"00-{TRACE_ID}-00f067aa0ba902b7-01",
            "tracestate": "vendor=value",
        },
    )
    deployment.wait_until_processed(STREAM)
    if undo_support.HAS_TRIGGER:
        obligation_id = deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"]
        deployment.request_json(f"/v1/obligations/{obligation_id}/cancel", {})
        deployment.request_json(f"/v1/obligations/{obligation_id}/resubmit", {})
    deployment.request_json("/v1/providers/payments/resume", {})
    support.require_precondition(support.wait_until(lambda: received_headers, 30), "the provider gets a request")

traceparent, tracestate = received_headers[0]
support.blackbox.finish(
    TRACE_ID in (traceparent or "") and tracestate == "vendor=value",
    f"(traceparent, tracestate): expected the trace {TRACE_ID} and vendor=value, actual {received_headers[0]}",
)
