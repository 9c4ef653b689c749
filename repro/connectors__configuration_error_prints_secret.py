#!/usr/bin/env python3
"""`surety providers apply` gets two files in which a secret was pasted by mistake, each with a second mistake.

1. "token:SECRET: x" lacks the space after the first colon, and the line is repeated.
2. "file:SECRET" contains a NUL character, as text copied from a UTF-16 file does.

Expected: both are refused, and no error contains the secret.
Without the trigger, the line is not repeated and the value has no NUL character.
"""
import sys

sys.dont_write_bytecode = True
from connectors_support import HAS_TRIGGER, support

SECRET = "sk_test_51MadeUpValueForThisCheck"
HEAD = "providers:\n  payments:\n    connector: stripe\n    url: http://127.0.0.1:%d\n" % support.PROVIDER_PORT
LINES = [f"    token:{SECRET}: x\n" * (1 + HAS_TRIGGER), f'    token: "file:{SECRET}' + "\\0" * HAS_TRIGGER + '"\n']
failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    for lines in LINES:
        (file := deployment.directory / "changed.yaml").write_text(HEAD + lines)
        result = deployment.run_command("providers", "apply", str(file))
        support.require_precondition(result.returncode == 1, "the file is refused")
        if SECRET in result.stdout + result.stderr:
            failures.append(ascii(result.stderr.strip()))
support.report_failures(failures, "no error contains the secret")
