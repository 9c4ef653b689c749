#!/usr/bin/env python3
"""A `providers apply` that changes only doubt_timeout ends a Retry-After, if the provider was ever resumed.

Expected: no call during the 60 s that the provider asked for. With --without-trigger, the provider was never resumed.
"""
import sys
import time

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, run_cli, support
from support import require_precondition, wait_until

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    provider.create_response = lambda request: support.encode_response(429, b"{}", b"Retry-After: 60\r\n")
    deployment.start_nodes({"payments": provider.get_configuration(rate_limit="200/s")})
    deployment.start_worker()
    if HAS_TRIGGER:
        run_cli(deployment, "providers", "resume", "payments")
    deployment.request_effect("project-1", "charge", "payments")
    require_precondition(wait_until(lambda: provider.requests, 30), "the first call arrives")
    time.sleep(2)
    result = deployment.apply_providers(
        {"payments": provider.get_configuration(rate_limit="200/s", doubt_timeout="23h")}
    )
    require_precondition(result.returncode == 0, "the file is applied")
    wait_until(lambda: len(provider.requests) > 1, 6)
    call_count = len(provider.requests) - 1
blackbox.finish(call_count == 0, f"expected 0 calls during the Retry-After; actual {call_count}")
