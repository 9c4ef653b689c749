#!/usr/bin/env python3
"""A processor passes the body of a webhook on with Jackson's @JsonRawValue, in an emitted event and in a payload. One
webhook has an empty body. The provider is paused, so that the obligation stays open.

Expected: the event fails, or its output is valid JSON. `surety read` of the stream and the cluster-wide
`surety obligations list` work in either case. Without the trigger, the body is valid JSON.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "webhooks", start = StartPosition.EARLIEST, eventTypes = "webhook.received")
public class WebhookProcessor implements Processor {
  record Webhook(String vendor, @JsonRawValue String body) {}

  public void process(Event event, ProcessorContext context) {
    var webhook = new Webhook("acme", event.data().get("body").asText());
    context.emitEvent("webhook.accepted", webhook);
    context.recordObligation(Obligation.of("keyed", "relay", webhook));
  }
}"""


def is_processed() -> bool:
    status = deployment.request_json("/v1/streams/project-1")["processors"][0]
    return not status["lag"] or bool(status["failure"])


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors_support.wait_until_connected(
        deployment, [processors_support.start_worker(deployment, deployment.compile_class(SOURCE))]
    )
    scenario.require_precondition(
        deployment.run_command("providers", "pause", "keyed").returncode == 0, "the provider is paused"
    )
    deployment.append_event(
        "project-1", "webhook-1", "webhook.received", {"body": "" if scenario.HAS_TRIGGER else "{}"}
    )
    scenario.require_precondition(scenario.wait_until(is_processed, 30), "the event is processed or fails within 30 s")
    deployment.append_event("project-1", "note-1", "note.added", {})
    results = {
        " ".join(arguments): deployment.run_command(*arguments)
        for arguments in (("read", "project-1"), ("obligations", "list"))
    }
errors = {command: result.stderr.strip() for command, result in results.items() if result.returncode}
scenario.finish_check(not errors, f"expected both commands to succeed, actual errors={errors}", {})
