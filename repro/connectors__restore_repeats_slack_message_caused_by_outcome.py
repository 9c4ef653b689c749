#!/usr/bin/env python3
"""After a restore, the Slack lookup for a message that an outcome causes stops before the forgotten message.

A processor posts a message once an order's sandbox is fulfilled. max_clock_skew is 5s instead of 1h, to shorten the wait.

1. The order is stored while the providers are paused. The node is stopped and backed up.
2. It runs on, and the message is posted. Colleagues then write 20 messages, which is more than one page of 15.
3. The backup is restored 8 s later, and the providers are resumed.

Expected: the channel has the message once, and the lookup reads back to it.
Without the trigger, the processor records the message together with the sandbox.
"""
import sys
import time

sys.dont_write_bytecode = True
import connectors_support as mocks
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

SOURCE = """
@ProcessorSpec(id = "order", start = StartPosition.EARLIEST, eventTypes = {"order.placed", Outcome.EVENT_TYPE})
public class OrderProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      context.recordObligation(Obligation.of("sandboxes", "sandbox", Map.of("event_id", "sandbox")));
    }
    if (event.outcome().map(outcome -> outcome.obligation().provider()).orElse("").equals("%s")) {
      context.recordObligation(Obligation.of("chat", "C0123", Map.of("payload", Map.of("text", "Your sandbox is ready"))));
    }
  }
}""" % (
    "sandboxes" if mocks.HAS_TRIGGER else ""
)
slack = mocks.SlackMock(page_size=15)
history_pages = []


def create_response(request):
    response = slack.create_response(request)
    if request.method == "GET":
        history_pages.append(str(response))
    return response


server = mocks.MockServer(create_response, support.PROVIDER_PORT + 1)


def start_node() -> None:
    cluster.launch_nodes([1], [])
    cluster.require_ready([1])


def settle_obligations() -> list[str]:
    for name in ("sandboxes", "chat"):
        cluster.resume_provider(name)
    require_precondition(
        wait_until(lambda: len(cluster.read_data("project", support.SETTLED)) == 2, 60), "both obligations settle"
    )
    return mocks.describe_outcomes(cluster.read_data("project", support.SETTLED))


with create_cluster() as cluster:
    cluster.write_providers(
        {
            **cluster.provider.get_configuration("sandboxes", contract=scenario.KEYLESS_CONTRACT),
            "chat": mocks.create_vendor_provider(
                cluster,
                "slack",
                server.url + "/api",
                call_timeout="2s",
                max_sender_pause="10s",
                max_clock_skew="5s",
                contract=scenario.KEYLESS_CONTRACT,
            ),
        }
    )
    start_node()
    cluster.start_workers(1, cluster.compile_class(SOURCE))
    for name in ("sandboxes", "chat"):
        cluster.request_json(f"/v1/providers/{name}/pause", {})
    cluster.append_event("project", "order", "order.placed")
    require_precondition(
        wait_until(lambda: cluster.read_data("project", support.RECORDED), 30), "the order is processed"
    )
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    start_node()
    settle_obligations()
    cluster.terminate_nodes([1])
    for index in range(20):
        slack.add_message(f"Remark {index}", user="UCOLLEAGUE")
    time.sleep(8)

    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    outcomes = settle_obligations()
keys = [message["metadata"]["event_payload"]["key"] for message in slack.messages if "metadata" in message]
is_found = any(keys[0] in page for page in history_pages)
mocks.finish_check((1, True), (len(keys), is_found), f"messages, and whether a lookup saw one; outcomes {outcomes}")
