#!/usr/bin/env python3
"""`surety processors rerun ... | head` abandons the rerun part of the way, prints no error and exits with 0.

Steps, on one node:
1. Each of 100 streams gets 80 events, whose obligations stay open because the providers are paused. One event of each
   stream has an obligation at "payments", and the others at "chat".
2. The obligations at "payments" are cancelled.
3. `surety processors rerun billing --since ... | head -n 5` selects those 100 events, and prints the others as refused.

Expected: if the command exits with 0, each of the 100 events is run again.
Without the trigger, the output is piped to `cat`.
"""
import subprocess

import undo_support
from undo_support import support

STREAM_COUNT = 100
PROCESS = 'context.recordObligation(Obligation.of(event.data().path("provider").asText(), "customer", Map.of()));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration(), "chat": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)
    for name in ("payments", "chat"):
        deployment.request_json(f"/v1/providers/{name}/pause", {})
    streams = [f"project-{index}" for index in range(STREAM_COUNT)]
    events = [
        {"id": f"invoice-{index}", "type": "invoice", "data": {"provider": "chat" if index else "payments"}}
        for index in range(80)
    ]
    for stream in streams:
        deployment.request_json(f"/v1/streams/{stream}/events", events)
    for stream in streams:
        deployment.wait_until_processed(stream)
    totals = undo_support.run_cli(deployment, "processors", "cancel-obligations", "billing", "--provider", "payments")[
        -1
    ]
    support.require_precondition(totals["applied_count"] == STREAM_COUNT, "100 obligations are cancelled")

    rerun = deployment.start_command(
        ["processors", "rerun", "billing", "--since", "2020-01-01", *deployment.get_connection_options()],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    reader = subprocess.Popen(
        ["head", "-n", "5"] if undo_support.HAS_TRIGGER else ["cat"], stdin=rerun.stdout, stdout=subprocess.DEVNULL
    )
    rerun.stdout.close()
    exit_code = rerun.wait(90)
    reader.wait(10)
    print(f"exit code {exit_code}, standard error {rerun.stderr.read()!r}")
    for stream in streams:
        deployment.wait_until_processed(stream)
    rerun_count = len(undo_support.run_cli(deployment, "obligations", "list", "--provider", "payments"))

support.blackbox.finish(
    exit_code != 0 or rerun_count == STREAM_COUNT,
    f"events run again by a command that exits with {exit_code}: expected {STREAM_COUNT}, actual {rerun_count}",
)
