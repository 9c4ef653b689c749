#!/usr/bin/env python3
"""An account that sets only `rate_limit` keeps the `per_account` concurrency of the time when it was defined.

docs/reference/configuration.md#accounts: an account's entry "inherits the rest". docs/reference/scheduling.md: "Changes and pauses apply at once".

1. Provider `by-command` has per_account {concurrency: 8}, and the account acme {rate_limit: 100/s} in its file.
   The operator runs `providers limit by-command --per account --concurrency 1`.
2. Provider `by-file` has the same limit, and gets acme with `providers set-account`.
   The operator applies a file with per_account {concurrency: 1}.
3. Each provider gets 12 obligations of acme, for different targets. A call takes 300 ms.

Expected: at most 1 call of acme at a time, at each provider.
Without the trigger, acme sets no rate_limit.
"""
import collections
import json
import sys
import threading
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

ACCOUNT = {"rate_limit": "100/s"} if scenario.HAS_TRIGGER else {"connection_idle_timeout": "1s"}
lock = threading.Lock()
open_counts: collections.Counter = collections.Counter()
max_open_counts: collections.Counter = collections.Counter()


def handle_call(call: effects_support.Call) -> effects_support.Response:
    with lock:
        open_counts[call.path_prefix] += 1
        max_open_counts[call.path_prefix] = max(max_open_counts[call.path_prefix], open_counts[call.path_prefix])
    time.sleep(0.3)
    with lock:
        open_counts[call.path_prefix] -= 1
    return effects_support.create_state_response("applied")


def create_configuration(concurrency: int) -> dict:
    contract = {"key_retention": "24h"}
    return {
        "by-command": provider.get_configuration(
            contract, "by-command", per_account={"concurrency": 8}, accounts={"acme": ACCOUNT}
        ),
        "by-file": provider.get_configuration(contract, "by-file", per_account={"concurrency": concurrency}),
    }


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    effects_support.start_deployment(deployment, create_configuration(8))
    effects_support.run_operator_command(
        deployment, "providers", "limit", "by-command", "--per", "account", "--concurrency", "1"
    )
    effects_support.run_operator_command(deployment, "providers", "set-account", "by-file", "acme", json.dumps(ACCOUNT))
    support.require_precondition(
        deployment.apply_providers(create_configuration(1)).returncode == 0, "the file is applied"
    )
    time.sleep(2)
    deployment.append_events(
        "project",
        [
            effects_support.create_event(f"{name}-{index}", name, f"customer-{index}", account="acme")
            for name in ("by-command", "by-file")
            for index in range(12)
        ],
    )
    support.require_precondition(support.wait_until(lambda: len(provider.calls) >= 24, 60), "all requests arrive")
scenario.finish_check(
    max(max_open_counts.values()) == 1, f"expected at most 1 concurrent call; actual {dict(max_open_counts)}", {}
)
