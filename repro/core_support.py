"""Routes the peer connections of a cluster through loopback proxies, so that a check can cut single links."""
import contextlib
import socket
import threading
import time

from replication_support import Cluster, Node, support


class PeerLinks:
    """Must be created before the nodes start. A cut link delivers nothing until it is restored, like a black hole."""

    def __init__(self, cluster: Cluster) -> None:
        self.cut_directions: set[tuple[str, str]] = set()
        for source_index, source in enumerate(cluster.nodes):
            addresses = []
            for target_index, target in enumerate(cluster.nodes):
                host, port = (
                    "127.0.0.1" if source is target else f"127.0.1.{source_index + 1}",
                    support.PEER_PORT + target_index,
                )
                addresses.append(f"{target.name}={host}:{port}")
                if source is not target:
                    arguments = (socket.create_server((host, port)), source.name, target.name)
                    threading.Thread(target=self.accept_connections, args=arguments, daemon=True).start()
            source.peers = ",".join(addresses)

    def cut_link(self, first: Node, second: Node) -> None:
        self.cut_directions |= {(first.name, second.name), (second.name, first.name)}

    def restore_links(self) -> None:
        self.cut_directions = set()

    def accept_connections(self, listener: socket.socket, source_name: str, target_name: str) -> None:
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
                for arguments in (
                    (client, server, (source_name, target_name)),
                    (server, client, (target_name, source_name)),
                ):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()
            del client

    def copy_bytes(self, reader: socket.socket, writer: socket.socket, direction: tuple[str, str]) -> None:
        with contextlib.suppress(OSError):
            while True:
                chunk = reader.recv(1 << 16)
                while direction in self.cut_directions:
                    time.sleep(0.01)
                if not chunk:
                    break
                writer.sendall(chunk)
        with contextlib.suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)
