#!/usr/bin/env python3
"""`surety providers repin` fails with 403 for an admin token with a stream prefix, and repins nothing.

1. A doubt of the stream acme-1 is pinned to a URL that fails. The provider gets a new URL, so it waits as `outdated_settings`.
2. An operator whose admin token has the prefix "acme-" runs `providers repin`. No restore is involved.

Expected: exit code 0 and `fulfilled`, as on 0.2.0. Without the trigger, the token has no prefix.
"""
import subprocess
import sys

sys.dont_write_bytecode = True
import effects_support
from effects_support import blackbox, scenario, support

STREAM = "acme-1"


def handle_call(call: effects_support.Call) -> effects_support.Response:
    return None if call.path_prefix == "old" else effects_support.create_state_response("applied")


def is_outdated() -> bool:
    return effects_support.list_obligations(deployment, STREAM)[0].get("waiting_reason") == "outdated_settings"


scenario.prepare_check()
provider = effects_support.ScriptedProvider(handle_call)
with scenario.create_deployment() as deployment:
    contract = {"key_retention": "24h"}
    effects_support.start_deployment(deployment, {"payments": provider.get_configuration(contract, "old")})
    deployment.append_events(STREAM, [effects_support.create_event("charge", "payments")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 60), "the charge is sent")
    deployment.apply_providers({"payments": provider.get_configuration(contract, "new")})
    support.require_precondition(support.wait_until(is_outdated, 60), "the charge waits as outdated_settings")
    request = {"name": "acme", "scopes": ["admin"], **({"stream_prefix": "acme-"} if scenario.HAS_TRIGGER else {})}
    token_file = deployment.directory / "acme-token"
    token_file.write_text(deployment.request_json("/v1/tokens", request)["token"])
    options = ["--nodes", deployment.nodes[0]["url"], "--token-file", str(token_file)]
    repin = subprocess.run(
        [blackbox.LAUNCHER, "providers", "repin", "payments", *options], capture_output=True, text=True, timeout=60
    )
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, STREAM), 10)
scenario.finish_check(
    repin.returncode == 0 and outcomes == ["fulfilled"],
    f"expected exit code 0 and ['fulfilled']; actual {repin.returncode}, {outcomes}, {repin.stderr.strip()}",
    {},
)
