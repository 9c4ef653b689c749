#!/usr/bin/env python3
"""A worker's fast clock reverses two builds that the metadata group has recorded in order, so a rollback drops a field.

docs/guarantees.md#deploys: the workers' clocks order a build only "until [the metadata group] lists" it.

1. Two of five nodes are paused. The metadata group keeps its quorum, and some partitions lose theirs.
2. An older and then a newer build of version 1 are deployed. The older one's host is 60 s ahead. The nodes resume.
3. The newer build stores a credit in each stream. After a rollback, the older build updates the same object.

Expected: each stream keeps its credit. With --without-trigger, every clock is right.
"""
import os
import pathlib
import signal
import struct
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


def start_worker(build: str, offset_s: int) -> subprocess.Popen:
    offset_file = deployment.directory / f"offset-{len(deployment.children)}"
    offset_file.write_bytes(struct.pack("q", offset_s))
    os.environ.update(LD_PRELOAD=str(library_file), CLOCK_OFFSET_FILE=str(offset_file))
    child = deployment.start_worker(build)
    del os.environ["LD_PRELOAD"]
    return child


with support.create_deployment() as deployment:
    library_file = deployment.directory / "clock_offset.so"
    source_file = pathlib.Path(support.__file__).with_name("clock_offset.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_file, source_file, "-ldl"], check=True)
    deployment.start_nodes({}, 5)
    all_nodes = deployment.nodes
    older = compile_processor(deployment, 1, ["invoice"], BODY % ("long count", ""))
    newer = compile_processor(deployment, 1, ["invoice"], BODY % ("long count, Long credit", ", 500L"))
    worker = deploy_version(deployment, compile_processor(deployment, 1, ["invoice"], ""), 1)
    append_invoices("0")
    paused_nodes = all_nodes[3:]
    for node in paused_nodes:
        node["child"].send_signal(signal.SIGSTOP)
    for build in (older, newer):
        support.stop_process(worker)
        worker = start_worker(build, 60 if HAS_TRIGGER and build == older else 0)
        deployment.nodes = all_nodes[:3]
        require_precondition(
            support.wait_until(lambda: "onnected" in worker.log_file.read_text(), 40), "the worker connects"
        )
        time.sleep(3)
        # This write proves that the metadata group has a quorum.
        run_cli(deployment, "tokens", "create", f"token-{worker.pid}", "--scopes", "read")
        deployment.nodes = all_nodes
    for node in paused_nodes:
        node["child"].send_signal(signal.SIGCONT)
    require_precondition(deployment.wait_until_ready(60), "five nodes are ready")
    append_invoices("1")
    require_precondition(not list_streams_without_credit(), "the newer build has stored each credit")
    deploy_version(deployment, older, 1, worker)
    append_invoices("2")
    lost = list_streams_without_credit()
blackbox.finish(not lost, f"expected a credit in each of {len(STREAMS)} streams; actual: none in {len(lost)}")
