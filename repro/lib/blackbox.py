"""An outside mock provider, client and checker. They use only documented interfaces, and loopback addresses only.
"""
import collections
import http.client
import http.server
import json
import os
import pathlib
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import zipfile
from typing import Any, NoReturn, Optional

LAUNCHER = "bin/surety"
LATE_DELAY_S = 2.0
LOOKUP_LAG_S = 0.5
REQUEST_LIFETIME_S = 3.0
TCP_INFO_LAST_DATA_RECV_OFFSET = 52
RATE_LIMIT = 200
CONTRACTS = {
    "keyed": {"key_retention": "24h"},
    "abortable": {"key_retention": "24h", "lookup_lag": "0s", "abort": True},
    "keyless": {"lookup_lag": "500ms", "request_lifetime": "3s"},
}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def add_declarations(provider: dict[str, Any]) -> dict[str, Any]:
    """Adds the mocks' success and lookup_retention to an http provider, unless the build is up to 0.3.0."""
    library_directory = "lib" if pathlib.Path("lib/surety-sdk.jar").exists() else "cli/target/surety/lib"
    with zipfile.ZipFile(f"{library_directory}/surety-connectors.jar") as jar:
        if provider.get("connector") != "http" or "dev/surety/connectors/http/SuccessRule.class" not in jar.namelist():
            return provider
    contract = {"lookup_retention": "30d", **provider.get("contract", {})}
    return {"success": {"statuses": [200, 201, 204]}, **provider, "contract": contract}


def create_configuration(providers: dict[str, Any]) -> dict[str, Any]:
    return {"providers": {name: add_declarations(provider) for name, provider in providers.items()}}


def format_providers(providers: dict[str, Any]) -> str:
    return json.dumps(create_configuration(providers))


def finish(passed: bool, figure: str) -> NoReturn:
    print(figure)
    sys.exit(0 if passed else 1)


def require_launcher() -> None:
    if not os.access(LAUNCHER, os.X_OK):
        finish(False, f"{LAUNCHER} does not exist")


class Provider(http.server.ThreadingHTTPServer):
    """Serves every contract in CONTRACTS under /NAME and records each effect."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, ambiguous_share: float) -> None:
        super().__init__(("127.0.0.1", 0), ProviderHandler)
        self.ambiguous_share = ambiguous_share
        self.random = random.Random(7)
        self.lock = threading.Lock()
        self.key_states: dict[str, str] = {}
        self.visible_times: dict[str, float] = {}
        self.effects: list[str] = []
        self.requests: dict[str, dict[str, Any]] = {}
        self.request_counts: collections.Counter = collections.Counter()
        self.violations: collections.Counter = collections.Counter()

    def count_request(self, name: str, capability: Optional[str] = None) -> None:
        with self.lock:
            window = (name, int(time.monotonic()))
            self.request_counts[window] += 1
            self.violations["rate_exceeded"] += self.request_counts[window] > RATE_LIMIT * 1.5
            self.violations["undeclared_call"] += bool(capability) and capability not in CONTRACTS[name]

    def apply_effect(self, name: str, key: str, request: dict[str, Any], arrival_time: float) -> Optional[str]:
        """Returns None, without an effect, if a stall of this process has outlasted the declared request_lifetime."""
        with self.lock:
            if "request_lifetime" in CONTRACTS[name] and time.monotonic() > arrival_time + REQUEST_LIFETIME_S:
                print(f"the mock dropped {key}, because it stalled past request_lifetime")
                return None
            if key not in self.key_states or "key_retention" not in CONTRACTS[name]:
                self.key_states[key] = "declined" if request["payload"]["payload"]["decline"] else "applied"
                self.visible_times.setdefault(key, time.monotonic() + LOOKUP_LAG_S * (name == "keyless"))
                if self.key_states[key] == "applied":
                    self.effects.append(key)
                    self.requests[key] = {**request, "provider": name}
            return self.key_states[key]

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):  # callers time out by design
            super().handle_error(request, client_address)


class ProviderHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1
    server: Provider

    def log_message(self, *arguments: Any) -> None:
        pass

    def send_state(self, status: int, state: str) -> None:
        body = json.dumps({"state": state, "now_ms": int(time.time() * 1000), "result": {}}).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        _, name, key = map(urllib.parse.unquote, self.path.split("/"))
        self.server.count_request(name, "lookup_lag")
        with self.server.lock:
            is_visible = time.monotonic() >= self.server.visible_times.get(key, 0)
            state = self.server.key_states.get(key, "absent") if is_visible else "absent"
        self.send_state(200, state)

    def read_body(self) -> bytes:
        if self.headers.get("Transfer-Encoding", "").lower() != "chunked":
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:size]
        self.rfile.readline()
        return body

    def get_arrival_time(self) -> float:
        """Returns when the kernel received the request's last byte, which can be long before this thread ran."""
        now = time.monotonic()
        info = self.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
        return now - struct.unpack_from("I", info, TCP_INFO_LAST_DATA_RECV_OFFSET)[0] / 1000

    def do_POST(self) -> None:
        body = self.read_body()
        arrival_time = self.get_arrival_time()
        name, *rest = self.path.split("/")[1:]
        self.server.count_request(name, "abort" if rest else None)
        if rest:
            with self.server.lock:
                state = self.server.key_states.setdefault(urllib.parse.unquote(rest[0]), "aborted")
            return self.send_state(200, state)
        if self.server.random.random() < self.server.ambiguous_share / 4:
            return self.send_state(429, "throttled")
        fault = None
        if self.server.random.random() < self.server.ambiguous_share:
            fault = self.server.random.choice(["drop", "no_reply", "late", "error"])
        if fault == "late":
            time.sleep(LATE_DELAY_S)
        if fault != "drop":
            state = self.server.apply_effect(
                name, self.headers["Idempotency-Key"].strip('"'), json.loads(body), arrival_time
            )
        if fault in ("drop", "no_reply") or state is None:
            self.close_connection = True
        elif fault == "error":
            self.send_state(500, "unknown")
        else:
            self.send_state(200 if state == "applied" else 422, state)


