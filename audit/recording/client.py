"""An HTTP client that never repeats a request by itself, and the log of what it sent and received."""
import asyncio
import collections
import json
import random
import secrets
import time
import traceback
import urllib.parse

PORT_COUNT = 50
# Limits each wait for something that must happen. It is long, so that a busy machine does not fail a run.
PROGRESS_TIMEOUT_S = 240
CHANGE_DEADLINE_S = 5


class Ports:
    """The first loopback port of each service."""

    def __init__(self, first_port):
        self.api, self.peer, self.worker_proxy = first_port, first_port + 10, first_port + 20
        self.provider, self.collector, self.s3 = first_port + 30, first_port + 31, first_port + 40


def quote(text):
    return urllib.parse.quote(text, safe="")


def parse_json(content):
    return json.loads(content, parse_float=lambda text: "float:" + text)


async def wait_until(condition, timeout_s=PROGRESS_TIMEOUT_S):
    """Returns the first true value of the coroutine function condition, or its last value after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := await condition()) and time.monotonic() < deadline:
        await asyncio.sleep(0.3)
    return value


class Client:
    def __init__(self, options, directory):
        self.options, self.directory, self.ports = options, directory, Ports(options.port)
        self.random = random.Random(options.seed)
        self.token = secrets.token_urlsafe(32)
        self.log = open(directory / "requests.jsonl", "w")
        self.node_indexes = list(range(options.nodes))
        self.tasks, self.request_tasks = set(), set()
        self.idle_connections = collections.defaultdict(list)
        self.tls_context = None
        self.is_loading = self.is_following = True

    def write_entry(self, kind, **fields):
        self.log.write(json.dumps({"kind": kind, **fields}) + "\n")

    def start_task(self, coroutine):
        async def run_logged():
            try:
                await coroutine
            except Exception:
                self.write_entry("recorder_error", text=traceback.format_exc())

        task = asyncio.create_task(run_logged())
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def open_request(self, port, method, path, body, headers):
        reader = writer = None
        while self.idle_connections[port] and (reader is None or reader.at_eof()):
            reader, writer = self.idle_connections[port].pop()
        if reader is None or reader.at_eof():
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", port, ssl=None if port == self.ports.provider else self.tls_context, limit=1 << 24
            )
        try:
            headers = {
                "Host": "localhost",
                "Authorization": f"Bearer {self.token}",
                **({"Content-Type": "application/json"} if body else {}),
                "Content-Length": len(body),
                **headers,
            }
            writer.write(
                f"{method} {path} HTTP/1.1\r\n".encode()
                + "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()
                + b"\r\n"
                + body
            )
            lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        except BaseException:
            writer.transport.abort()
            raise
        return (
            reader,
            writer,
            int(lines[0].split()[1]),
            {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines[1:])},
        )

    async def read_chunk(self, reader):
        return (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]

    async def send_request(self, method, path, body=b"", headers=None, node=None, port=None, timeout_s=None):
        """Returns the fields of a history entry, and the parsed reply. Status 0 means no answer."""
        node = self.random.choice(self.node_indexes) if node is None else node
        port, writer = port or self.ports.api + node, None
        entry = {"node": node, "t0": time.time()}
        try:
            async with asyncio.timeout(timeout_s or self.random.choice([0.3, 2, 20, 20])):
                reader, writer, status, reply_headers = await self.open_request(
                    port, method, path, body if isinstance(body, bytes) else json.dumps(body).encode(), headers or {}
                )
                if "content-length" in reply_headers:
                    content = await reader.readexactly(int(reply_headers["content-length"]))
                else:
                    content = b""
                    while chunk := await self.read_chunk(reader):
                        content += chunk
            if reply_headers.get("connection") == "close" or len(self.idle_connections[port]) > 40:
                writer.close()
            else:
                self.idle_connections[port].append((reader, writer))
            reply = parse_json(content)
        except (OSError, EOFError, TimeoutError) as error:
            if writer:
                writer.transport.abort()
            status, reply = 0, {"detail": type(error).__name__}
        entry.update(t1=time.time(), status=status)
        if status != 200:
            entry["detail"] = reply.get("detail")
        return entry, reply

    async def repeat_request(self, method, path, body=b"", timeout_s=PROGRESS_TIMEOUT_S):
        deadline = time.monotonic() + timeout_s
        while True:
            entry, reply = await self.send_request(method, path, body, timeout_s=10)
            if entry["status"] == 200:
                return reply
            if time.monotonic() > deadline or 400 <= entry["status"] < 429:
                raise RuntimeError(f"{path}: {entry}")
            await asyncio.sleep(0.2)

    async def list_items(self, path, field, limit, method="GET", body=b""):
        start, items, token = time.time(), [], None
        for _ in range(2000):
            entry, reply = await self.send_request(
                method, f"{path}limit={limit}" + (f"&page_token={quote(token)}" if token else ""), body, timeout_s=8
            )
            if entry["status"] != 200:
                if method == "GET" and token and entry["status"] in (0, 503):
                    await asyncio.sleep(0.1)
                    continue
                break
            items += reply[field]
            if not (token := reply["next_page_token"]):
                break
        return {**entry, "t0": start}, items

    async def send_change_with_deadline(self, method, path, body, headers=None):
        """Without an answer, it returns after the request's deadline, so that the request overtakes no later one."""
        deadline = time.time() + CHANGE_DEADLINE_S
        headers = {**(headers or {}), "Surety-Deadline": int(deadline * 1000)}
        entry, reply = await self.send_request(method, path, body, headers, timeout_s=25)
        if entry["status"] in (0, 503) and entry["detail"] != "ConnectionRefusedError":
            await asyncio.sleep(deadline + 0.1 - time.time())
        return entry, reply

    async def send_setting(self, path, body=b"", method="POST", headers=None):
        while True:
            entry, reply = await self.send_change_with_deadline(method, path, body, headers)
            self.write_entry("setting", **entry, path=path, body=body or None)
            if entry["status"] not in (0, 429, 503):
                return reply
            await asyncio.sleep(0.2)

    async def generate_requests(self, create_coroutine, rate_per_s):
        next_time = time.monotonic()
        while self.is_loading:
            next_time += self.random.expovariate(rate_per_s)
            await asyncio.sleep(max(0, next_time - time.monotonic()))
            if len(self.tasks) < 800:
                task = self.start_task(create_coroutine())
                self.request_tasks.add(task)
                task.add_done_callback(self.request_tasks.discard)
