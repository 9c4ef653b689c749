"""Returns each IPv4 packet of the TUN interface delay0 with its two addresses swapped.

Usage: reflect_packets.py ROUND_TRIP_MS. The delay starts after 8 s, once the leaders are elected.
With SLOW_PORT=10500 in the environment, only the connections of n0 are delayed.
"""

import heapq
import os
import select
import struct
import sys
import time

from delay_relay import MAX_PACKET_BYTES, open_interface

descriptor = open_interface("delay0")
delay_start_time = time.monotonic() + 8
slow_port = int(os.environ.get("SLOW_PORT", 0))
queue = []
while True:
    timeout_seconds = max(0.0, queue[0][0] - time.monotonic()) if queue else None
    if select.select([descriptor], [], [], timeout_seconds)[0]:
        packet = os.read(descriptor, MAX_PACKET_BYTES)
        delay_seconds = float(sys.argv[1]) / 2000 if time.monotonic() > delay_start_time else 0
        if slow_port and slow_port not in struct.unpack("!HH", packet[20:24]):
            delay_seconds = 0
        heapq.heappush(queue, (time.monotonic() + delay_seconds, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
    while queue and queue[0][0] <= time.monotonic():
        os.write(descriptor, heapq.heappop(queue)[1])
