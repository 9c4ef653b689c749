#!/usr/bin/env python3
"""Runs a cluster under uneven load and faults, and records every client request, provider call and fault.

Run it from the product's root. It uses 20 loopback ports from REPRO_PORT (proxies listen on 127.0.1.x).
  history_load.py [--nodes 5] [--tls] [--seed N] [--duration S] [--rate N] [--faults a,b] [--keep DIR]
It then runs history_check.py on the record: exit 0 without a violation, 1 with one, 2 if it could not run.
--faults ALL,clock,secret adds a wrong clock on node-0 and secret rotations to the default faults.
--restore takes a backup after a third of the time, and restores it after two thirds.
--without-trigger injects no node, network or worker fault.

The mock providers run in their own process. They measure a request's lifetime from its kernel receive time,
and drop a request that a stall has delayed beyond it, so they keep their contracts under any CPU pressure.
"""
import argparse
import asyncio
import collections
import datetime
import hashlib
import itertools
import json
import mmap
import os
import pathlib
import random
import secrets
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

sys.dont_write_bytecode = True
LIBRARY_DIRECTORY = pathlib.Path(__file__).resolve().parent / "lib"
sys.path.insert(0, str(LIBRARY_DIRECTORY))
import support

BASE_PORT = support.API_PORT
PROVIDER_PORT = BASE_PORT + 15
LIFETIME_S, LOOKUP_LAG_S, SHORT_RETENTION_S = 3.0, 0.5, 60.0
KEYLESS = {"lookup_lag": "500ms", "request_lifetime": "3s"}
PROVIDERS = {
    "keyed": {"contract": {"key_retention": "24h", "not_applied_statuses": [503]}},
    "keyed_short": {"contract": {"key_retention": "60s", "request_lifetime": "3s"}},
    "keyed_wait": {
        "contract": {"key_retention": "24h", "request_lifetime": "3s"},
        "staleness": {"when_overdue_in_doubt": "wait", "default_ttl": "8s"},
    },
    "abortable": {"contract": {"key_retention": "24h", "lookup_lag": "0s", "abort": True}},
    "abort_only": {"contract": {"key_retention": "24h", "abort": True}},
    "caching": {"contract": {"key_retention": "24h", "caches_errors": True, **KEYLESS}},
    "deadline": {"contract": {"enforces_deadline": True, **KEYLESS}},
    "keyless": {"contract": KEYLESS},
    "keyless_abort": {"contract": {"abort": True, **KEYLESS}},
    "blind": {"contract": {"request_lifetime": "3s"}},
    "limited": {
        "contract": {"key_retention": "24h", "lookup_lag": "0s", "abort": True},
        "rate_limit": "20/s",
        "concurrency": 6,
        "per_account": {"rate_limit": "12/s", "concurrency": 4},
        "per_target": {"rate_limit": "6/s", "concurrency": 2},
    },
}
STATE_VERSIONS = {1: 1, 2: 1, 3: 2, 4: 2}
LEDGER_SOURCE = """
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.*;
import java.time.*;
import java.util.*;
@ProcessorSpec(id = "ledger", start = StartPosition.EARLIEST, version = @VERSION@, stateVersion = @STATE_VERSION@,
    eventTypes = {"work.*", Outcome.EVENT_TYPE@EXTRA_TYPE@}, timerNames = "*", onStateVersionChange = StateChange.REBUILD)
public class Ledger implements Processor {
  public record Head(long count, long hash, long offset, String epoch, String nonce, int stateVersion) {}
  static final StateKey<Head> HEAD = StateKey.of("head", Head.class);
  static final StateKey<String> SLOT = StateKey.of("slot", String.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("extra")) {
      context.emitEvent("extra_mark", Map.of("offset", event.offset(), "version", @VERSION@));
      return;
    }
    boolean isWork = event.type().startsWith("work.");
    JsonNode data = isWork ? event.data() : event.timer().map(dev.surety.sdk.Timer::data).orElse(null);
    if (isWork && data.has("poison") && (data.get("poison").asInt() == 0 || !context.isRebuilding()
        && System.currentTimeMillis() < event.time().toEpochMilli() + data.get("poison").asInt())) {
      throw new IllegalStateException("poison");
    }
    if (isWork && data.has("sleep_ms") && !context.isRebuilding()) {
      try { Thread.sleep(data.get("sleep_ms").asInt()); } catch (InterruptedException e) { throw new IllegalStateException(e); }
    }
    String nonce = Long.toString(new Random().nextLong() >>> 20, 36);
    Head previous = context.get(HEAD).orElse(new Head(0, 0, -1, nonce, "", @STATE_VERSION@));
    long slotHash = 0;
    for (String name : context.getStateKeyNames()) {
      if (name.startsWith("slot/")) slotHash += Long.parseLong(context.get(SLOT.forId(name.substring(5))).orElseThrow().split(":")[0]);
    }
    var head = new Head(previous.count() + 1, (previous.hash() * 31 + event.offset() + 1 + slotHash) % 1_000_000_007L, event.offset(),
        previous.epoch(), context.isRebuilding() ? "rebuilt" : data == null ? previous.nonce() : nonce, previous.stateVersion());
    context.set(HEAD, head);
    if (data == null) return;
    if (data.has("slot")) {
      var key = SLOT.forId(data.get("slot").asText());
      if (data.get("slot_bytes").asInt() < 0) context.remove(key);
      else context.set(key, event.offset() + ":" + "x".repeat(data.get("slot_bytes").asInt()));
    }
    context.emitEvent("mark", Map.of("head", head, "previous_nonce", previous.nonce(), "nonce", nonce, "version", @VERSION@,
        "state_version", @STATE_VERSION@, "time_ms", event.time().toEpochMilli()));
    if (data.has("cancel")) context.cancelObligation(data.get("cancel").asText());
    int index = 0;
    for (JsonNode effect : data.path("effects")) {
      var obligation = Obligation.of(effect.get("provider").asText(), effect.get("target").asText(), Map.of(
          "offset", event.offset(), "index", index++, "nonce", nonce, "hash", head.hash(), "reply", effect.path("reply").asText(),
          "account", effect.path("account").asText(), "serial", data.get("serial").asLong()));
      if (effect.has("ttl_ms")) obligation = obligation.withTtl(Duration.ofMillis(effect.get("ttl_ms").asLong()));
      if (effect.has("delay_ms")) obligation = obligation.withNotBefore(event.time().plusMillis(effect.get("delay_ms").asLong()));
      if (effect.has("supersede")) obligation = obligation.withSupersedeKey(effect.get("supersede").asText());
      if (effect.has("account")) obligation = obligation.withAccount(effect.get("account").asText());
      if (effect.has("wait")) obligation = obligation.withOverduePolicy(OverduePolicy.WAIT);
      context.recordObligation(obligation.withTag(event.offset() + "/" + index));
    }
    if (data.has("emit")) context.emitEvent("work.emitted", data.get("emit"));
    if (data.has("cancel_timer")) context.cancelTimer(data.get("cancel_timer").asText());
    if (data.has("timer")) {
      JsonNode timer = data.get("timer");
      context.setTimer(timer.get("name").asText(), event.time().plusMillis(timer.get("delay_ms").asLong()), timer.get("data"));
    }
  }
}"""
OBSERVER_SOURCE = """
import dev.surety.sdk.*;
@ProcessorSpec(id = "@ID@", start = StartPosition.@START@, version = @VERSION@, stateVersion = @STATE_VERSION@,
    eventTypes = {"*", "surety.obligation.*", "surety.operator.*", "surety.processor.*"},
    onStateVersionChange = StateChange.REBUILD)
public class @CLASS@ implements Processor {
  public record Head(long count, long hash, long offset, long first) {}
  static final StateKey<Head> HEAD = StateKey.of("head", Head.class);
  public void process(Event event, ProcessorContext context) {
    Head previous = context.get(HEAD).orElse(new Head(0, 0, -1, event.offset()));
    context.set(HEAD, new Head(previous.count() + 1, (previous.hash() * 31 + event.offset() + 1) % 1_000_000_007L, event.offset(), previous.first()));
  }
}"""


