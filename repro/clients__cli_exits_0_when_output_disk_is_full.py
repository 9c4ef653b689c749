#!/usr/bin/env python3
"""The CLI's standard output is a file that cannot be written completely.

1. One node stores 3,000 events.
2. `surety read STREAM --json` writes to a regular file with a size limit of 100 KiB (EFBIG), and to /dev/full (ENOSPC).
3. `surety tail` and `surety tokens create`, whose secret is shown once, write to /dev/full.

Expected: each command exits with 1, because its output is incomplete. Without the trigger, the output goes to a
regular file without a limit, and each command exits with 0 and a complete output.
"""
import resource
import subprocess
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support
import blackbox

EVENT_COUNT = 3000
FILE_SIZE_LIMIT_BYTES = 100 << 10


def limit_file_size() -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT_BYTES, FILE_SIZE_LIMIT_BYTES))


def run_with_output(arguments: list[str], output_path: str, **options) -> subprocess.CompletedProcess:
    with open(output_path, "wb") as output:
        return subprocess.run(
            [blackbox.LAUNCHER, *arguments, *deployment.get_connection_options()],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            timeout=60,
            **options,
        )


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deployment.request_json(
        "/v1/streams/export/events",
        [{"id": str(index), "type": "example", "data": index} for index in range(EVENT_COUNT)],
    )
    export_file = deployment.directory / "export.jsonl"
    results = {
        "read_to_limited_file": run_with_output(
            ["read", "export", "--json"], str(export_file), preexec_fn=limit_file_size if HAS_TRIGGER else None
        )
    }
    exported_count = export_file.read_bytes().count(b"\n")
    output_path = "/dev/full" if HAS_TRIGGER else str(deployment.directory / "output")
    results["read"] = run_with_output(["read", "export", "--json"], output_path)
    results["tail"] = run_with_output(["tail", "export", "--limit", "5"], output_path)
    results["tokens_create"] = run_with_output(["tokens", "create", "exporter", "--scopes", "read"], output_path)

exit_codes = {name: result.returncode for name, result in results.items()}
support.require_precondition(
    2 not in exit_codes.values(), f"the commands are valid: {[r.stderr for r in results.values()]}"
)
support.require_precondition((exported_count < EVENT_COUNT) == HAS_TRIGGER, "only the size limit truncates the export")
expected_code = int(HAS_TRIGGER)
blackbox.finish(
    set(exit_codes.values()) == {expected_code},
    f"expected: exit code {expected_code} for each command; actual: {exit_codes}, exported {exported_count} of "
    f"{EVENT_COUNT} records, standard error {''.join(result.stderr for result in results.values())!r}",
)
