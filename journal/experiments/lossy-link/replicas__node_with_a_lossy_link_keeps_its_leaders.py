#!/usr/bin/env python3
"""A node that loses 5% of the packets that it sends, and delays the rest by 50 ms, must lose its leaders.

A proxy cannot drop a packet of TCP, so it holds 5% of the node's writes for one retransmission timeout.
Without the trigger, the node is stopped instead, which the others do notice.
"""
import queue
import random
import signal
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from replicas_support import LinkProxy, Links, get_status, wait_until_every_node_leads
from replication_support import HAS_TRIGGER, create_cluster, finish_check, wait_until

DELAY_S, RETRANSMISSION_TIMEOUT_S, LOSS_SHARE = 0.05, 0.25, 0.05
is_lossy = threading.Event()
lossy_proxies: dict[LinkProxy, bool] = {}  # Whether the lossy node is the one that dials.
forward_directly = LinkProxy.forward_bytes


def forward_bytes(proxy: LinkProxy, source: socket.socket, destination: socket.socket) -> None:
    is_from_dialer = source.getsockname()[1] == proxy.server.getsockname()[1]
    if lossy_proxies.get(proxy) != is_from_dialer:
        return forward_directly(proxy, source, destination)
    writes: queue.Queue[tuple[float, bytes]] = queue.Queue()
    generator = random.Random(1)

    class DelayedSocket:
        def sendall(self, data: bytes) -> None:
            delay_s = DELAY_S + RETRANSMISSION_TIMEOUT_S * (generator.random() < LOSS_SHARE)
            writes.put((time.monotonic() + delay_s * is_lossy.is_set(), data))

        shutdown = destination.shutdown

    threading.Thread(target=forward_directly, args=(proxy, source, DelayedSocket()), daemon=True).start()
    while True:
        due_time, data = writes.get()
        time.sleep(max(0, due_time - time.monotonic()))
        try:
            destination.sendall(data)
        except OSError:
            return


def count_leaders() -> int:
    partitions = get_status(cluster.nodes[0])["partitions"]
    return sum(partition["leader"] == lossy_node.name for partition in partitions)


LinkProxy.forward_bytes = forward_bytes
with create_cluster(node_count=3, partition_count=6) as cluster:
    lossy_node = cluster.nodes[2]
    for (dialer, listener), link in Links(cluster).proxies.items():
        if lossy_node.name in (dialer, listener):
            lossy_proxies[link] = dialer == lossy_node.name
    cluster.start_nodes()
    wait_until_every_node_leads(cluster)
    if HAS_TRIGGER:
        is_lossy.set()
    else:
        lossy_node.process.send_signal(signal.SIGSTOP)
    has_lost_leaders = wait_until(lambda: count_leaders() == 0, 25)
    leader_count = count_leaders()
finish_check("0 leaders within 25 s", f"{leader_count} leaders", has_lost_leaders)