def quote(text):
    return urllib.parse.quote(text, safe="")


def parse_json(content):
    return json.loads(content, parse_float=lambda text: "float:" + text)


def compute_digest(record):
    return hashlib.md5(json.dumps(record).encode()).hexdigest()[:10]


class MockProviders:
    """Serves the http connector's protocol under /NAME, and the test's own controls under /control."""

    def __init__(self, directory, seed, ambiguous_share):
        self.log = open(directory / "provider.jsonl", "w", buffering=1)
        self.random, self.ambiguous_share = random.Random(seed), ambiguous_share
        self.keys, self.barred_keys, self.outages = {}, set(), {}
        self.call_count = 0

    def write_entry(self, kind, **fields):
        self.log.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    async def serve_forever(self):
        self.loop = asyncio.get_running_loop()
        listener = socket.create_server(("127.0.0.1", PROVIDER_PORT), backlog=4096)
        listener.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS, which accepted sockets inherit
        listener.setblocking(False)
        while True:
            connection, _ = await self.loop.sock_accept(listener)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.loop.add_reader(connection, self.read_request, {"socket": connection, "buffer": b"", "call": None})

    def close_connection(self, connection):
        if connection["socket"].fileno() >= 0:
            self.finish_call(connection, "closed")
            self.loop.remove_reader(connection["socket"])
            connection["socket"].close()

    def finish_call(self, connection, reply):
        if connection["call"]:
            self.write_entry("end", call=connection["call"], reply=reply)
            connection["call"] = None

    def send_reply(self, connection, status, state=None, headers="", **fields):
        if connection["socket"].fileno() < 0:
            return
        body = json.dumps({"now_ms": int(time.time() * 1000), **({"state": state} if state else {}), **fields})
        self.finish_call(connection, f"{status} {state}")
        try:
            connection["socket"].send(
                f"HTTP/1.1 {status} X\r\nContent-Type: application/json\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()
            )
        except OSError:
            self.close_connection(connection)

    def read_request(self, connection):
        try:
            chunk, ancillary, _, _ = connection["socket"].recvmsg(1 << 16, 64)
        except BlockingIOError:
            return
        except OSError:
            chunk = b""
        if not chunk:
            return self.close_connection(connection)
        connection["buffer"] += chunk
        head, separator, body = connection["buffer"].partition(b"\r\n\r\n")
        if not separator:
            return
        lines = head.decode().split("\r\n")
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines[1:])}
        if len(body) < int(headers.get("content-length", 0)):
            return
        connection["buffer"] = b""
        seconds, nanoseconds = struct.unpack("qq", ancillary[0][2]) if ancillary else (time.time(), 0)
        method, path, _ = lines[0].split(" ")
        self.handle_request(
            connection,
            method,
            [urllib.parse.unquote(part) for part in path.split("/")[1:]],
            headers,
            body,
            seconds + nanoseconds / 1e9,
            bool(ancillary),
        )

    def find_key(self, name, key):
        entry = self.keys.get(key)
        if entry and name == "keyed_short" and time.time() > entry["time"] + SHORT_RETENTION_S:
            return None
        return entry

    def handle_request(self, connection, method, path, headers, body, arrival, has_kernel_time):
        name = path[0]
        if name == "control":
            if path[1] == "bar":
                self.barred_keys.add(path[2])
            elif path[1] == "unbar":
                self.barred_keys.discard(path[2])
            elif path[1] == "outage":
                self.outages[path[2]] = (path[3], time.time() + float(path[4]))
            return self.send_reply(connection, 200, self.keys.get(path[2], {}).get("state", "absent"))
        contract = PROVIDERS[name]["contract"]
        kind = "lookup" if method == "GET" else "abort" if len(path) == 3 else "send"
        key = headers["idempotency-key"].strip('"') if kind == "send" else path[1]
        self.call_count += 1
        connection["call"] = self.call_count
        fault = None
        outage, outage_end = self.outages.get(name, (None, 0))
        if time.time() < outage_end:
            fault = outage
        elif self.random.random() < self.ambiguous_share:
            fault = self.random.choice(
                [
                    "drop",
                    "hang",
                    "error",
                    "apply_drop",
                    "apply_hang",
                    "apply_error",
                    "late",
                    "late",
                    "late_drop",
                    "slow_reply",
                    "slow_reply",
                    "throttle",
                    "locked",
                    "unavailable",
                    "garbage",
                ]
            )
        elif kind == "send" and "key_retention" in contract and self.random.random() < 0.002:
            fault = "invalid"
        self.write_entry(
            "call",
            call=self.call_count,
            provider=name,
            type=kind,
            key=key,
            arrival=arrival,
            fault=fault,
            body=body.decode(),
            kernel_time=has_kernel_time,
            not_after=headers.get("surety-not-after"),
            traceparent=headers.get("traceparent"),
        )
        if fault == "drop":
            return self.close_connection(connection)
        if fault == "hang":
            return None
        status = {
            "error": 500,
            "throttle": 429,
            "locked": 423,
            "unavailable": 503,
            "unauthorized": 401,
            "refused": 400,
        }.get(fault)
        if status:
            return self.send_reply(
                connection,
                status,
                headers="Retry-After: 1\r\n"
                if status == 429 and self.random.random() < 0.1
                else "Retry-After: 0\r\n"
                if status == 429
                else "",
            )
        if fault == "invalid":
            return self.send_reply(connection, 422, "invalid")

        def execute_call():
            if kind == "send":
                status, state = self.apply_send(name, key, json.loads(body), arrival, headers)
            elif kind == "abort":
                entry = self.keys.get(key)
                if not entry or entry["state"] == "pending":
                    self.keys[key] = {"state": "aborted", "time": time.time(), "visible": 0}
                    self.write_entry("state", key=key, state="aborted")
                status, state = 200, self.keys[key]["state"]
            else:
                entry = self.keys.get(key)
                status, state = 200, entry["state"] if entry and time.time() >= entry["visible"] else "absent"
            fields = {"result": {"key": key}, "now_ms": int(time.time() * 1000)}
            if fault in ("apply_drop", "late_drop"):
                self.close_connection(connection)
            elif fault == "apply_error":
                self.send_reply(connection, 502)
            elif fault == "garbage":
                self.send_reply(connection, 207)
            elif fault == "slow_reply":
                self.loop.call_later(
                    self.random.uniform(0.1, 1.1), lambda: self.send_reply(connection, status, state, **fields)
                )
            elif fault != "apply_hang":
                self.send_reply(connection, status, state, **fields)

        if fault == "late_drop":
            self.close_connection(connection)
        delay_s = (
            self.random.uniform(0.3, LIFETIME_S)
            if fault in ("late", "late_drop")
            else self.random.choice([0, 0.005, 0.02])
        )
        self.loop.call_later(delay_s * (4 if name == "limited" and delay_s < 0.1 else 1), execute_call)

    def apply_send(self, name, key, body, arrival, headers):
        contract, now = PROVIDERS[name]["contract"], time.time()
        if key in self.barred_keys or now > arrival + LIFETIME_S - 0.02:
            return 423, None
        if contract.get("enforces_deadline") and now * 1000 > int(headers["surety-not-after"]):
            return 423, None
        entry, reply = self.find_key(name, key), body["payload"]["reply"]
        if entry and ("key_retention" in contract or entry["state"] == "aborted"):
            return {"applied": 200, "pending": 202}.get(entry["state"], 422), entry["state"]
        if reply == "invalid":
            return 422, "invalid"
        lag_s = self.random.choice([0, LOOKUP_LAG_S]) if contract.get("lookup_lag") == "500ms" else 0
        new_entry = self.keys[key] = {
            "state": "pending",
            "time": now,
            "visible": entry["visible"] if entry else now + lag_s,
        }

        def finish_effect():
            if self.keys[key]["state"] == "aborted":
                return
            new_entry["state"] = "declined" if "decline" in reply else "applied"
            self.write_entry("state", key=key, state=new_entry["state"], provider=name, body=body)

        if "pending" in reply and "lookup_lag" in contract:
            self.write_entry("state", key=key, state="pending")
            self.loop.call_later(self.random.uniform(0.1, 5), finish_effect)
            return 202, "pending"
        finish_effect()
        return 200 if new_entry["state"] == "applied" else 422, new_entry["state"]


