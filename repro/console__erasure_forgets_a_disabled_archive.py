#!/usr/bin/env python3
"""The status of an erasure must not say that no archive has the data after that archive was disabled.

Without the trigger, the archive stays enabled.
"""
import user_support
from user_support import support

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    user_support.enable_archive(deployment)
    deployment.append_event("customer-42", "1", "noted")
    user_support.run_cli(deployment, "streams", "erase", "customer-42", "--yes", "--wait")
    if user_support.HAS_TRIGGER:
        user_support.run_cli(deployment, "archive", "disable")
    state = deployment.request_json("/v1/erasures")["erasures"][0]["archive_state"]
support.blackbox.finish(state not in ("none", "removed"), f"expected an archive_state with data, actual {state}")
