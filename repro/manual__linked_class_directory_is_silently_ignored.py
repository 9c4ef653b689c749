#!/usr/bin/env python3
"""A worker starts with `--processors EXAMPLES.jar,current`, where `current` is a symbolic link to a class directory with
the processor "billing". An event for that processor is appended.

Expected: the event has its effect, or the worker stops with a message. Without the trigger, the path is the directory itself.
"""
import manual_support
import scenario
import support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = "invoice.finalized")
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
  }
}"""

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    class_directory = manual_support.compile_sources(deployment, SOURCE)
    link = deployment.directory / "current"
    link.symlink_to(class_directory)
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    worker = deployment.start_worker(
        f"{support.get_distribution_directory()}/examples/surety-examples.jar,"
        f"{link if scenario.HAS_TRIGGER else class_directory}"
    )
    manual_support.wait_until_started(worker)
    scenario.wait_until(lambda: worker.poll() is not None or deployment.request_json("/v1/cluster")["processors"], 20)
    scenario.wait_until(worker.poll, 3)
    deployment.append_event("project-1", "invoice-1", "invoice.finalized", {})
    scenario.wait_until(lambda: deployment.provider.effects or worker.poll() is not None, 15)
    exit_status, effect_count = worker.poll(), len(deployment.provider.effects)
    started = [
        line.split("with the ")[-1]
        for line in worker.log_file.read_text(errors="replace").splitlines()
        if "Started" in line
    ]
scenario.finish_check(
    effect_count == 1 or bool(exit_status),
    "expected 1 effect or an exit of the worker, " f"actual effects={effect_count} exit_status={exit_status} {started}",
    {},
)