async def run_proxies(links, node_count):
    """links[source * 8 + target] is 0 (open), 1 (held), 2 (reset), 3 (corrupting), 4 (holding large packets) or a delay in units of 10 ms.

    Index 7 stands for the workers.
    """

    async def copy_bytes(reader, writer, index):
        queue = asyncio.Queue()

        async def write_chunks():
            try:
                while (item := await queue.get())[1]:
                    if item[0] > time.monotonic():
                        await asyncio.sleep(item[0] - time.monotonic())
                    while links[index] == 1 or links[index] == 4 and len(item[1]) > 1400:
                        await asyncio.sleep(0.01)
                    if links[index] == 2:
                        break
                    if links[index] == 3 and random.random() < 0.02:
                        item = (0, bytearray(item[1]))
                        item[1][random.randrange(len(item[1]))] ^= 8
                    writer.write(item[1])
                    await writer.drain()
                while links[index] == 1:
                    await asyncio.sleep(0.01)
            except OSError:
                pass
            writer.close()

        task = asyncio.create_task(write_chunks())
        try:
            while chunk := await reader.read(1 << 18):
                queue.put_nowait((time.monotonic() + (links[index] / 100 if links[index] > 4 else 0), chunk))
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
                create_handler(7, target, BASE_PORT + target), "127.0.0.1", BASE_PORT + 10 + target
            )
        )
        for source in set(range(node_count)) - {target}:
            servers.append(
                await asyncio.start_server(
                    create_handler(source, target, BASE_PORT + 5 + target),
                    f"127.0.1.{source + 1}",
                    BASE_PORT + 5 + target,
                )
            )
    await asyncio.Event().wait()


def fork_service(create_coroutine):
    if pid := os.fork():
        return pid
    try:
        asyncio.run(create_coroutine())
    except BaseException:
        traceback.print_exc()
    os._exit(1)


