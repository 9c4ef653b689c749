"""TCP proxies between each pair of nodes, and between the workers and each node."""
import asyncio
import random
import time

# The states of a link. A higher value is a delay, in units of 10 ms.
OPEN, HELD, RESET, CORRUPTING, HOLDING_LARGE_PACKETS = range(5)
# The index that stands for the workers. The state of a link is links[source * 8 + target].
WORKERS = 7


async def run_proxies(links, node_count, ports):
    async def copy_bytes(reader, writer, index):
        queue = asyncio.Queue()

        async def write_chunks():
            try:
                while (item := await queue.get())[1]:
                    if item[0] > time.monotonic():
                        await asyncio.sleep(item[0] - time.monotonic())
                    while links[index] == HELD or links[index] == HOLDING_LARGE_PACKETS and len(item[1]) > 1400:
                        await asyncio.sleep(0.01)
                    if links[index] == RESET:
                        break
                    if links[index] == CORRUPTING and random.random() < 0.02:
                        item = (0, bytearray(item[1]))
                        item[1][random.randrange(len(item[1]))] ^= 8
                    writer.write(item[1])
                    await writer.drain()
                while links[index] == HELD:
                    await asyncio.sleep(0.01)
            except OSError:
                pass
            writer.close()

        task = asyncio.create_task(write_chunks())
        try:
            while chunk := await reader.read(1 << 18):
                queue.put_nowait(
                    (time.monotonic() + (links[index] / 100 if links[index] > HOLDING_LARGE_PACKETS else 0), chunk)
                )
        except OSError:
            pass
        queue.put_nowait((0, b""))
        await task

    tasks = set()

    def create_handler(source, target, port):
        async def handle_connection(reader, writer):
            tasks.add(asyncio.current_task())
            try:
                remote_reader, remote_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(
                    copy_bytes(reader, remote_writer, source * 8 + target),
                    copy_bytes(remote_reader, writer, target * 8 + source),
                )
            except OSError:
                writer.close()
            tasks.discard(asyncio.current_task())

        return handle_connection

    servers = []
    for target in range(node_count):
        servers.append(
            await asyncio.start_server(
                create_handler(WORKERS, target, ports.api + target), "127.0.0.1", ports.worker_proxy + target
            )
        )
        for source in set(range(node_count)) - {target}:
            servers.append(
                await asyncio.start_server(
                    create_handler(source, target, ports.peer + target),
                    f"127.0.1.{source + 1}",
                    ports.peer + target,
                )
            )
    await asyncio.Event().wait()
