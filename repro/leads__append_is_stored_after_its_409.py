#!/usr/bin/env python3
"""A forwarded append gets 409 for its expected_offset, and a delayed earlier copy of it is stored afterwards.

Steps, on three nodes, with one empty stream in each partition that node-2 leads:
1. A client pipelines two appends for each stream. The second, with expected_offset=1, reaches node-1 first and is forwarded.
2. The connection that carries it from node-1 to node-2 becomes very slow. A proxy delays its bytes, and changes nothing.
3. node-2 is paused for 1.8 s and loses its partitions. node-1 repeats the append at the new leader, and answers 409.
4. The first append, with expected_offset=0, is stored.
5. node-2 leads one of these partitions again, by balancing or else after a pause of another node. The connection recovers.

Expected: an append that got 409 is not stored (docs/reference/http-api.md, Errors). A 503 would allow either result.
Without the trigger, the connection stays fast.
"""
import queue
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import undo_support
from undo_support import support

PROXY_PORT = support.API_PORT + 10
EVENT_ID = "second-event"
has_recovered = threading.Event()


def forward_bytes(source: socket.socket, destination: socket.socket, may_slow_down: bool) -> None:
    chunks: queue.Queue = queue.Queue()

    def write_chunks() -> None:
        try:
            while data := chunks.get():
                if may_slow_down and EVENT_ID.encode() in data:
                    while data and not has_recovered.wait(0.5):
                        destination.sendall(data[:1])
                        data = data[1:]
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=write_chunks, daemon=True).start()
    try:
        while data := source.recv(65536):
            chunks.put(data)
    except OSError:
        pass
    chunks.put(b"")


def serve_proxy(node_index: int) -> None:
    listener = socket.create_server(("127.0.0.1", PROXY_PORT + node_index))
    while True:
        client, _ = listener.accept()
        try:
            node = socket.create_connection(("127.0.0.1", support.PEER_PORT + node_index))
        except OSError:
            client.close()
            continue
        for source, destination in ((client, node), (node, client)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_towards_node_2 = (destination is node) == (node_index == 1)
            threading.Thread(
                target=forward_bytes,
                args=(source, destination, is_towards_node_2 and undo_support.HAS_TRIGGER),
                daemon=True,
            ).start()


def format_peers(proxied_index: int) -> str:
    return ",".join(
        f"node-{index + 1}=127.0.0.1:{(PROXY_PORT if index == proxied_index else support.PEER_PORT) + index}"
        for index in range(3)
    )


def send_append(stream: str, event_id: str, expected_offset: int, node_index: int) -> int:
    event = {"id": event_id, "type": "note", "data": {"text": "x" * 1000}}
    return undo_support.send_request(
        deployment, "POST", f"/v1/streams/{stream}/events?expected_offset={expected_offset}", event, node_index
    )[0]


def compute_partition(stream: str, partition_count: int) -> int:
    """Mirrors StreamHash: CRC-32C, the finalizer of MurmurHash3, and contiguous ranges."""
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    value ^= 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return (value ^ value >> 16) * partition_count >> 32


def pause_node(node_index: int) -> None:
    """Lasts longer than an election timeout, and shorter than the 3 s after which a silent connection is closed."""
    deployment.nodes[node_index]["child"].send_signal(signal.SIGSTOP)
    time.sleep(1.8)
    deployment.nodes[node_index]["child"].send_signal(signal.SIGCONT)


def list_leaders() -> list[str]:
    return [partition["leader"] for partition in deployment.request_json("/v1/cluster")["partitions"]]


with support.create_deployment() as deployment:
    for node_index in (0, 1):
        threading.Thread(target=serve_proxy, args=(node_index,), daemon=True).start()
    deployment.write_providers({"payments": support.ScriptedProvider().get_configuration()})
    deployment.nodes = [
        deployment.start_node(f"node-{index + 1}", support.API_PORT + index, format_peers(1 - index))
        for index in range(3)
    ]
    support.require_precondition(deployment.wait_until_ready(60), "the nodes are ready")
    time.sleep(15)  # lets the leaders balance
    leaders = list_leaders()
    streams = {compute_partition(f"project-{index}", len(leaders)): f"project-{index}" for index in range(200)}
    streams = {partition: stream for partition, stream in streams.items() if leaders[partition] == "node-2"}
    with ThreadPoolExecutor(len(streams)) as pool:
        futures = {partition: pool.submit(send_append, stream, EVENT_ID, 1, 0) for partition, stream in streams.items()}
        time.sleep(0.3)
        pause_node(1)
        statuses = {partition: future.result() for partition, future in futures.items()}
    print("statuses by partition:", statuses)
    refused_streams = {partition: stream for partition, stream in streams.items() if statuses[partition] == 409}
    for stream in refused_streams.values():
        support.require_precondition(
            support.wait_until(lambda: send_append(stream, "first-event", 0, 2) == 200, 20),
            "the first append is stored",
        )
    for node_index in (0, 2, 0, 2, 0, None):
        if not refused_streams or support.wait_until(
            lambda: "node-2" in [list_leaders()[partition] for partition in refused_streams], 12
        ):
            break
        support.require_precondition(node_index is not None, "node-2 leads one of the partitions again")
        pause_node(node_index)
    time.sleep(1)
    has_recovered.set()
    time.sleep(4)
    stored_streams = [
        stream
        for stream in refused_streams.values()
        if EVENT_ID in [record["event"]["id"] for record in deployment.read_stream(stream)]
    ]

support.blackbox.finish(
    not stored_streams,
    f"appends stored after their 409: expected 0, actual {len(stored_streams)} of {len(refused_streams)}",
)
