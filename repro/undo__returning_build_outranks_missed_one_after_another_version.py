#!/usr/bin/env python3
"""A build that returns after 8 builds of another version counts as newer than a missed one, so a rollback drops a field.

1. An older build of version 1 runs. Then 8 builds of version 2 connect, so the metadata group no longer lists it.
2. Two of five nodes are paused. A newer build of version 1 connects, and is rolled back to the older one.
3. The nodes resume. The newer build stores a credit in each stream. After a rollback, the older build updates the object.

Expected: each stream keeps its credit. With --without-trigger, no node is paused.
"""
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, run_cli, support
from support import require_precondition

STREAMS = [f"project-{index}" for index in range(64)]
BODY = """record Account(%s) {}
  var key = StateKey.of("account", Account.class);
  context.set(key, new Account(context.get(key).map(Account::count).orElse(0L) + 1%s));"""


def append_invoices(event_id: str) -> None:
    for stream in STREAMS:
        deployment.append_event(stream, event_id, "invoice")
    for stream in STREAMS:
        require_precondition(not deployment.wait_until_processed(stream)["failure"], "no event fails")


def list_streams_without_credit() -> list[str]:
    path = "/v1/streams/%s/processors/billing/state"
    return [stream for stream in STREAMS if "credit" not in deployment.request_json(path % stream)["state"]["account"]]


def start_recorded_worker(build: str) -> subprocess.Popen:
    child = deployment.start_worker(build)
    deployment.nodes = all_nodes[:3]
    require_precondition(support.wait_until(lambda: "onnected" in child.log_file.read_text(), 40), "a worker connects")
    time.sleep(3)
    # This write proves that the metadata group has a quorum.
    run_cli(deployment, "tokens", "create", f"token-{child.pid}", "--scopes", "read")
    deployment.nodes = all_nodes
    return child


with support.create_deployment() as deployment:
    deployment.start_nodes({}, 5)
    all_nodes = deployment.nodes
    older = compile_processor(deployment, 1, ["invoice"], BODY % ("long count", ""))
    newer = compile_processor(deployment, 1, ["invoice"], BODY % ("long count, Long credit", ", 500L"))
    worker = deploy_version(deployment, older, 1)
    append_invoices("0")
    support.stop_process(worker)
    workers = [
        deployment.start_worker(compile_processor(deployment, 2, ["invoice"], f"event.id().repeat({index});"))
        for index in range(8)
    ]
    require_precondition(
        support.wait_until(lambda: all("onnected" in each.log_file.read_text() for each in workers), 40), "8 connect"
    )
    time.sleep(3)
    paused_nodes = all_nodes[3:] if HAS_TRIGGER else []
    for node in paused_nodes:
        node["child"].send_signal(signal.SIGSTOP)
    for worker in workers:
        worker.kill()
    support.stop_process(start_recorded_worker(newer))
    worker = start_recorded_worker(older)
    for node in paused_nodes:
        node["child"].send_signal(signal.SIGCONT)
    require_precondition(deployment.wait_until_ready(60), "five nodes are ready")
    append_invoices("1")
    worker = deploy_version(deployment, newer, 1, worker)
    append_invoices("2")
    require_precondition(not list_streams_without_credit(), "the newer build has stored each credit")
    deploy_version(deployment, older, 1, worker)
    append_invoices("3")
    lost = list_streams_without_credit()
blackbox.finish(not lost, f"expected a credit in each of {len(STREAMS)} streams; actual: none in {len(lost)}")
