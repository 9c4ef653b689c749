#!/usr/bin/env python3
"""An obligation is never sent to a healthy HTTPS provider whose handshake takes over half of `call_timeout`.

docs/guarantees.md#progress: obligations settle while the provider answers.

1. `call_timeout` is 4 s. The provider's TLS handshake takes 2.2 s, as on a slow link, and it then answers at once.
2. One obligation is recorded.

Expected: it is fulfilled within 40 s, at the latest by a retry on the connection that the first call has opened.
Without the trigger, the handshake takes 0.5 s.
"""
import ssl
import sys
import time

sys.dont_write_bytecode = True
import connectors_support
from connectors_support import HAS_TRIGGER, support

HANDSHAKE_DELAY_S = 2.2 if HAS_TRIGGER else 0.5


class TlsProvider(support.ScriptedProvider):
    handshake_count = 0

    def finish_request(self, request, client_address) -> None:
        time.sleep(HANDSHAKE_DELAY_S)
        with context.wrap_socket(request, server_side=True) as connection:
            self.handshake_count += 1
            super().finish_request(connection, client_address)


with support.create_deployment() as deployment:
    tls_directory = deployment.directory / "tls"
    deployment.start_command(["certificates", "--output", str(tls_directory), "provider=127.0.0.1"]).wait(60)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_directory / "provider.pem", tls_directory / "provider-key.pem")
    provider = TlsProvider()
    configuration = provider.get_configuration(
        url=f"https://127.0.0.1:{provider.server_port}/effects",
        ca_file=str(tls_directory / "ca.pem"),
        call_timeout="4s",
    )
    connectors_support.start_node_and_worker(deployment, {"payments": configuration})
    connectors_support.request_effect(deployment, "billing", "payments", "customer", 500)
    outcomes = connectors_support.wait_for_outcomes(deployment, "billing", 1, 40)
    details = [item["waiting_detail"] for item in connectors_support.list_open_obligations(deployment, "billing")]
connectors_support.finish_check(
    ["fulfilled"],
    connectors_support.describe_outcomes(outcomes),
    f"{provider.handshake_count} handshakes, {len(provider.requests)} requests, {details}",
)
