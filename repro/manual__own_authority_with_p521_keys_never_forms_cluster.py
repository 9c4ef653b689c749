#!/usr/bin/env python3
"""openssl creates an authority and the certificates of three nodes, as security.md requires of an authority of one's own:
ca.pem, ID.pem and ID-key.pem (unencrypted PKCS #8), for both server and client authentication. The keys are on the curve
P-521.

Expected: the nodes become ready, as they did on f51b94a. Without the trigger, the curve is P-384.
"""
import ssl
import subprocess
import urllib.request

import manual_support  # adds lib/ to the module path
import scenario
import support

CURVE = "P-521" if scenario.HAS_TRIGGER else "P-384"
KEY_OPTIONS = ["-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:{CURVE}"]


def create_certificate(name: str, *options: str) -> None:
    result = subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            *KEY_OPTIONS,
            "-nodes",
            "-subj",
            f"/CN={name}",
            "-keyout",
            f"{name}-key.pem",
            "-out",
            f"{name}.pem",
            *options,
        ],
        cwd=tls_directory,
        capture_output=True,
    )
    scenario.require_precondition(result.returncode == 0, f"openssl creates {name}.pem")


def is_ready() -> bool:
    context = ssl.create_default_context(cafile=str(tls_directory / "ca.pem"))
    try:
        return (
            urllib.request.urlopen(
                f"https://127.0.0.1:{support.API_PORT}/health/ready", timeout=2, context=context
            ).status
            == 200
        )
    except OSError:
        return False


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    tls_directory = deployment.directory / "tls"
    tls_directory.mkdir()
    create_certificate("ca", "-addext", "keyUsage=keyCertSign")
    for index in range(3):
        create_certificate(
            f"node-{index + 1}",
            "-CA",
            "ca.pem",
            "-CAkey",
            "ca-key.pem",
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "extendedKeyUsage=serverAuth,clientAuth",
        )
    deployment.write_providers(deployment.provider.get_configuration("keyed"))
    deployment.nodes = [
        deployment.start_node(
            f"node-{index + 1}", support.API_PORT + index, support.format_peers(3), "--tls", str(tls_directory)
        )
        for index in range(3)
    ]
    scenario.wait_until(lambda: is_ready() or deployment.list_exited_nodes(), 30)
    ready, exit_count = is_ready(), len(deployment.list_exited_nodes())
    warnings = [
        line[-110:]
        for line in deployment.nodes[0]["child"].log_file.read_text(errors="replace").splitlines()
        if "Refused a peer" in line
    ]
scenario.finish_check(ready, f"expected ready nodes, actual ready={ready} exits={exit_count} {warnings[:1]}", {})