class Run:
    def __init__(self, options, directory, links):
        self.options, self.directory, self.links = options, directory, links
        self.random = random.Random(options.seed)
        self.token = secrets.token_urlsafe(32)
        (directory / "token").touch(0o600)
        (directory / "token").write_text(self.token)
        self.log = open(directory / "requests.jsonl", "w")
        self.node_indexes = list(range(options.nodes))
        self.nodes, self.workers, self.children, self.tasks = {}, [], [], set()
        self.held_nodes, self.disk_copies = set(), {}
        self.idle_connections = collections.defaultdict(list)
        self.streams = [f"hot/{index}" for index in range(4)] + [
            f"project {index}/ü+%" for index in range(options.streams)
        ]
        weights = [(index + 1) ** -0.2 for index in range(options.streams)]
        self.weights = list(itertools.accumulate([0.16 * sum(weights) / (index + 1) for index in range(4)] + weights))
        self.lengths, self.sent_events, self.obligation_ids = collections.Counter(), [], []
        self.event_count, self.version = 0, 1
        self.is_loading = self.is_following = True
        self.is_after_backup = self.has_clock_offset = False
        self.tls_context = None
        self.scheme = "https" if options.tls else "http"
        self.environment = {**os.environ, "SURETY_CACHE_DIR": ""}

    def write_entry(self, kind, **fields):
        self.log.write(json.dumps({"kind": kind, **fields}) + "\n")

    def start_task(self, coroutine):
        async def run_logged():
            try:
                await coroutine
            except Exception:
                self.write_entry("harness_error", text=traceback.format_exc())

        task = asyncio.create_task(run_logged())
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def start_process(self, name, arguments, variables=None):
        with open(self.directory / f"{name}.log", "ab") as log:
            child = subprocess.Popen(
                ["bin/surety", *arguments], env={**self.environment, **(variables or {})}, stdout=log, stderr=log
            )
        self.children.append(child)
        return child

    def start_node(self, index):
        peers = ",".join(
            f"node-{other}={'127.0.0.1' if other == index else f'127.0.1.{index + 1}'}:{BASE_PORT + 5 + other}"
            for other in self.node_indexes
        )
        self.nodes[index] = self.start_process(
            f"node-{index}",
            [
                "node",
                "--id",
                f"node-{index}",
                "--data",
                str(self.directory / f"data-{index}"),
                "--listen",
                f"127.0.0.1:{BASE_PORT + index}",
                "--advertise-url",
                f"{self.scheme}://127.0.0.1:{BASE_PORT + 10 + index}",
                "--peers",
                peers,
                "--token-file",
                str(self.directory / "token"),
                "--config",
                str(self.directory / "providers.yaml"),
                "--witness-directory",
                f"{self.witness_directory}/{index}",
                "--replace-after",
                self.options.replace_after,
                "--partitions",
                str(self.options.partitions or max(12, 4 * self.options.nodes)),
                *(["--tls", str(self.directory / "tls")] if self.options.tls else []),
            ],
            self.clock_variables.get(index),
        )

    def start_worker(self, version):
        child = self.start_process(
            "workers",
            [
                "worker",
                "--nodes",
                ",".join(f"{self.scheme}://127.0.0.1:{BASE_PORT + 10 + index}" for index in self.node_indexes),
                "--token-file",
                str(self.directory / "token"),
                "--processors",
                str(self.directory / f"classes-{version}"),
                "--idle-timeout",
                self.random.choice(["2s", "5m"]),
                "--memory-budget",
                self.random.choice(["1MiB", "256MiB"]),
                *(["--ca-file", str(self.directory / "tls/ca.pem")] if self.options.tls else []),
            ],
        )
        child.version = version
        self.workers.append(child)
        self.write_entry("worker_start", t0=time.time(), version=version)

    def prepare_files(self):
        self.clock_variables = {}
        self.witness_directory = tempfile.mkdtemp(prefix="history-", dir="/dev/shm")
        for index in self.node_indexes:
            os.mkdir(f"{self.witness_directory}/{index}")
        self.rotate_secret()
        self.configuration = {
            name: {
                "connector": "http",
                "url": f"http://127.0.0.1:{PROVIDER_PORT}/{name}",
                "call_timeout": "1s",
                "doubt_timeout": "20m" if self.options.restore else "30s",
                "max_sender_pause": "4s",
                "success": "protocol",
                **settings,
                "contract": {"lookup_retention": "30d", **settings["contract"]},
            }
            for name, settings in PROVIDERS.items()
        }
        for name in ("keyless", "abortable", "deadline", "caching") if "secret" in self.options.faults else ():
            self.configuration[name]["token"] = f"file:{self.directory}/secret"
        (self.directory / "providers.yaml").write_text(json.dumps({"providers": self.configuration}))
        compilers = []
        for version, state_version in STATE_VERSIONS.items():
            output_directory = self.directory / f"classes-{version}"
            output_directory.mkdir()
            sources = {
                "Ledger": LEDGER_SOURCE,
                "Observer": OBSERVER_SOURCE.replace("@ID@", "observer").replace("@START@", "EARLIEST"),
            }
            if version > 1:
                sources["Latest"] = OBSERVER_SOURCE.replace("@ID@", "latest").replace("@START@", "LATEST")
            for name, source in sources.items():
                (output_directory / f"{name}.java").write_text(
                    source.replace("@EXTRA_TYPE@", "" if version % 2 else ', "extra"')
                    .replace("@CLASS@", name)
                    .replace("@VERSION@", str(version))
                    .replace("@STATE_VERSION@", str(state_version))
                )
            compilers.append(
                subprocess.Popen(
                    [
                        support.find_java_tool("javac"),
                        "-proc:none",
                        "-cp",
                        support.get_class_path(),
                        *map(str, output_directory.glob("*.java")),
                    ]
                )
            )
        support.require_precondition(not any([compiler.wait() for compiler in compilers]), "the processors compile")
        if self.options.tls:
            hosts = ",".join(["127.0.0.1", *(f"127.0.1.{index + 1}" for index in self.node_indexes)])
            subprocess.run(
                [
                    "bin/surety",
                    "certificates",
                    "--output",
                    str(self.directory / "tls"),
                    *(f"node-{index}={hosts}" for index in self.node_indexes),
                ],
                check=True,
                stdout=subprocess.DEVNULL,
                env=self.environment,
            )
            self.tls_context = ssl.create_default_context(cafile=str(self.directory / "tls/ca.pem"))
        if "clock" in self.options.faults:
            library_file = self.directory / "clock_offset.so"
            subprocess.run(
                [
                    "cc",
                    "-O2",
                    "-shared",
                    "-fPIC",
                    "-o",
                    str(library_file),
                    str(LIBRARY_DIRECTORY / "clock_offset.c"),
                    "-ldl",
                ],
                check=True,
            )
            self.set_clock_offset(0)
            self.clock_variables[0] = {
                "LD_PRELOAD": str(library_file),
                "CLOCK_OFFSET_FILE": str(self.directory / "clock_offset"),
            }

    def rotate_secret(self):
        """Every value is valid, for the same account."""
        (self.directory / "secret.new").write_text(secrets.token_hex(8))
        (self.directory / "secret.new").rename(self.directory / "secret")

    def set_clock_offset(self, offset_s):
        self.has_clock_offset = offset_s != 0
        descriptor = os.open(self.directory / "clock_offset", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("q", offset_s))
        os.close(descriptor)

    async def open_request(self, port, method, path, body, headers):
        reader = writer = None
        while self.idle_connections[port] and (reader is None or reader.at_eof()):
            reader, writer = self.idle_connections[port].pop()
        if reader is None or reader.at_eof():
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", port, ssl=None if port == PROVIDER_PORT else self.tls_context, limit=1 << 24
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
        port, writer = port or BASE_PORT + node, None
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

    async def repeat_request(self, method, path, body=b"", timeout_s=90):
        deadline = time.monotonic() + timeout_s
        while True:
            entry, reply = await self.send_request(method, path, body, timeout_s=10)
            if entry["status"] == 200:
                return reply
            if time.monotonic() > deadline or 400 <= entry["status"] < 429:
                raise RuntimeError(f"{path}: {entry}")
            await asyncio.sleep(0.2)

    def select_stream(self):
        return self.random.choices(self.streams, cum_weights=self.weights)[0]

    def create_data(self, stream, depth=0):
        chance, choice = self.random.random, self.random.choice
        self.event_count += 1
        data = {"serial": self.event_count, "effects": []}
        for _ in range(choice([0, 1, 1, 1, 2])):
            effect = {"provider": choice(list(PROVIDERS)), "target": choice(["a", "a", "b", "c", "d", "e"])}
            if effect["provider"] == "limited":
                effect["account"] = choice(["one", "one", "two", "three"])
            if chance() < 0.4:
                effect["ttl_ms"] = choice([30, 300, 1000, 3000, 10000])
            if chance() < 0.06:
                effect["delay_ms"] = choice([100, 500, 2000])
            if chance() < 0.2:
                effect["supersede"] = choice("kl")
            if chance() < 0.08:
                effect["reply"] = choice(["decline", "decline", "invalid", "pending", "pending", "pending_decline"])
            if chance() < 0.02 and effect["provider"] != "keyed":
                effect["wait"] = True
            data["effects"].append(effect)
        if chance() < 0.05:
            data["cancel"] = choice("kl")
        if chance() < 0.05:
            data["cancel_timer"] = choice("tuv")
        if chance() < 0.3:
            data.update(slot=choice("pqrs"), slot_bytes=choice([-1, 10, 10, 100, 9000]))
        if depth < 2 and chance() < 0.12:
            data["timer"] = {
                "name": choice("tuv"),
                "delay_ms": choice([0, 50, 500, 2000, 6000]),
                "data": self.create_data(stream, depth + 1),
            }
        if depth < 2 and chance() < 0.08:
            data["emit"] = self.create_data(stream, depth + 1)
        if depth == 0 and chance() < 0.03:
            data["sleep_ms"] = choice([5, 30] if stream.startswith("hot") else [50, 300, 1500])
        if depth == 0 and chance() < 0.004 and not stream.startswith("hot"):
            data["poison"] = choice([0, 300, 5000])
        if depth == 0 and chance() < 0.1:
            data["text"] = choice(["ü\u2028\U0001f600", 'a"b\\', "y" * 3000])
        if depth == 0 and chance() < self.options.large_share:
            data.update(text="z" * self.options.large_bytes, slot=choice("wxyz"), slot_bytes=self.options.large_bytes)
        return data

    def create_event(self, stream):
        data = self.create_data(stream)
        return {
            "id": f"event-{data['serial']}",
            "type": "extra" if self.random.random() < 0.05 else "work.requested",
            "data": data,
        }

    async def send_append(self, stream, events, query="", mode="json", node=None, expectation="store"):
        headers, body = {}, events
        if mode == "single":
            body = events[0]
        elif mode == "structured":
            headers, body = {"Content-Type": "application/cloudevents-batch+json"}, [
                {"specversion": "1.0", "source": f"/v1/streams/{quote(stream)}", **event} for event in events
            ]
        elif mode == "binary":
            headers, body = {
                "ce-specversion": "1.0",
                "ce-id": events[0]["id"],
                "ce-type": events[0]["type"],
                "ce-source": quote(f"/v1/streams/{quote(stream)}"),
            }, events[0]["data"]
        trace_id = secrets.token_hex(16)
        entry, reply = await self.send_request(
            "POST",
            f"/v1/streams/{quote(stream)}/events{query}",
            body,
            {**headers, "traceparent": f"00-{trace_id}-00f067aa0ba902b7-01"},
            node,
        )
        self.record_append(
            entry,
            stream,
            events,
            reply.get("offsets"),
            query=query,
            mode=mode,
            expectation=expectation,
            trace_id=trace_id,
        )
        return entry["status"]

    def record_append(self, entry, stream, events, offsets, **fields):
        self.write_entry(
            "append",
            **entry,
            stream=stream,
            offsets=offsets,
            **fields,
            events=[[event["id"], compute_digest(event["data"])] for event in events],
        )
        if offsets:
            self.lengths[stream] = max(self.lengths[stream], max(offsets) + 1)
            if fields.get("expectation") == "store":
                self.sent_events.append((stream, events))

    async def append_events(self):
        stream, kind = self.select_stream(), self.random.random()
        events = [
            self.create_event(stream)
            for _ in range(200 if self.random.random() < 0.002 else self.random.choice([1, 1, 1, 1, 2, 4]))
        ]
        mode = self.random.choice(["json", "structured"] + ["single", "binary"] * (len(events) == 1))
        query = ""
        if kind < 0.06:
            appends = [
                {"stream": name, "events": [self.create_event(name) for _ in range(self.random.choice([1, 2]))]}
                for name in {self.select_stream() for _ in range(self.random.randint(1, 6))}
            ]
            for append in appends:
                if self.random.random() < 0.2:
                    append["expected_offset"] = self.lengths[append["stream"]]
            entry, reply = await self.send_request("POST", "/v1/appends", appends)
            for append, result in zip(appends, reply.get("results") or [{}] * len(appends), strict=True):
                self.record_append(
                    {**entry, **{name: result[name] for name in ("status", "detail") if name in result}},
                    append["stream"],
                    append["events"],
                    result.get("offsets"),
                    mode="multi",
                    expectation="store",
                    query=f"?expected_offset={append['expected_offset']}" if "expected_offset" in append else "",
                )
            return
        if kind < 0.16 and self.sent_events:
            stream, repeated = self.random.choice(self.sent_events[-500:] if kind < 0.13 else self.sent_events)
            if self.random.random() < 0.3:
                await self.send_append(
                    stream, [self.create_event(stream), {**repeated[0], "data": {"other": 1}}], expectation="conflict"
                )
            else:
                await self.send_append(
                    stream,
                    repeated,
                    self.random.choice(["", "?expected_offset=0", "?import=true"]),
                    expectation="repeat",
                )
            return
        if kind < 0.17:
            await self.send_append(
                stream, events + [{"id": "bad", "type": "surety.bad", "data": 1}], expectation="invalid"
            )
            return
        if kind < 0.30:
            await self.read_status(stream)
            query = f"?expected_offset={self.lengths[stream] + self.random.choice([0, 0, 0, 0, 1, 3])}"
        elif kind < 0.32:
            query = "?import=true"
        elif kind < 0.38:
            self.start_task(self.send_append(stream, events, query, "json"))
        for _ in range(self.random.choice([1, 8, 8])):
            if await self.send_append(stream, events, query, mode) not in (0, 429, 503):
                break
            await asyncio.sleep(0.1)

    def observe_records(self, stream, records):
        for record in records:
            self.lengths[stream] = max(self.lengths[stream], record["offset"] + 1)
            if record["event"]["type"] == support.RECORDED:
                self.obligation_ids.append(record["event"]["data"]["obligation_id"])
        return [[record["offset"], compute_digest(record)] for record in records]

    async def read_status(self, stream):
        entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}")
        self.write_entry("status", **entry, stream=stream, reply=reply)
        self.lengths[stream] = max(self.lengths[stream], reply.get("next_offset", 0))

    @staticmethod
    def summarize_obligation(item):
        return {
            name: item.get(name)
            for name in (
                "obligation_id",
                "stream",
                "offset",
                "state",
                "outcome",
                "cause",
                "reason",
                "waiting_reason",
                "blocked_by",
                "in_doubt",
                "withdrawn",
                "attempt_count",
                "settled_at",
                "resubmitted_as",
            )
        }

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

    async def read_anything(self):
        stream, kind = self.select_stream(), self.random.random()
        if kind < 0.45:
            start = self.random.choice(
                [
                    -1,
                    -5,
                    -20,
                    max(0, self.lengths[stream] - 10),
                    self.random.randint(0, self.lengths[stream]),
                    self.lengths[stream] + 2,
                ]
            )
            limit = self.random.choice([1, 10, 40])
            entry, reply = await self.send_request(
                "GET", f"/v1/streams/{quote(stream)}/events?from={start}&limit={limit}"
            )
            self.write_entry(
                "read",
                **entry,
                stream=stream,
                start=start,
                limit=limit,
                records=self.observe_records(stream, reply.get("records", [])),
                next_offset=reply.get("next_offset"),
                end_offset=reply.get("end_offset"),
            )
        elif kind < 0.55:
            await self.read_status(stream)
        elif kind < 0.78:
            processor = self.random.choice(["ledger", "ledger", "observer"])
            entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}/processors/{processor}/state")
            self.write_entry("state", **entry, stream=stream, processor=processor, state=self.summarize_state(reply))
        elif kind < 0.93 and self.obligation_ids:
            obligation_id = self.random.choice(self.obligation_ids[-100:])
            entry, reply = await self.send_request("GET", f"/v1/obligations/{obligation_id}")
            self.write_entry("obligation", **entry, obligation_id=obligation_id, item=self.summarize_obligation(reply))
        elif kind < 0.996:
            state = self.random.choice(
                ["open", "open", "in_doubt"] + ["all", "settled"] * (not stream.startswith("hot"))
            )
            entry, items = await self.list_items(
                f"/v1/streams/{quote(stream)}/obligations?state={state}&", "obligations", self.random.choice([7, 100])
            )
            self.write_entry(
                "listing", **entry, stream=stream, state=state, items=list(map(self.summarize_obligation, items))
            )
        elif kind < 0.998:
            entry, items = await self.list_items(
                "/v1/obligations?state=open&", "obligations", self.random.choice([37, 300])
            )
            self.write_entry(
                "listing", **entry, stream=None, state="open", items=list(map(self.summarize_obligation, items))
            )
        else:
            entry, items = await self.list_items("/v1/streams?", "streams", self.random.choice([11, 100]))
            self.write_entry("stream_listing", **entry, items=items)

    @staticmethod
    def summarize_state(reply):
        return {
            name: value if name == "head" else [int(value.split(":")[0]), len(value.split(":")[1])]
            for name, value in (reply.get("state") or {}).items()
        }

    async def follow_tail(self, name, stream):
        last_offset = last_id = None
        while self.is_following:
            node, writer, start = self.random.choice(self.node_indexes), None, time.time()
            entry = {"name": name, "stream": stream, "node": node, "t0": start, "after": last_offset, "status": 0}
            records, end_time, buffer = [], start + self.random.choice([2, 10, 40]), b""
            try:
                async with asyncio.timeout(12):
                    reader, writer, entry["status"], _ = await self.open_request(
                        BASE_PORT + node,
                        "GET",
                        f"/v1/streams/{quote(stream)}/events",
                        b"",
                        {
                            "Accept": "text/event-stream",
                            **({} if last_offset is None else {"Last-Event-ID": last_id}),
                        },
                    )
                while entry["status"] == 200 and time.time() < end_time and self.is_following:
                    async with asyncio.timeout(12):
                        chunk = await self.read_chunk(reader)
                    if not chunk:
                        entry["end"] = "closed"
                        break
                    *messages, buffer = (buffer + chunk).split(b"\n\n")
                    for message in messages:
                        fields = dict(line.split(b":", 1) for line in message.split(b"\n") if b":" in line)
                        if b"data" in fields:
                            last_id = fields[b"id"].decode().strip()
                            last_offset = int(last_id.partition("-")[0])
                            records.append(
                                [
                                    *self.observe_records(stream, [parse_json(fields[b"data"])])[0],
                                    last_offset,
                                    time.time(),
                                ]
                            )
            except (OSError, EOFError, TimeoutError) as error:
                entry["end"] = type(error).__name__
            if writer:
                writer.transport.abort()
            self.write_entry("tail", **entry, t1=time.time(), records=records)
            await asyncio.sleep(0.05)

    async def follow_feed(self, name, filters, limits):
        cursor = None
        while True:
            is_last_pass = not self.is_following
            query = urllib.parse.urlencode(
                {**filters, "limit": self.random.choice(limits), **({"cursor": cursor} if cursor else {})}
            )
            entry, reply = await self.send_request("GET", f"/v1/outcomes?{query}", timeout_s=self.random.choice([1, 8]))
            self.write_entry(
                "feed",
                **entry,
                name=name,
                filters=filters,
                caught_up=reply.get("caught_up"),
                items=[
                    self.summarize_obligation(item)
                    for item in reply.get("outcomes", [])
                    if item.get("entry") != "finding"
                ],
            )
            cursor = reply.get("cursor", cursor)
            if reply.get("caught_up") and is_last_pass:
                return
            await asyncio.sleep(0.2 if reply.get("caught_up") or entry["status"] != 200 else 0.01)

    async def query_feed(self, since):
        until = (
            datetime.datetime.fromisoformat(since) + datetime.timedelta(seconds=self.random.choice([0.001, 1, 8]))
        ).isoformat()
        filters = {
            "since": since,
            "until": until,
            "prefix": self.random.choice(["hot", "project", "project 1"]),
            **self.random.choice([{}, {}, {"reason": "deadline"}]),
        }
        page, items = {}, []
        while not page.get("caught_up"):
            page = await self.repeat_request(
                "GET",
                "/v1/outcomes?" + urllib.parse.urlencode({**filters, **({"cursor": page["cursor"]} if page else {})}),
            )
            items += [item["obligation_id"] for item in page["outcomes"] if item.get("entry") != "finding"]
        self.write_entry("feed_query", filters=filters, items=items)

    async def send_decision(self, action, obligation_id, body=None, **fields):
        comment = secrets.token_hex(6)
        entry, reply = await self.send_request(
            "POST", f"/v1/obligations/{obligation_id}/{action}", {**(body or {}), "comment": comment}, timeout_s=25
        )
        self.write_entry(
            "decision",
            **entry,
            action=action,
            obligation_id=obligation_id,
            comment=comment,
            body=body,
            item=self.summarize_obligation(reply),
            **fields,
        )
        return entry["status"]

    async def resolve_truthfully(self, item):
        """Bars the key at the provider first, so that the operator's finding is true."""
        key = item["idempotency_key"]
        if key in self.resolving_keys:
            return
        self.resolving_keys.add(key)
        state = (await self.send_request("GET", f"/control/bar/{key}", port=PROVIDER_PORT, timeout_s=30))[1]["state"]
        status = 409
        if state != "pending":
            body = (
                {"outcome": "fulfilled", "result": {"key": key}}
                if state == "applied"
                else self.random.choice([{"outcome": "expired"}, {"outcome": "failed", "reason": "declined"}])
            )
            is_ambiguous = False
            for _ in range(40):
                status = await self.send_decision("resolve", item["obligation_id"], body)
                is_ambiguous |= status in (0, 503)
                if status == 200 or status == 409 and not is_ambiguous:
                    break
                await asyncio.sleep(0.5)
                if (await self.send_request("GET", f"/v1/obligations/{item['obligation_id']}"))[1].get(
                    "state"
                ) == "settled":
                    return
        if status != 200:
            await self.send_request("GET", f"/control/unbar/{key}", port=PROVIDER_PORT, timeout_s=30)
            self.resolving_keys.discard(key)

    async def act_as_operator(self):
        kind = self.random.random()
        if self.is_after_backup:
            return  # A restore forgets decisions, which is documented to repeat effects.
        if kind < 0.3 and self.obligation_ids:
            await self.send_decision("cancel", self.random.choice(self.obligation_ids[-30:]))
        elif kind < 0.55 and self.obligation_ids:
            obligation_id = self.random.choice(self.obligation_ids[-400:])
            await asyncio.gather(
                *(self.send_decision("resubmit", obligation_id) for _ in range(self.random.choice([1, 2])))
            )
        elif kind < 0.9:
            state = self.random.choice(["in_doubt", "in_doubt", "outcome_unknown"])
            _, reply = await self.send_request("GET", f"/v1/obligations?state={state}&limit=50")
            if reply.get("obligations"):
                item = self.random.choice(reply["obligations"])
                if self.random.random() < 0.3:
                    await self.send_decision("cancel" if state == "in_doubt" else "resubmit", item["obligation_id"])
                else:
                    await self.resolve_truthfully(item)
        else:
            await self.release_parked_events()

    async def release_parked_events(self):
        _, reply = await self.send_request("GET", "/v1/failures")
        for failure in reply.get("failures", []):
            if failure["parked"]:
                action, comment = self.random.choice(["retry", "skip"]), secrets.token_hex(6)
                if failure["reason"] == "higher_state_version":
                    action = "retry"  # A skip is refused.
                entry, _ = await self.send_request(
                    "POST",
                    f"/v1/streams/{quote(failure['stream'])}/processors/{failure['processor']}/{action}",
                    {"event_offset": failure["event_offset"], "failure_id": failure["failure_id"], "comment": comment},
                    timeout_s=25,
                )
                self.write_entry("release", **entry, action=action, comment=comment, failure=failure)

    async def send_setting(self, path, body=b"", method="POST", headers=None):
        while True:
            entry, reply = await self.send_request(method, path, body, headers, timeout_s=25)
            self.write_entry("setting", **entry, path=path, body=body or None)
            if entry["status"] not in (0, 429, 503):
                return reply
            await asyncio.sleep(0.2)

    async def change_providers(self):
        while self.is_loading:
            await asyncio.sleep(self.random.uniform(0.5, 3))
            name, kind = self.random.choice(list(PROVIDERS)), self.random.random()
            if kind < 0.35:
                path = f"/v1/providers/{name}" if kind < 0.27 else "/v1/providers/limited/accounts/one"
                await self.send_setting(f"{path}/pause")
                await asyncio.sleep(self.random.uniform(1, 5))
                await self.send_setting(f"{path}/resume")
            elif kind < 0.5:
                await self.send_setting(
                    "/v1/providers/limited/limits",
                    {
                        "limit": {
                            "rate": f"{self.random.choice([8, 20, 40])}/s",
                            "concurrency": self.random.choice([3, 6]),
                        }
                    },
                )
            elif kind < 0.6:
                self.configuration[name]["call_timeout"] = self.random.choice(["800ms", "1s"])
                await self.send_setting(
                    "/v1/providers", {"providers": self.configuration}, "PUT", {"Content-Type": "application/yaml"}
                )
            else:
                outage = self.random.choice(
                    ["hang", "drop", "error", "apply_drop", "apply_hang", "late", "throttle", "unauthorized", "refused"]
                )
                duration_s = self.random.choice([0.5, 2, 5])
                self.write_entry("outage", t0=time.time(), provider=name, outage=outage, duration_s=duration_s)
                await self.send_request("GET", f"/control/outage/{name}/{outage}/{duration_s}", port=PROVIDER_PORT)

    async def run_bulk_actions(self):
        while self.is_loading:
            await asyncio.sleep(self.random.uniform(3, 10))
            kind = self.random.random()
            if kind < 0.3 or self.is_after_backup:
                await self.send_setting("/v1/processors/ledger/pause")
                await asyncio.sleep(self.random.uniform(0.5, 3))
                await self.send_setting("/v1/processors/ledger/resume")
                continue
            action, comment, prefix = (
                "cancel" if kind < 0.6 else "rerun",
                secrets.token_hex(6),
                f"project {self.random.randint(1, 9)}",
            )
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 15))
            entry, items = await self.list_items(
                f"/v1/processors/ledger/{action}?since={since}&prefix={quote(prefix)}&",
                "items",
                50,
                "POST",
                {"comment": comment},
            )
            self.write_entry("bulk", **entry, action=action, comment=comment, prefix=prefix, since=since, items=items)

    async def generate_requests(self, create_coroutine, rate_per_s):
        next_time = time.monotonic()
        while self.is_loading:
            next_time += self.random.expovariate(rate_per_s)
            await asyncio.sleep(max(0, next_time - time.monotonic()))
            if len(self.tasks) < 800:
                self.start_task(create_coroutine())

    async def wait_until_ready(self, timeout_s):
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            replies = await asyncio.gather(
                *(self.send_request("GET", "/health/ready", node=index, timeout_s=3) for index in self.node_indexes)
            )
            if all(entry["status"] == 200 for entry, _ in replies):
                return True
            await asyncio.sleep(0.3)
        self.write_entry(
            "not_ready", t0=time.time(), timeout_s=timeout_s, details=[entry.get("detail") for entry, _ in replies]
        )
        return False

    async def supervise_processes(self):
        while True:
            await asyncio.sleep(0.3)
            for index, child in self.nodes.items():
                if index not in self.held_nodes and child.poll() is not None:
                    self.write_entry("exit", t0=time.time(), process=f"node-{index}", code=child.returncode)
                    self.start_node(index)
            for child in list(self.workers):
                if child.poll() is not None:
                    self.write_entry("exit", t0=time.time(), process="worker", code=child.returncode)
                    self.workers.remove(child)
                    self.start_worker(child.version)

    async def stop_nodes(self, indexes, signal_number):
        self.held_nodes.update(indexes)
        for index in indexes:
            self.nodes[index].send_signal(signal_number)
        start = time.time()
        while any(self.nodes[index].poll() is None for index in indexes):
            await asyncio.sleep(0.02)
            if time.time() > start + 60:
                for index in indexes:
                    self.nodes[index].kill()
        if signal_number == signal.SIGTERM:
            self.write_entry(
                "terminated",
                t0=start,
                t1=time.time(),
                codes=[self.nodes[index].returncode for index in indexes],
                nodes=indexes,
            )

    def restart_nodes(self, indexes):
        for index in indexes:
            self.start_node(index)
        self.held_nodes.difference_update(indexes)

    async def pause_processes(self, children, duration_s, is_stutter):
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            for child in children:
                child.send_signal(signal.SIGSTOP)
            await asyncio.sleep(self.random.choice([0.05, 0.3, 0.9, 1.3]) if is_stutter else duration_s)
            for child in children:
                child.send_signal(signal.SIGCONT)
            await asyncio.sleep(self.random.choice([0.005, 0.05, 0.4]))

    async def set_links(self, pairs, value, duration_s):
        for source, target in pairs:
            self.links[source * 8 + target] = value
        await asyncio.sleep(duration_s)
        for source, target in pairs:
            self.links[source * 8 + target] = 0

    async def inject_node_fault(self, fault):
        index, *others = self.random.sample(self.node_indexes, len(self.node_indexes))
        duration_s, start = self.random.choice([0.3, 1.2, 2, 4, 7, 12]), time.time()
        outgoing, incoming = [(index, other) for other in others], [(other, index) for other in others]
        if fault in ("kill", "terminate", "kill_two", "kill_all", "terminate_all", "reboot"):
            indexes = (
                self.node_indexes if fault.endswith("_all") else [index, others[0]] if fault == "kill_two" else [index]
            )
            await self.stop_nodes(indexes, signal.SIGTERM if fault.startswith("terminate") else signal.SIGKILL)
            if fault == "reboot":
                for path in pathlib.Path(self.witness_directory, str(index)).iterdir():
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
            await asyncio.sleep(duration_s if len(indexes) == 1 else 0.1)
            self.restart_nodes(indexes)
            await self.wait_until_ready(self.random.choice([3, 30]))
        elif fault in ("wipe", "old_disk", "corrupt_disk"):
            if not await self.wait_until_ready(30):
                return
            await self.stop_nodes([index], signal.SIGKILL)
            data_directory, copy_directory = self.directory / f"data-{index}", self.directory / f"copy-{index}"
            if fault == "corrupt_disk":
                path = self.random.choice(
                    [
                        path
                        for path in data_directory.rglob("*")
                        if path.suffix in (".wal", ".sst") and path.stat().st_size
                    ]
                )
                content = path.read_bytes()
                with open(path, "r+b") as file:
                    file.seek(position := self.random.randrange(max(1, len(content.rstrip(b"\0")))))
                    file.write(bytes([content[position] ^ 8]))
            elif fault == "old_disk" and not copy_directory.exists():
                await asyncio.to_thread(
                    shutil.copytree, data_directory, copy_directory, ignore=shutil.ignore_patterns("reserve")
                )
            else:
                await asyncio.to_thread(shutil.rmtree, data_directory)
                if fault == "old_disk":
                    copy_directory.rename(data_directory)
            self.restart_nodes([index])
            await self.wait_until_ready(120)
        elif fault in ("pause", "stutter", "pause_two"):
            await self.pause_processes(
                [self.nodes[each] for each in [index] + others[: fault == "pause_two"]], duration_s, fault == "stutter"
            )
        elif fault == "isolate":
            await self.set_links(outgoing + incoming, 1, duration_s)
        elif fault == "one_way":
            await self.set_links(self.random.choice([outgoing, incoming]), 1, duration_s)
        elif fault == "one_link":
            await self.set_links([(index, others[0]), (others[0], index)][: self.random.choice([1, 2])], 1, duration_s)
        elif fault == "random_links":
            for _ in range(4):
                await self.set_links(
                    [(a, b) for a in self.node_indexes for b in self.node_indexes if self.random.random() < 0.3],
                    1,
                    self.random.uniform(0.5, 2),
                )
        elif fault in ("corrupt_link", "large_packets"):
            await self.set_links(outgoing + incoming, 3 if fault == "corrupt_link" else 4, duration_s)
        elif fault == "reset":
            await self.set_links(outgoing + incoming, 2, min(duration_s, 1.2))
        elif fault == "delay":
            await self.set_links(outgoing + incoming, self.random.choice([5, 15, 60]), duration_s)
        elif fault == "secret":
            self.rotate_secret()
        elif fault == "clock":
            self.set_clock_offset(self.random.choice([0, 5, -5, 7200, -7200]))
        elif fault == "drain" and len(others) > 2:
            await self.send_setting(f"/v1/cluster/members/node-{index}/drain")
            self.start_task(self.activate_member(index))
        self.write_entry("fault", t0=start, t1=time.time(), fault=fault, target=index)

    async def activate_member(self, index):
        await asyncio.sleep(self.random.uniform(2, 15))
        await self.send_setting(f"/v1/cluster/members/node-{index}/activate")

    async def inject_node_faults(self):
        while self.is_faulting and self.options.faults:
            await asyncio.sleep(self.random.uniform(0.5, 2 * self.options.gap))
            faults = [self.random.choice(self.options.faults)]
            overlapping = [
                fault for fault in ("one_link", "stutter", "isolate", "delay", "reset") if fault in self.options.faults
            ]
            if overlapping and self.random.random() < 0.25 and not (self.has_clock_offset and self.options.nodes == 3):
                faults.append(self.random.choice(overlapping))
            await asyncio.gather(*map(self.inject_node_fault, faults))

    async def deploy_version(self, version, is_graceful):
        previous, self.workers, self.version = self.workers, [], version
        if is_graceful:
            self.start_worker(version), self.start_worker(version)
            await asyncio.sleep(self.random.uniform(1, 4))
        for child in previous:
            child.send_signal(signal.SIGTERM if is_graceful else signal.SIGKILL)
        if not is_graceful:
            self.start_worker(version), self.start_worker(version)

    async def inject_worker_faults(self):
        while self.is_loading and not self.options.without_trigger:
            await asyncio.sleep(self.random.uniform(2, 8))
            fault, start = self.random.choice(["kill", "pause", "stutter", "cut", "deploy", "deploy"]), time.time()
            child = self.random.choice(self.workers)
            if fault == "kill":
                self.workers.remove(child)
                child.kill()
                self.start_worker(child.version)
            elif fault == "cut":
                index = self.random.choice(self.node_indexes)
                await self.set_links(
                    self.random.sample([(7, index), (index, 7)], self.random.choice([1, 2])),
                    self.random.choice([1, 1, 2]),
                    self.random.uniform(0.5, 7),
                )
            elif fault == "deploy":
                await self.deploy_version(self.random.choice([1, 2, 3, 4]), self.random.random() < 0.5)
            else:
                await self.pause_processes([child], self.random.uniform(0.5, 5), fault == "stutter")
            self.write_entry("worker_fault", t0=start, t1=time.time(), fault=fault, version=self.version)

    async def read_final_stream(self, stream):
        records = []
        while True:
            page = await self.repeat_request(
                "GET", f"/v1/streams/{quote(stream)}/events?from={len(records)}&limit=5000"
            )
            records += page["records"]
            if page["next_offset"] >= page["end_offset"]:
                break
        states = {}
        for processor in ("ledger", "observer", "latest"):
            states[processor] = self.summarize_state(
                await self.repeat_request("GET", f"/v1/streams/{quote(stream)}/processors/{processor}/state")
            )
        _, obligations = await self.list_items(
            f"/v1/streams/{quote(stream)}/obligations?state=all&", "obligations", 1000
        )
        return {
            "records": records,
            "states": states,
            "obligations": obligations,
            "status": await self.repeat_request("GET", f"/v1/streams/{quote(stream)}"),
        }

    async def resolve_rejected_doubts(self):
        """With keys alone, a rejection after an unanswered send waits 24 h for an operator. The checker verifies each."""
        for item in (await self.list_items("/v1/obligations?state=in_doubt&", "obligations", 1000))[1]:
            if item["provider"] == "keyed" and item["withdrawn"] == "invalid" and not item["blocked_by"]:
                body = {"outcome": "failed", "reason": "outcome_unknown"}
                await self.send_decision("resolve", item["obligation_id"], body, is_rejected_doubt=True)

    async def wait_until_settled(self, timeout_s):
        deadline, previous, stable_since = time.monotonic() + timeout_s, None, time.monotonic()
        while time.monotonic() < deadline:
            await self.release_parked_events()
            if self.options.restore and time.monotonic() > deadline - timeout_s + 20:
                for item in (await self.list_items("/v1/obligations?state=in_doubt&", "obligations", 1000))[1]:
                    if not item["blocked_by"]:
                        self.start_task(self.resolve_truthfully(item))
            await self.resolve_rejected_doubts()
            entry, items = await self.list_items("/v1/streams?", "streams", 1000)
            current = (sum(item["next_offset"] for item in items), sum(item["open_obligation_count"] for item in items))
            if entry["status"] != 200 or current != previous or current[1]:
                previous, stable_since = current, time.monotonic()
            elif time.monotonic() > stable_since + 8:
                return True
            await asyncio.sleep(1)
        return False

    async def run_phase(self, duration_s, finish=None):
        """finish runs while the clients still send, and after the node faults have ended."""
        self.is_loading = self.is_faulting = True
        faults = self.start_task(self.inject_node_faults())
        drivers = [
            self.start_task(coroutine)
            for coroutine in [
                self.generate_requests(self.append_events, self.options.rate),
                self.generate_requests(self.read_anything, 80),
                self.generate_requests(self.act_as_operator, 6),
                self.change_providers(),
                self.run_bulk_actions(),
                self.inject_worker_faults(),
            ]
        ]
        await asyncio.sleep(duration_s)
        self.is_faulting = False
        if finish:
            await faults
            await finish()
        self.is_loading = False
        await asyncio.wait([faults, *drivers], timeout=150)

    async def run_backup_and_restore(self):
        async def take_backup():
            await self.wait_until_ready(60)
            self.is_after_backup = True
            await asyncio.sleep(8)
            self.write_entry("backup", t0=time.time())
            for indexes in self.random.choice([[self.node_indexes], [[index] for index in self.node_indexes]]):
                await self.stop_nodes(indexes, signal.SIGKILL)
                for index in indexes:
                    await asyncio.to_thread(
                        shutil.copytree,
                        self.directory / f"data-{index}",
                        self.directory / f"copy-backup-{index}",
                        ignore=shutil.ignore_patterns("reserve"),
                    )
                self.restart_nodes(indexes)
                await self.wait_until_ready(60)
            self.write_entry("backup_end", t0=time.time())

        await self.run_phase(self.options.duration / 3, take_backup)
        await self.run_phase(self.options.duration / 3)
        deadline = time.monotonic() + 60
        while len(self.tasks) > 1 and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        await self.stop_nodes(self.node_indexes, signal.SIGKILL)
        for index in self.node_indexes:
            shutil.rmtree(self.directory / f"data-{index}")
            shutil.rmtree(self.directory / f"copy-{index}", ignore_errors=True)
            (self.directory / f"copy-backup-{index}").rename(self.directory / f"data-{index}")
        self.write_entry("restore", t0=time.time())
        self.lengths.clear(), self.sent_events.clear(), self.obligation_ids.clear()
        self.restart_nodes(self.node_indexes)
        await self.wait_until_ready(90)
        providers = (await self.repeat_request("GET", "/v1/providers"))["providers"]
        self.write_entry("restored", t0=time.time(), are_paused=all(provider["paused"] for provider in providers))
        for path in [
            *(f"providers/{name}" for name in PROVIDERS),
            "providers/limited/accounts/one",
            "processors/ledger",
        ]:
            await self.send_setting(f"/v1/{path}/resume")
        self.is_after_backup = False

    async def run_load(self):
        self.resolving_keys = set()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        for index in self.node_indexes:
            self.start_node(index)
        support.require_precondition(await self.wait_until_ready(90), "the nodes are ready within 90 s")
        self.start_worker(1), self.start_worker(1)
        self.start_task(self.supervise_processes())
        while len((await self.repeat_request("GET", "/v1/cluster"))["workers"]) < 2:
            await asyncio.sleep(0.3)
        if self.options.restore:
            await self.run_backup_and_restore()
        followers = [
            self.start_task(self.follow_tail(f"tail-{index}", self.streams[stream_index]))
            for index, stream_index in enumerate([0, 1, 3, 4, 5, 20])
        ]
        followers += [
            self.start_task(self.follow_feed(*arguments))
            for arguments in [
                ("all", {}, [7, 50, 500]),
                ("expired", {"outcome": "expired"}, [3, 100]),
                ("prefix", {"prefix": "project 1", "provider": "keyless"}, [1, 10]),
            ]
        ]
        await self.run_phase(self.options.duration / (3 if self.options.restore else 1))
        self.write_entry("healed", t0=time.time())
        await self.deploy_version(self.random.choice([2, 4]), True)
        is_ready = await self.wait_until_ready(90)
        await self.send_setting(
            "/v1/providers/limited/limits",
            {name: {"rate": "400/s", "concurrency": 100} for name in ("limit", "account_limit", "target_limit")},
        )
        is_settled = await self.wait_until_settled(self.options.settle)
        self.is_following = False
        final = {
            "is_ready": is_ready,
            "is_settled": is_settled,
            "t0": time.time(),
            "version": self.version,
            "streams": {},
            "configuration": PROVIDERS,
        }
        for start in range(0, len(self.streams), 8):
            names = self.streams[start : start + 8]
            final["streams"].update(zip(names, await asyncio.gather(*map(self.read_final_stream, names))))
        final["providers"] = await self.repeat_request("GET", "/v1/providers")
        final["cluster"] = await self.repeat_request("GET", "/v1/cluster")
        final["unknown"] = [
            item["obligation_id"]
            for item in (await self.list_items("/v1/obligations?state=outcome_unknown&", "obligations", 100))[1]
        ]
        for _ in range(8):
            await self.query_feed(self.random.choice(final["streams"][self.streams[0]]["records"])["committed_at"])
        await asyncio.wait(followers, timeout=30)
        (self.directory / "final.json").write_text(json.dumps(final))


