"""Mock providers that end calls ambiguously, and log each request and effect.

They run in their own process. They measure a request's lifetime from its kernel receive time, and drop a request
that a stall has delayed beyond it, so they keep their contracts under any CPU pressure.
"""
import asyncio
import json
import random
import socket
import struct
import time
import urllib.parse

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


def create_configuration(providers, port, doubt_timeout):
    return {
        name: {
            "connector": "http",
            "url": f"http://127.0.0.1:{port}/{name}",
            "call_timeout": "1s",
            "doubt_timeout": doubt_timeout,
            "max_sender_pause": "4s",
            "success": "protocol",
            **settings,
            "contract": {"lookup_retention": "30d", **settings["contract"]},
        }
        for name, settings in providers.items()
    }


class MockProviders:
    """Serves the http connector's protocol under /NAME, and the test's own controls under /control."""

    def __init__(self, directory, providers, seed, ambiguous_share, rejected_share):
        self.providers, self.rejected_share = providers, rejected_share
        self.log = open(directory / "provider.jsonl", "w", buffering=1)
        self.random, self.ambiguous_share = random.Random(seed), ambiguous_share
        self.keys, self.barred_keys, self.outages = {}, set(), {}
        self.call_count = 0

    def write_entry(self, kind, **fields):
        self.log.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    async def serve_forever(self, port):
        self.loop = asyncio.get_running_loop()
        listener = socket.create_server(("127.0.0.1", port), backlog=4096)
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
        contract = self.providers[name]["contract"]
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
        elif kind == "send" and "key_retention" in contract and self.random.random() < self.rejected_share:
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
        contract, now = self.providers[name]["contract"], time.time()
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
