#!/usr/bin/env python3
"""One node that cannot reach a provider with a low `concurrency` keeps its leaders, and stops the whole cluster's calls.

1. Three nodes call a provider with `concurrency: 1` for 10 events/s. node-2 reaches it through a proxy.
2. That proxy discards all bytes from now on. The other nodes still reach the provider.

Expected: node-2 loses its leaders, and most of the events of the next 45 s have their effect by then.
Without the trigger, the provider has no `concurrency`. Option: --concurrency N.
"""
import contextlib
import os
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from effects_support import scenario, support

PROXY_HOST = "127.0.2.1"
CONCURRENCY = int(sys.argv[sys.argv.index("--concurrency") + 1]) if "--concurrency" in sys.argv else 1
cut_signal = threading.Event()


def copy_bytes(reader: socket.socket, writer: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while chunk := reader.recv(1 << 16):
            if not cut_signal.is_set():
                writer.sendall(chunk)
    with contextlib.suppress(OSError):
        writer.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", support.PROVIDER_PORT))
        for arguments in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


scenario.prepare_check()
threading.Thread(
    target=run_proxy, args=[socket.create_server((PROXY_HOST, support.PROVIDER_PORT))], daemon=True
).start()
with scenario.create_deployment() as deployment:
    for name, address in {"node-1": "127.0.0.1", "node-2": PROXY_HOST, "node-3": "127.0.0.1"}.items():
        hosts_file = deployment.directory / f"hosts-{name}"
        hosts_file.write_text(f"{address} mock.test\n127.0.0.1 localhost {socket.gethostname()}\n")
        java_options = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Djdk.net.hosts.file={hosts_file}"
        java_options += " -Dvertx.disableDnsResolver=true"  # Otherwise 0.2.0 ignores hosts_file and asks DNS.
        deployment.command_prefixes[name] = ["env", f"SURETY_JAVA_OPTS={java_options}"]
    settings = {"concurrency": CONCURRENCY} if scenario.HAS_TRIGGER else {}
    url = f"http://mock.test:{support.PROVIDER_PORT}/keyed"
    deployment.start_nodes(deployment.provider.get_configuration("keyed", url=url, **settings), 3)
    deployment.start_workers(1)
    load = scenario.Load(deployment, "project", 10, 300)
    load.run_warmup(5)
    deployment.wait_until_leader("node-2")
    cut_signal.set()
    previous_count = len(deployment.provider.effects)
    time.sleep(45)
    effect_count = len(deployment.provider.effects) - previous_count
    leader_count = sum(item["leader"] == "node-2" for item in deployment.request_json("/v1/cluster")["partitions"])
    load.stop_sending()
scenario.finish_check(
    effect_count >= 225,
    f"expected at least 225 of 450 effects; actual {effect_count}, leaders of node-2: {leader_count}",
    {},
)
