#!/usr/bin/env python3
"""Three nodes and two workers. The workers reach node-3 through a TCP proxy, its --advertise-url. The proxy is then closed,
like a firewall rule or a broken route between the workers and that node. Nodes, clients and the provider are not affected.

Expected: "Events are processed while a worker with the processor is connected": within 60 s, each of 96 acknowledged
events has its effect. Without the trigger, the proxy stays open.
"""
import contextlib
import socket
import threading

import processors_support
import scenario
import support

STREAMS = [f"project-{index}" for index in range(96)]
PROXY_PORT = support.API_PORT + 10
LIMIT_S = 60


class Proxy:
    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.sockets = [socket.create_server(("127.0.0.1", PROXY_PORT))]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self.sockets[0].accept()[0]
                server = socket.create_connection(("127.0.0.1", self.target_port))
                self.sockets += [client, server]
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                destination.sendall(content)
            destination.shutdown(socket.SHUT_WR)

    def close_sockets(self) -> None:
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()


def count_effects(event_id: str, timeout_s: float) -> int:
    def count_now() -> int:
        return sum((stream, event_id) in deployment.provider.effect_times for stream in STREAMS)

    processors_support.append_to_streams(deployment, STREAMS, scenario.create_request(event_id, "keyed", "customer"))
    scenario.wait_until(lambda: count_now() == len(STREAMS), timeout_s)
    return count_now()


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.write_providers(deployment.provider.get_configuration("keyed"))
    proxy_url = f"http://127.0.0.1:{PROXY_PORT}"
    deployment.nodes = [
        deployment.start_node(
            f"node-{index + 1}",
            support.API_PORT + index,
            support.format_peers(3),
            *(["--advertise-url", proxy_url] if index == 2 else []),
        )
        for index in range(3)
    ]
    scenario.require_precondition(deployment.wait_until_ready(60), "the nodes are ready within 60 s")
    proxy = Proxy(support.API_PORT + 2)
    workers = [
        deployment.start_command(
            [
                "worker",
                "--nodes",
                deployment.nodes[0]["url"],
                "--token-file",
                str(deployment.token_file),
                "--processors",
                f"{support.get_distribution_directory()}/examples/surety-examples.jar",
            ]
        )
        for _ in range(2)
    ]
    processors_support.wait_until_connected(deployment, workers)
    deployment.wait_until_leader("node-3")
    scenario.require_precondition(
        count_effects("before", 30) == len(STREAMS), "all streams are processed before the fault"
    )
    if scenario.HAS_TRIGGER:
        proxy.close_sockets()
    effect_count = count_effects("after", LIMIT_S)
    cluster = deployment.request_json("/v1/cluster")
    leader_count = sum(partition["leader"] == "node-3" for partition in cluster["partitions"])
    sick_reasons = [node.get("sick_reason") for node in cluster["nodes"]]
scenario.finish_check(
    effect_count == len(STREAMS),
    f"expected {len(STREAMS)} effects within {LIMIT_S} s, actual {effect_count}; "
    f"connected_workers={len(cluster['workers'])} leaders_on_node_3={leader_count} sick_reasons={sick_reasons}",
    {},
)
