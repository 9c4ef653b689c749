"""Deployment, provider, load generator and checker for fault checks.

The working directory is the product's root. A check uses 20 loopback ports from REPRO_PORT (default 9400).
It exits with 0 for the right behaviour, 1 for a wrong one, and 2 for a failed precondition or a timeout.
The argument --without-trigger omits the cause of the fault, to show that the check can pass.
"""
import collections
import contextlib
import http.client
import http.server
import json
import math
import os
import pathlib
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Callable, Collection, Iterable, Iterator, NamedTuple, NoReturn, Optional

import blackbox
import support
from support import require_precondition, wait_until

HAS_TRIGGER = "--without-trigger" not in sys.argv[1:]
KEYLESS_CONTRACT = {"lookup_lag": "500ms", "request_lifetime": "3s"}

Document = dict[str, Any]
Response = Optional[tuple[int, Any]]  # status and a JSON document or plain text; None never answers


class Call(NamedTuple):
    provider: str
    key: str
    stream: str
    target: str
    payload: Document


class Provider(http.server.ThreadingHTTPServer):
    """Serves the `http` connector's protocol under /NAME. A NAME that starts with "keyless" applies a key repeatedly."""

    daemon_threads = True
    request_queue_size = 4096

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", support.PROVIDER_PORT), ProviderHandler)
        self.lock = threading.Lock()
        self.effects: list[Call] = []
        self.applied_keys: set[str] = set()
        self.effect_times: dict[tuple[str, str], float] = {}
        self.handle_send: Callable[[Call], Response] = self.apply_effect
        self.handle_lookup: Callable[[str], Response] = self.look_up_key
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def apply_effect(self, call: Call) -> Response:
        with self.lock:
            if call.key not in self.applied_keys or call.provider.startswith("keyless"):
                self.applied_keys.add(call.key)
                self.effects.append(call)
                self.effect_times.setdefault((call.stream, call.payload["event_id"]), time.monotonic())
        return self.look_up_key(call.key)

    def look_up_key(self, key: str) -> Response:
        state = "applied" if key in self.applied_keys else "absent"
        return 200, {"state": state, "now_ms": int(time.time() * 1000), "result": {}}

    def get_configuration(self, name: str, **settings: Any) -> Document:
        return {
            name: {
                "connector": "http",
                "url": f"http://127.0.0.1:{self.server_port}/{name}",
                "contract": KEYLESS_CONTRACT if name.startswith("keyless") else {"key_retention": "24h"},
                **settings,
            }
        }

    def handle_error(self, request: Any, client_address: Any) -> None:
        # A node that exits or times out leaves a closed connection or a truncated body.
        if not isinstance(sys.exc_info()[1], (ConnectionError, json.JSONDecodeError)):
            super().handle_error(request, client_address)


