#!/usr/bin/env python3
"""A Python and a TypeScript client each append 250 events of 30 kB to as many streams, over a working link of 600 kB/s.

The timeouts are a quarter and a third of the defaults (2.5 s and 20 s), and the link carries the events in 12.5 s.
Expected: every append succeeds, as with the Java client. Without the trigger, 10 appends are in flight.
"""
import concurrent.futures
import contextlib
import socket
import threading
import time

import sdks_support
import support

BYTES_PER_SECOND = 600_000
SOURCES = {
    "python": """
import asyncio, os
from datetime import timedelta
from surety.client import NewEvent, SuretyClient, SuretyError

async def main():
    permits = asyncio.Semaphore(int(os.environ["CONCURRENCY"]))
    timeouts = {"request_timeout": timedelta(seconds=2.5), "retry_timeout": timedelta(seconds=20)}
    async with SuretyClient([os.environ["NODES"]], token_file=os.environ["TOKEN_FILE"], **timeouts) as client:
        async def try_append(index):
            async with permits:
                try:
                    await client.append(f"python-{index}", NewEvent(id="1", type="noted", data="x" * 30_000))
                except SuretyError:
                    return False
                return True
        print((await asyncio.gather(*map(try_append, range(250)))).count(False))

asyncio.run(main())
""",
    "typescript": """
import { SuretyClient } from '@surety/sdk/client';

const { NODES, TOKEN_FILE, CONCURRENCY } = process.env;
const timeouts = { requestTimeoutMs: 2500, retryTimeoutMs: 20_000 };
const client = new SuretyClient({ nodes: [NODES], tokenFile: TOKEN_FILE, ...timeouts });
let index = 0;
let failureCount = 0;
await Promise.all(Array.from({ length: Number(CONCURRENCY) }, async () => {
  while (index < 250) {
    const event = { id: '1', type: 'noted', data: 'x'.repeat(30_000) };
    await client.append(`typescript-${index++}`, event).catch(() => failureCount++);
  }
}));
console.log(failureCount);
await client.close();
""",
}


class SlowLink:
    """A TCP proxy to the node, whose connections share one upload rate."""

    def __init__(self, port: int) -> None:
        self.lock = threading.Lock()
        self.free_time = 0.0
        self.listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            node = socket.create_connection(("127.0.0.1", support.API_PORT))
            for arguments in ((client, node, True), (node, client, False)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket, is_throttled: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(5800):
                if is_throttled:
                    with self.lock:
                        self.free_time = end_time = max(self.free_time, time.monotonic()) + len(data) / BYTES_PER_SECOND
                    time.sleep(max(0.0, end_time - time.monotonic()))
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def count_failures(language: str, port: int) -> int:
    SlowLink(port)
    result = sdks_support.Project(cluster, language, SOURCES[language]).run_program(
        NODES=f"http://127.0.0.1:{port}", CONCURRENCY="250" if sdks_support.HAS_TRIGGER else "10"
    )
    support.require_precondition(result.returncode == 0, f"the {language} producer finishes: {result.stderr}")
    return int(result.stdout)


with sdks_support.create_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
    counts = dict(zip(SOURCES, pool.map(count_failures, SOURCES, (support.API_PORT + 10, support.API_PORT + 11))))
sdks_support.finish_check(not any(counts.values()), f"expected 0 of 250 appends to fail, actual {counts}")