class Cluster:
    def __init__(self, description: dict[str, Any]) -> None:
        self.nodes, self.workers = description["nodes"], description["workers"]
        self.token = description.get("token")
        self.restarted: list[subprocess.Popen] = []

    def send_request(self, path: str, body: Optional[bytes] = None, use_token: bool = True) -> tuple[int, bytes]:
        headers = {"Content-Type": "application/json"}
        if use_token and self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        request = urllib.request.Request(random.choice(self.nodes)["url"] + path, body, headers)
        try:
            with OPENER.open(request, timeout=3) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()

    def request_json(self, path: str, document: Any = None) -> Any:
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            status, body = self.send_request(path, None if document is None else json.dumps(document).encode())
            if status == 200:
                return json.loads(body)
            if 400 <= status < 500 and status != 429:
                break
            time.sleep(0.1)
        raise RuntimeError(f"{path}: status {status}: {body[:120]!r}")

    def read_stream(self, stream: str) -> list[dict[str, Any]]:
        records: list[dict[str, Any]] = []
        while page := self.request_json(f"{get_events_path(stream)}?from={len(records)}&limit=1000")["records"]:
            records += page
        return records

    def kill_process(self, process: dict[str, Any]) -> None:
        os.kill(process["pid"], signal.SIGKILL)
        time.sleep(0.3)

    def start_process(self, process: dict[str, Any]) -> None:
        child = subprocess.Popen(process["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.restarted.append(child)
        process["pid"] = child.pid


def get_events_path(stream: str) -> str:
    return f"/v1/streams/{urllib.parse.quote(stream, safe='')}/events"


def find_violations(
    streams: dict[str, list[dict[str, Any]]], acknowledged: dict[tuple[str, str], int], effects: list[str]
) -> collections.Counter:
    """Checks the promises. Each acknowledged event asked for exactly one effect."""
    violations: collections.Counter = collections.Counter()
    effect_counts = collections.Counter(effects)
    effect_indexes = {key: index for index, key in enumerate(effects)}
    for (stream, event_id), offset in acknowledged.items():
        records = streams[stream]
        violations["lost_event"] += offset >= len(records) or records[offset]["event"]["id"] != event_id
    for records in streams.values():
        violations["offset_gap"] += [record["offset"] for record in records] != list(range(len(records)))
        data_by_type = collections.defaultdict(list)
        for record in records:
            data_by_type[record["event"]["type"]].append(record["event"].get("data"))
        event_ids = [record["event"]["id"] for record in records if record["event"]["type"] == "effect.requested"]
        violations["duplicate_event"] += len(event_ids) - len(set(event_ids))
        obligations = data_by_type["surety.obligation.recorded"]
        actual = [(item["payload"]["event_id"], item["payload"]["event_count"]) for item in obligations]
        violations["wrong_obligations"] += actual != [(name, index + 1) for index, name in enumerate(event_ids)]
        outcomes = collections.defaultdict(list)
        for settled in data_by_type["surety.obligation.settled"]:
            outcomes[settled["obligation_id"]].append(settled["outcome"])
        last_indexes: dict[tuple[str, str], int] = {}
        for item in obligations:
            outcome, key = outcomes[item["obligation_id"]], item["idempotency_key"]
            violations["outcome_count"] += len(outcome) != 1
            violations["wrong_effect_count"] += effect_counts.pop(key, 0) != (outcome == ["fulfilled"])
            if key in effect_indexes:
                lane = (item["provider"], item["target"])
                violations["reordered"] += effect_indexes[key] < last_indexes.get(lane, -1)
                last_indexes[lane] = effect_indexes[key]
    violations["effect_without_obligation"] += len(effect_counts)
    return +violations
