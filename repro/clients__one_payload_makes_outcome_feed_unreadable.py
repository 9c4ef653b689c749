#!/usr/bin/env python3
"""Values that the node and the SDK accept make the CLI and the Java client fail with "not Surety's JSON".

1. A processor forwards an event's data as a raw payload. The data has the valid JSON number 1e9999999999.
   `surety outcomes` then fails for the whole cluster, for good, and so does the stream's `obligations list`.
2. It stores 1.0001 ^ 365 as an unrounded BigDecimal, and `surety processors state` fails.
3. It emits data that is nested 999 deep, and `surety read` fails for that stream, for good.

Expected: each command succeeds, as the HTTP API does; or the event fails and stores nothing.
Without the trigger: 1e99, 1.0001 ^ 30, and a depth of 200.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

SOURCE = """
@ProcessorSpec(id = "forwarder", start = StartPosition.EARLIEST, eventTypes = "received")
public class ForwardingProcessor implements Processor {
  record Payload(@JsonRawValue String body) {}

  public void process(Event event, ProcessorContext context) {
    switch (event.stream()) {
      case "payload" ->
          context.recordObligation(Obligation.of("webhooks", "customer", new Payload(new String(event.dataBytes()))));
      case "state" ->
          context.set(StateKey.of("factor", BigDecimal.class), new BigDecimal("1.0001").pow(event.data().asInt()));
      default -> {
        Object data = 1;
        for (int depth = 0; depth < event.data().asInt(); depth++) {
          data = List.of(data);
        }
        context.emitEvent("nested", data);
      }
    }
  }
}"""
DATA_BY_STREAM = (
    {"payload": "1e9999999999", "state": "365", "nested": "999"}
    if HAS_TRIGGER
    else {"payload": "1e99", "state": "30", "nested": "200"}
)
COMMANDS = (
    "outcomes",
    "obligations list --stream payload --state all",
    "processors state state forwarder",
    "read nested",
)

provider = support.ScriptedProvider()
with support.create_deployment() as deployment:
    deployment.start_nodes({"webhooks": provider.get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    deployment.append_event("warm-up", "1", "ignored")
    for stream, data in DATA_BY_STREAM.items():
        body = b'{"id":"1","type":"received","data":%s}' % data.encode()
        if deployment.send_request(blackbox.get_events_path(stream), body)[0] != 400:
            deployment.wait_until_processed(stream)
    support.require_precondition(
        support.wait_until(lambda: not deployment.request_json("/v1/obligations")["obligations"], 30),
        "the obligation settles within 30 s",
    )
    results = {command: deployment.run_command(*command.split()) for command in COMMANDS}
support.report_failures(
    [result.stderr.strip() for result in results.values() if result.returncode], "every command succeeded"
)
