#!/usr/bin/env python3
"""The abort of a cancelled job is never sent to a healthy provider whose handshake takes over half of `call_timeout`.

docs/reference/configuration.md: "a later connection serves the retry". Here it always serves the lookup between two aborts.

1. `call_timeout` is 2 s. The provider's TLS handshake takes 1.2 s, and it then answers at once.
2. It accepts a job, which runs until it is aborted. After four polls, the operator cancels the obligation.

Expected: `expired` within 70 s. Without the trigger, the handshake takes 0.2 s.
"""
import contextlib
import ssl
import sys
import time

sys.dont_write_bytecode = True
import effects_support
from effects_support import scenario, support

HANDSHAKE_DELAY_S = 1.2 if scenario.HAS_TRIGGER else 0.2


class TlsProvider(effects_support.ScriptedProvider):
    def finish_request(self, request, client_address) -> None:
        time.sleep(HANDSHAKE_DELAY_S)
        with contextlib.suppress(OSError), context.wrap_socket(request, server_side=True) as connection:
            super().finish_request(connection, client_address)


def handle_call(call: effects_support.Call) -> effects_support.Response:
    return effects_support.create_state_response("aborted" if call.kind == "abort" else "pending")


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    tls_directory = deployment.directory / "tls"
    deployment.start_command(["certificates", "--output", str(tls_directory), "provider=127.0.0.1"]).wait(60)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_directory / "provider.pem", tls_directory / "provider-key.pem")
    provider = TlsProvider(handle_call)
    configuration = provider.get_configuration(
        {"key_retention": "24h", "lookup_lag": "0s", "abort": True},
        url=f"https://127.0.0.1:{provider.server_port}/effects",
        ca_file=str(tls_directory / "ca.pem"),
        call_timeout="2s",
    )
    effects_support.start_deployment(deployment, {"jobs": configuration})
    deployment.append_events("project", [effects_support.create_event("job", "jobs")])
    support.require_precondition(support.wait_until(lambda: len(provider.calls) >= 5, 90), "the job is polled")
    (job,) = effects_support.list_obligations(deployment, "project")
    effects_support.run_operator_command(deployment, "obligations", "cancel", job["obligation_id"])
    earlier_call_count = len(provider.calls)
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, "project"), 70)
calls = [call.kind for call in provider.calls[earlier_call_count:]]
scenario.finish_check(outcomes == ["expired"], f"expected ['expired']; actual {outcomes}, later calls {calls}", {})
