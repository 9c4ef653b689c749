#!/usr/bin/env python3
"""`surety append` gets a file in which two lines have one id and different data, so that it can never be stored.

1. A JSON Lines file has 3,000 events. Line 2,500 repeats the id of line 2,400 with another amount.
2. `surety append` appends it to an empty stream.

Expected: the check of the whole input refuses the file, and nothing is stored. Without the trigger, line 2,500 has
an empty id instead.
"""
import json
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

events = [
    {"id": f"invoice-{line}", "type": "charge.requested", "data": {"amount_cents": line}} for line in range(1, 3001)
]
events[2499]["id"] = "invoice-2400" if HAS_TRIGGER else ""
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in events))
    command = deployment.run_command("append", "project", str(input_file))
    stored_count = len(deployment.read_stream("project"))

blackbox.finish(
    command.returncode == 1 and stored_count == 0,
    f"expected: exit code 1 and 0 events stored; actual: exit code {command.returncode}, {stored_count} stored, "
    f"message {command.stderr.strip().split('events.jsonl')[-1]!r}",
)
