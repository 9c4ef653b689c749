"""Creates a TUN interface, and writes each packet back to it after a fixed delay.

Usage: delay_relay.py INTERFACE DELAY_MS. It replaces netem on a kernel that is built without it.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
MAX_PACKET_BYTES = 65535


def open_interface(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def relay_packets(descriptor: int, delay_seconds: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_seconds = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_seconds)[0]:
            queue.append((time.monotonic() + delay_seconds, os.read(descriptor, MAX_PACKET_BYTES)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


if __name__ == "__main__":
    relay_packets(open_interface(sys.argv[1]), float(sys.argv[2]) / 1000)
