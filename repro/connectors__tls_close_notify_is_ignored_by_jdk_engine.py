#!/usr/bin/env python3
"""With the JDK's TLS 1.3, a node ignores the provider's close_notify, so a complete 200 response times out.

1. The provider has a P-521 key, for which a node uses the JDK's TLS, as it does without BoringSSL.
2. Its response has no Content-Length. It ends it by an orderly TLS shutdown, which waits for the peer's close_notify.

Expected: the obligation is fulfilled within 20 s. Without the trigger, the key is P-256, and the node uses BoringSSL.
"""
import contextlib
import ssl
import subprocess
import sys

sys.dont_write_bytecode = True
import connectors_support
from connectors_support import HAS_TRIGGER, support

RESPONSE = b'HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n{"id":1}'


class TlsProvider(connectors_support.MockServer):
    def finish_request(self, request, client_address) -> None:
        with contextlib.suppress(OSError), context.wrap_socket(request, server_side=True) as connection:
            super().finish_request(connection, client_address)
            connection.unwrap()


with support.create_deployment() as deployment:
    certificate_file, key_file = str(deployment.directory / "provider.pem"), str(deployment.directory / "key.pem")
    subprocess.run(
        ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=provider", "-addext", "subjectAltName=IP:127.0.0.1"]
        + ["-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:{'P-521' if HAS_TRIGGER else 'P-256'}"]
        + ["-keyout", key_file, "-out", certificate_file],
        capture_output=True,
        check=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)
    provider = TlsProvider(lambda request: RESPONSE)
    configuration = {
        "connector": "http",
        "url": provider.url.replace("http:", "https:"),
        "ca_file": certificate_file,
        "call_timeout": "4s",
        "contract": {"key_retention": "24h"},
    }
    connectors_support.start_node_and_worker(deployment, {"payments": configuration})
    connectors_support.request_effect(deployment, "billing", "payments", "customer", 500)
    support.require_precondition(support.wait_until(lambda: provider.requests, 30), "a request arrives within 30 s")
    outcomes = connectors_support.wait_for_outcomes(deployment, "billing", 1, 20)
connectors_support.finish_check(
    ["fulfilled"], connectors_support.describe_outcomes(outcomes), f"{len(provider.requests)} requests got a 200"
)
