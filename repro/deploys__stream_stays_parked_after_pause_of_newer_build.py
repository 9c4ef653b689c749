#!/usr/bin/env python3
"""During a rolling deploy, a pause of the newer build's worker parks streams, which stay parked after it resumes.

Both builds have version 1, and the newer one adds a state field. Its worker is paused for less than the 3 s that
would close its connection. Meanwhile, the older build fails an event four times, because it may replace that field's object.
Expected: the stream continues when the worker resumes. With --without-trigger, the pause also closes the connection.
"""
import signal
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, find_processor, support
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = {"invoice"})
public class TestProcessor implements Processor {
  public record Account(String lastInvoice %s) {}
  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  @Override
  public void process(Event event, ProcessorContext context) {
    context.get(ACCOUNT);
    context.set(ACCOUNT, new Account(event.id() %s));
  }
}"""
# An attempt is void if the connection closes before a stream is parked.
STREAMS_BY_ATTEMPT = [[f"project-{attempt}-{index}" for index in range(6)] for attempt in range(8)]


def list_parked_streams(streams: list[str]) -> list[str]:
    statuses = {stream: deployment.request_json(f"/v1/streams/{stream}")["processors"][0] for stream in streams}
    return [stream for stream, status in statuses.items() if (status["failure"] or {}).get("parked")]


def wait_for_workers(worker_count: int) -> None:
    is_connected = wait_until(lambda: find_processor(deployment)["worker_count"] == worker_count, 60)
    require_precondition(is_connected, f"{worker_count} workers are connected")


with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    older = deployment.compile_class(SOURCE % ("", ""))
    newer = deployment.compile_class(SOURCE % (", Boolean feeCharged", ", true"))
    support.stop_process(deploy_version(deployment, older, 1))
    wait_for_workers(0)
    newer_worker = deploy_version(deployment, newer, 1)
    for stream in sum(STREAMS_BY_ATTEMPT, []):
        deployment.append_event(stream, "invoice-1", "invoice")
        deployment.wait_until_processed(stream)
    deployment.start_worker(older)
    for streams in STREAMS_BY_ATTEMPT if HAS_TRIGGER else STREAMS_BY_ATTEMPT[:1]:
        wait_for_workers(2)
        newer_worker.send_signal(signal.SIGSTOP)
        for stream in streams:
            deployment.append_event(stream, "invoice-2", "invoice")
        wait_until(lambda: list_parked_streams(streams), 5)
        if not HAS_TRIGGER:
            wait_for_workers(1)
        newer_worker.send_signal(signal.SIGCONT)
        time.sleep(1)
        wait_for_workers(2)
        wait_until(lambda: not list_parked_streams(streams), 10)
        if parked_streams := list_parked_streams(streams):
            break
blackbox.finish(not parked_streams, f"expected no parked stream beside the newer build; actual {parked_streams}")
