#!/usr/bin/env python3
"""`surety tokens generate > token` exits with 0 although the token was not written.

docs/reference/cli.md#connecting: "Output that cannot be written is a failure". Without the trigger, the output is writable.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

with open("/dev/full" if HAS_TRIGGER else "/dev/null", "w") as output:
    exit_code = subprocess.run(["bin/surety", "tokens", "generate"], stdout=output).returncode
expected_code = 1 if HAS_TRIGGER else 0
support.report_failures(
    [f"expected exit code {expected_code}, actual {exit_code}"] * (exit_code != expected_code), f"exit code {exit_code}"
)