class ProviderHandler(blackbox.ProviderHandler):
    server: Provider

    def read_call(self) -> Call:
        body = json.loads(self.read_body())
        body["payload"].pop("padding", None)
        return Call(
            self.path[1:], self.headers["Idempotency-Key"].strip('"'), body["stream"], body["target"], body["payload"]
        )

    def write_response(self, response: Response) -> None:
        if response is None:
            self.rfile.read()  # blocks until the caller closes the connection
            self.close_connection = True
            return
        status, content = response
        body = (content if isinstance(content, str) else json.dumps(content)).encode()
        self.send_response(status)
        self.send_header("Content-Type", "text/plain" if isinstance(content, str) else "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        self.write_response(self.server.handle_lookup(urllib.parse.unquote(self.path.split("/")[2])))

    def do_POST(self) -> None:
        self.write_response(self.server.handle_send(self.read_call()))


class Verdict(NamedTuple):
    violations: dict[str, int]
    outcomes: dict[str, list[str]]  # by stream; "open" and "unprocessed" stand for a missing outcome

    def count_outcomes(self, stream_prefix: str = "") -> collections.Counter:
        return collections.Counter(
            outcome
            for stream, outcomes in self.outcomes.items()
            if stream.startswith(stream_prefix)
            for outcome in outcomes
        )


def is_request(event: Document) -> bool:
    return event["type"].endswith(".requested")


def check_history(
    streams: dict[str, list[Document]],
    acknowledged: dict[tuple[str, str], int],
    effects: list[Call],
    expects_effect: Callable[[Document], bool] = is_request,
    optional_streams: Collection[str] = (),
) -> Verdict:
    """Checks promises 1 to 4. Unlike blackbox.find_violations, it separates unfinished work from wrong results.

    Each event that satisfies expects_effect must have one obligation. Outside optional_streams it must be fulfilled.
    """
    violations: collections.Counter = collections.Counter()
    outcomes: dict[str, list[str]] = {}
    effect_indexes = {call.key: index for index, call in enumerate(effects)}
    unexplained_effects = {(call.stream, call.payload["event_id"]) for call in effects}
    violations["duplicate_effect"] = len(effects) - len(unexplained_effects)
    for (stream, event_id), offset in acknowledged.items():
        violations["lost_event"] += offset >= len(streams[stream]) or streams[stream][offset]["event"]["id"] != event_id
    for stream, records in streams.items():
        violations["offset_gap"] += [record["offset"] for record in records] != list(range(len(records)))
        events = [record["event"] for record in records]
        event_ids = [event["id"] for event in events if expects_effect(event)]
        violations["duplicate_event"] += len(event_ids) - len(set(event_ids))
        unexplained_effects -= {(stream, event_id) for event_id in event_ids}
        obligations = [event["data"] for event in events if event["type"] == support.RECORDED]
        actual = [(item["payload"]["event_count"], item["payload"]["event_id"]) for item in obligations]
        violations["wrong_obligations"] += actual != list(enumerate(event_ids, 1))[: len(actual)]
        settlements = [event["data"] for event in events if event["type"] == support.SETTLED]
        outcome_by_id = {item["obligation_id"]: item.get("reason") or item["outcome"] for item in settlements}
        violations["duplicate_outcome"] += len(settlements) - len(outcome_by_id)
        outcomes[stream] = [outcome_by_id.get(item["obligation_id"], "open") for item in obligations]
        last_indexes: dict[tuple[str, str], int] = {}
        for item, outcome in zip(obligations, outcomes[stream]):
            index, lane = effect_indexes.get(item["idempotency_key"]), (item["provider"], item["target"])
            if index is None:
                violations["fulfilled_without_effect"] += outcome == "fulfilled"
                continue
            violations[f"{outcome}_with_effect"] += outcome not in ("fulfilled", "open", "outcome_unknown")
            violations["wrong_content"] += effects[index] != Call(
                item["provider"], item["idempotency_key"], stream, item["target"], item["payload"]
            )
            violations["reordered_effect"] += index < last_indexes.get(lane, -1)
            last_indexes[lane] = index
        outcomes[stream] += ["unprocessed"] * (len(event_ids) - len(obligations))
        if stream not in optional_streams:
            violations.update(outcome for outcome in outcomes[stream] if outcome != "fulfilled")
    violations["effect_without_event"] = len(unexplained_effects)
    return Verdict(dict(+violations), outcomes)


def create_request(event_id: str, provider: str, target: str, ttl_ms: Optional[int] = None, **options: int) -> Document:
    """Returns an event for one effect: through ConfigurableProcessor if there are options, else through "relay"."""
    return {
        "id": event_id,
        "type": "configurable.requested" if options else "effect.requested",
        "data": {"effects": [{"provider": provider, "target": target, "payload": 1, "ttl_ms": ttl_ms}], **options},
    }


class Deployment(support.Deployment):
    def __init__(self, directory: pathlib.Path) -> None:
        super().__init__(directory)
        self.provider = Provider()
        self.launcher = blackbox.LAUNCHER
        self.command_prefixes: dict[str, list[str]] = {}  # by node id; a prefix must exec the rest of the command
        self.pool = ThreadPoolExecutor(128)
        self.idle_connections: dict[str, list[http.client.HTTPConnection]] = collections.defaultdict(list)
        self.appends: list[Future] = []
        self.is_closed = False

    def start_command(self, arguments: list[str]) -> subprocess.Popen:
        """The start-up cache is off, because its background training process would outlive the check."""
        prefix = self.command_prefixes.get(arguments[2], []) if arguments[:2] == ["node", "--id"] else []
        log_file = self.directory / f"process-{len(self.children)}.log"
        with log_file.open("wb") as log:
            child = subprocess.Popen(
                [*prefix, self.launcher, *arguments],
                env={**os.environ, "SURETY_CACHE_DIR": ""},
                stdout=log,
                stderr=subprocess.STDOUT,
            )
        child.log_file = log_file
        self.children.append(child)
        return child

    def send_request(self, path: str, body: Optional[bytes] = None) -> tuple[int, bytes]:
        """Reuses connections, because one for each request exhausts the ephemeral ports at 450 requests/s."""
        if self.is_closed:
            raise RuntimeError(f"{path}: the deployment is closed")  # ends the retries of background appends
        address = random.choice(self.nodes)["url"].removeprefix("http://")
        try:
            connection = self.idle_connections[address].pop()
        except IndexError:
            connection = http.client.HTTPConnection(address, timeout=3)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                body,
                {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.idle_connections[address].clear()  # the node may have restarted
            return 0, str(error).encode()
        self.idle_connections[address].append(connection)
        return response.status, content

    def restart_node(self, node: Document) -> None:
        self.idle_connections.pop(node["url"].removeprefix("http://"), None)
        node["child"] = self.start_command(node["arguments"])

    def stop_nodes(self, nodes: list[Document]) -> None:
        for node in nodes:
            node["child"].terminate()
        for node in nodes:
            node["child"].wait(60)

    def start_workers(self, worker_count: int, processors: Optional[str] = None) -> list[subprocess.Popen]:
        workers = [self.start_worker(processors) for _ in range(worker_count)]
        require_precondition(
            wait_until(lambda: len(self.request_json("/v1/cluster")["workers"]) >= worker_count, 30),
            f"{worker_count} workers connect within 30 s",
        )
        return workers

    def append_events(self, stream: str, events: list[Document]) -> float:
        """Appends one batch, with retries for 90 s, and returns the monotonic time of the acknowledgement."""
        offsets = self.request_json(blackbox.get_events_path(stream), events)["offsets"]
        self.acknowledged.update({(stream, event["id"]): offset for event, offset in zip(events, offsets, strict=True)})
        return time.monotonic()

    def submit_event(self, stream: str, event: Document) -> Future:
        future = self.pool.submit(self.append_events, stream, [event])
        self.appends.append(future)
        return future

    def read_stream(self, stream: str) -> list[Document]:
        """Removes the padding of each obligation's payload, to bound the check's memory."""
        records: list[Document] = []
        while True:
            page = self.request_json(f"{blackbox.get_events_path(stream)}?from={len(records)}&limit=1000")
            for record in page["records"]:
                if record["event"]["type"] == support.RECORDED:
                    record["event"]["data"]["payload"].pop("padding", None)
            records += page["records"]
            if not page["records"] or page["next_offset"] >= page["end_offset"]:
                return records

    def verify_history(
        self,
        timeout_s: float,
        expects_effect: Callable[[Document], bool] = is_request,
        optional_streams: Collection[str] = (),
    ) -> Verdict:
        """Waits up to timeout_s until every stream is settled, and then runs check_history."""

        def is_settled(records: list[Document]) -> bool:
            events = [record["event"] for record in records]
            return sum(event["type"] == support.SETTLED for event in events) >= sum(map(expects_effect, events))

        deadline = time.monotonic() + timeout_s
        for future in self.appends:
            future.result()
        streams: dict[str, list[Document]] = {}
        pending_streams = sorted({stream for stream, _ in self.acknowledged})
        while pending_streams:
            is_last_read = time.monotonic() >= deadline
            with ThreadPoolExecutor(8) as readers:
                streams.update(zip(pending_streams, readers.map(self.read_stream, pending_streams)))
            pending_streams = (
                [] if is_last_read else [name for name in pending_streams if not is_settled(streams[name])]
            )
            time.sleep(1)  # after the last read, lets a late duplicate arrive
        return check_history(streams, self.acknowledged, list(self.provider.effects), expects_effect, optional_streams)

    def close(self) -> None:
        self.is_closed = True
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        self.pool.shutdown(cancel_futures=True)
        self.provider.shutdown()
        self.provider.server_close()


class Load:
    """Open-loop appends to the streams NAME-0 and up, in turn. A latency counts from the scheduled send time."""

    def __init__(
        self,
        deployment: Deployment,
        name: str,
        rate_per_s: int,
        stream_count: int,
        provider: str = "keyed",
        ttls_ms: tuple[Optional[int], ...] = (None,),
        **options: int,
    ) -> None:
        self.effect_times = deployment.provider.effect_times
        self.send_times: dict[tuple[str, str], float] = {}
        self.stop_signal = threading.Event()

        def send_events() -> None:
            start_time, index = time.monotonic(), 0
            while (
                not self.stop_signal.wait(start_time + index / rate_per_s - time.monotonic())
                and not deployment.is_closed
            ):
                stream = f"{name}-{index % stream_count}"
                event = create_request(f"event-{index}", provider, stream, ttls_ms[index % len(ttls_ms)], **options)
                self.send_times[stream, event["id"]] = start_time + index / rate_per_s
                deployment.submit_event(stream, event)
                index += 1

        self.thread = threading.Thread(target=send_events, daemon=True)
        self.thread.start()

    def stop_sending(self) -> None:
        self.stop_signal.set()
        self.thread.join()

    def wait_for_effects(self, timeout_s: float) -> bool:
        """Waits for the effects of the events that have been sent so far."""
        keys = list(self.send_times)
        return wait_until(lambda: all(key in self.effect_times for key in keys), timeout_s)

    def run_warmup(self, duration_s: float = 10) -> None:
        time.sleep(duration_s)
        require_precondition(self.wait_for_effects(20), "the warm-up events have their effects within 20 s")

    def list_latencies(self, start_time: float = 0) -> list[float]:
        """Covers the events sent from start_time on. An event without an effect counts with its age."""
        now = time.monotonic()
        return [
            self.effect_times.get(key, now) - send_time
            for key, send_time in list(self.send_times.items())
            if send_time >= start_time
        ]


def compute_p99(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * 0.99) - 1]


def finish_check(is_within_limit: bool, figure: str, violations: dict[str, int]) -> NoReturn:
    blackbox.finish(
        is_within_limit and not violations,
        figure + (f" violations={violations}" if violations else "") + ("" if HAS_TRIGGER else " (without trigger)"),
    )


def prepare_check(timeout_s: int = 230) -> None:
    """Builds a checkout if needed. From then on, SIGTERM or timeout_s ends the check through its clean-up."""
    blackbox.require_launcher()
    subprocess.run([blackbox.LAUNCHER, "--version"], stdout=subprocess.DEVNULL, check=True)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, support.exit_on_signal)
    signal.signal(signal.SIGALRM, support.exit_on_signal)
    signal.alarm(timeout_s)


@contextlib.contextmanager
def create_deployment() -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory(prefix="repro-") as directory:
        with contextlib.closing(Deployment(pathlib.Path(directory))) as deployment:
            yield deployment
