#!/usr/bin/env python3
"""A provider's certificate is for another host name.

Expected: the obligation's evidence names the certificate or the host name as the cause.
Without the trigger, the certificate is for 127.0.0.1, and the obligation is fulfilled.
"""
import re
import ssl
import subprocess
import sys

sys.dont_write_bytecode = True
import connectors_support as mocks
import support


class TlsServer(mocks.MockServer):
    def server_activate(self):
        self.socket = context.wrap_socket(self.socket, server_side=True)
        super().server_activate()


with support.create_deployment() as deployment:
    certificate_file, key_file = deployment.directory / "provider.pem", deployment.directory / "provider.key"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=provider",
            "-keyout",
            key_file,
            "-addext",
            "subjectAltName=" + ("DNS:other.invalid" if mocks.HAS_TRIGGER else "IP:127.0.0.1"),
            "-out",
            certificate_file,
        ],
        check=True,
        capture_output=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)
    server = TlsServer(lambda request: mocks.encode_json(200, {}))
    mocks.start_node_and_worker(
        deployment,
        {
            "billing": {
                "connector": "http",
                "url": server.url.replace("http", "https"),
                "ca_file": str(certificate_file),
                "contract": {"key_retention": "24h"},
            }
        },
    )
    mocks.request_effect(deployment, "project", "billing", "customer", {})
    outcomes = mocks.wait_for_outcomes(deployment, "project", 1, 10)
    server.shutdown()  # a handshake during the interpreter's exit can crash it
    if outcomes:
        mocks.finish_check([] if mocks.HAS_TRIGGER else ["fulfilled"], mocks.describe_outcomes(outcomes))
    obligation_id = mocks.list_open_obligations(deployment, "project")[0]["obligation_id"]
    message = deployment.request_json(f"/v1/obligations/{obligation_id}")["evidence"][-1]["message"]
support.blackbox.finish(
    bool(re.search("(?i)certificate|host ?name|alternative name", message)), f"the evidence is: {message}"
)