def main():
    all_faults = "kill,kill,terminate,kill_two,kill_all,wipe,old_disk,pause,pause,stutter,pause_two,isolate,one_way,one_link,random_links,reset,delay,drain"
    all_faults += ",terminate_all,reboot,corrupt_disk,corrupt_link,large_packets"
    parser = argparse.ArgumentParser()
    for name, default in {
        "nodes": 3,
        "seed": 1,
        "duration": 70,
        "rate": 50,
        "streams": 100,
        "ambiguous": 0.06,
        "settle": 110,
        "gap": 3.0,
        "partitions": 0,
        "large-bytes": 40000,
        "large-share": 0.003,
        "faults": all_faults,
        "keep": "",
        "replace-after": "5m",
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--restore", action="store_true")
    parser.add_argument("--without-trigger", action="store_true")
    options = parser.parse_args()
    options.faults = [] if options.without_trigger else options.faults.replace("ALL", all_faults).split(",")
    directory = pathlib.Path(options.keep or tempfile.mkdtemp(prefix="history-")).resolve()
    directory.mkdir(exist_ok=True)
    links = mmap.mmap(-1, 64)
    service_pids = [
        fork_service(lambda: MockProviders(directory, options.seed, options.ambiguous).serve_forever()),
        fork_service(lambda: run_proxies(links, options.nodes)),
    ]
    run, exit_code = Run(options, directory, links), 2
    try:
        run.prepare_files()
        asyncio.run(run.run_load())
    except BaseException:
        traceback.print_exc()
        print("precondition failed: the load ran to its end")
    finally:
        run.log.close()
        for child in run.children:
            child.kill()
            child.wait()
        for pid in service_pids:
            os.kill(pid, signal.SIGKILL)
        for path in [run.witness_directory, *directory.glob("data-*"), *directory.glob("copy-*")]:
            shutil.rmtree(path, ignore_errors=True)
    checker = pathlib.Path(__file__).resolve().with_name("history_check.py")
    if (directory / "final.json").exists():
        exit_code = subprocess.run([sys.executable, str(checker), str(directory)]).returncode
    if not options.keep:
        shutil.rmtree(directory)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
