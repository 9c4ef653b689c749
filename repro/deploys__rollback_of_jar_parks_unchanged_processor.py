#!/usr/bin/env python3
"""A rollback between two builds with equal state classes parks a stream, for a field that an earlier deploy removed.

Build 1 stores "coupon", build 2 removes that field, and build 3 only changes an unused constant. All have version 1.
Expected: after the rollback from 3 to 2, the event has its obligation. With --without-trigger, build 3 is never deployed.
With --versions, each build has its own version.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, find_processor, support
from support import require_precondition, wait_until

STREAM = "project-1"
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = TestProcessor.VERSION, eventTypes = {"invoice"})
public class TestProcessor implements Processor {
  static final int BUILD_NUMBER = %d;
  static final int VERSION = VERSION_VALUE;
  public record Account(String lastInvoice %s) {}
  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  @Override
  public void process(Event event, ProcessorContext context) {
    context.get(ACCOUNT);
    context.set(ACCOUNT, new Account(event.id() %s));
    context.recordObligation(Obligation.of("payments", "customer", Map.of()));
  }
}""".replace(
    "VERSION_VALUE", "BUILD_NUMBER" if "--versions" in sys.argv else "1"
)


def replace_worker(old_worker, class_directory: str):
    worker = deployment.start_worker(class_directory)
    require_precondition(wait_until(lambda: find_processor(deployment)["worker_count"] == 2, 60), "two workers connect")
    support.stop_process(old_worker)
    require_precondition(wait_until(lambda: find_processor(deployment)["worker_count"] == 1, 60), "one worker remains")
    return worker


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()}, 1)
    worker = deploy_version(deployment, deployment.compile_class(SOURCE % (1, ", String coupon", ', "WELCOME"')), 1)
    deployment.append_event(STREAM, "invoice-1", "invoice")
    deployment.wait_until_processed(STREAM)
    second_build = deployment.compile_class(SOURCE % (2, "", ""))
    worker = replace_worker(worker, second_build)
    if HAS_TRIGGER:
        worker = replace_worker(worker, deployment.compile_class(SOURCE % (3, "", "")))
        worker = replace_worker(worker, second_build)
    deployment.append_event(STREAM, "invoice-2", "invoice")
    failure = deployment.wait_until_processed(STREAM)["failure"]
    charge_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(charge_count == 2, f"expected 2 charges; actual {charge_count}, with the failure {str(failure)[:330]}")
