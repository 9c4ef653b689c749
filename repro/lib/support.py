"""Starts nodes, workers and a scripted provider on loopback.

The working directory is the product's root. A check uses 20 ports from REPRO_PORT (default 9400).
"""
import contextlib
import http.server
import os
import pathlib
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any, Callable, Iterator, NamedTuple, NoReturn, Optional

import blackbox

API_PORT = int(os.environ.get("REPRO_PORT", "9400"))
PEER_PORT = API_PORT + 5
PROVIDER_PORT = API_PORT + 15
RECORDED = "surety.obligation.recorded"
SETTLED = "surety.obligation.settled"
PARKED = "surety.processor.parked"
JAVA_IMPORTS = "".join(
    f"import {package}.*;\n"
    for package in (
        "com.fasterxml.jackson.annotation",
        "com.fasterxml.jackson.core.type",
        "dev.surety.client",
        "dev.surety.sdk",
        "java.math",
        "java.time",
        "java.util",
    )
)


def wait_until(condition: Callable[[], Any], timeout_s: float) -> Any:
    """Returns the first true value of condition, or its last value after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def require_precondition(value: Any, description: str) -> None:
    """Exits with 2, to separate a check that could not run from a wrong behaviour (1)."""
    if not value:
        print(f"precondition failed: {description}")
        sys.exit(2)


def get_distribution_directory() -> str:
    return "." if os.path.exists("lib/surety-sdk.jar") else "cli/target/surety"


def find_java_tool(name: str) -> str:
    script = f'source {get_distribution_directory()}/bin/find-java.sh && find_java_home javac && echo "$java_home"'
    return f"{subprocess.check_output(['bash', '-c', script], text=True).strip()}/bin/{name}"


def get_class_path() -> str:
    return f"{get_distribution_directory()}/lib/*"


class Request(NamedTuple):
    key: str
    body: bytes
    authorization: Optional[str]


class ScriptedProvider(http.server.ThreadingHTTPServer):
    """A provider with idempotency keys. create_response returns the HTTP response, or None to close the connection."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, port: int = PROVIDER_PORT) -> None:
        super().__init__(("127.0.0.1", port), ScriptedHandler)
        self.requests: list[Request] = []
        self.effects: dict[str, bytes] = {}
        self.create_response: Callable[[Request], Optional[bytes]] = self.apply_effect
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def apply_effect(self, request: Request) -> bytes:
        self.effects.setdefault(request.key, request.body)
        return encode_response(200, b"{}")

    def get_configuration(self, **settings: Any) -> dict[str, Any]:
        return {
            "connector": "http",
            "url": f"http://127.0.0.1:{self.server_port}/effects",
            "contract": {"key_retention": "24h"},
            **settings,
        }

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(request, client_address)


class ScriptedHandler(blackbox.ProviderHandler):
    def do_POST(self) -> None:
        request = Request(self.headers["Idempotency-Key"].strip('"'), self.read_body(), self.headers["Authorization"])
        self.server.requests.append(request)
        response = self.server.create_response(request)
        if response is None:
            self.close_connection = True
        else:
            self.wfile.write(response)


def encode_response(status: int, body: bytes, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 %d Status\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%s\r\n%s" % (
        status,
        len(body),
        headers,
        body,
    )


class Deployment(blackbox.Cluster):
    def __init__(self, directory: pathlib.Path) -> None:
        super().__init__({"nodes": [], "workers": [], "token": secrets.token_urlsafe(32)})
        self.directory = directory
        self.children: list[subprocess.Popen] = []
        self.acknowledged: dict[tuple[str, str], int] = {}
        self.token_file = directory / "token"
        self.token_file.touch(0o600)
        self.token_file.write_text(self.token)

    def start_command(self, arguments: list[str], **options: Any) -> subprocess.Popen:
        """The start-up cache is off, because its background training process would outlive the check."""
        log_file = self.directory / f"process-{len(self.children)}.log"
        with log_file.open("wb") as log:
            child = subprocess.Popen(
                [blackbox.LAUNCHER, *arguments],
                env={**os.environ, "SURETY_CACHE_DIR": ""},
                **{"stdout": log, "stderr": subprocess.STDOUT, **options},
            )
        child.log_file = log_file
        self.children.append(child)
        return child

    def write_providers(self, providers: dict[str, Any], file_name: str = "providers.yaml") -> str:
        path = self.directory / file_name
        path.write_text(blackbox.format_providers(providers))
        return str(path)

    def start_node(self, node_id: str, api_port: int, peers: str, *options: str) -> dict[str, Any]:
        arguments = [
            "node",
            "--id",
            node_id,
            "--data",
            str(self.directory / f"data-{api_port}"),
            "--listen",
            f"127.0.0.1:{api_port}",
            "--peers",
            peers,
            "--token-file",
            str(self.token_file),
            "--config",
            str(self.directory / "providers.yaml"),
            *options,
        ]
        return {
            "name": node_id,
            "url": f"http://127.0.0.1:{api_port}",
            "arguments": arguments,
            "child": self.start_command(arguments),
        }

    def start_nodes(self, providers: dict[str, Any], node_count: int = 1) -> None:
        self.write_providers(providers)
        self.nodes = [
            self.start_node(f"node-{index + 1}", API_PORT + index, format_peers(node_count))
            for index in range(node_count)
        ]
        require_precondition(self.wait_until_ready(60), "the nodes are ready within 60 s")

    def wait_until_ready(self, timeout_s: float) -> bool:
        return wait_until(lambda: all(map(is_ready, self.nodes)), timeout_s)

    def get_connection_options(self) -> list[str]:
        return ["--nodes", ",".join(node["url"] for node in self.nodes), "--token-file", str(self.token_file)]

    def start_worker(self, processors: Optional[str] = None) -> subprocess.Popen:
        examples = f"{get_distribution_directory()}/examples/surety-examples.jar"
        return self.start_command(["worker", *self.get_connection_options(), "--processors", processors or examples])

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        return subprocess.run(
            [blackbox.LAUNCHER, *arguments, *self.get_connection_options()], capture_output=True, text=True, timeout=60
        )

    def compile_class(self, source: str) -> str:
        """Compiles one public class against the product's jars and returns the output directory."""
        output_directory = tempfile.mkdtemp(dir=self.directory)
        source_file = pathlib.Path(output_directory, re.search(r"public class (\w+)", source)[1] + ".java")
        source_file.write_text(JAVA_IMPORTS + source)
        result = subprocess.run([find_java_tool("javac"), "-proc:none", "-cp", get_class_path(), str(source_file)])
        require_precondition(result.returncode == 0, f"{source_file.name} compiles")
        return output_directory

    def append_event(self, stream: str, event_id: str, event_type: str, data: Any = None) -> int:
        event = {"id": event_id, "type": event_type, "data": data}
        return self.request_json(blackbox.get_events_path(stream), event)["offsets"][0]

    def read_data(self, stream: str, event_type: str) -> list[Any]:
        return [
            record["event"].get("data") for record in self.read_stream(stream) if record["event"]["type"] == event_type
        ]

    def request_effect(self, stream: str, event_id: str, provider: str) -> None:
        """Appends an event for which the example processor "relay" records one obligation."""
        effect = {"provider": provider, "target": stream, "payload": {"decline": False}}
        self.acknowledged[stream, event_id] = self.append_event(
            stream, event_id, "effect.requested", {"effects": [effect]}
        )

    def find_violations(self, effects: list[str], timeout_s: float) -> dict[str, int]:
        """Waits up to timeout_s for an outcome of each requested effect, which must be fulfilled exactly once."""
        names = {stream for stream, _ in self.acknowledged}

        def list_outcomes() -> list[str]:
            return [data["outcome"] for name in names for data in self.read_data(name, SETTLED)]

        wait_until(lambda: len(list_outcomes()) >= len(self.acknowledged), timeout_s)
        time.sleep(blackbox.LATE_DELAY_S + 1)
        violations = blackbox.find_violations(
            {name: self.read_stream(name) for name in names}, self.acknowledged, effects
        )
        violations["not_fulfilled"] = len(self.acknowledged) - list_outcomes().count("fulfilled")
        return dict(+violations)


def format_peers(node_count: int) -> str:
    return ",".join(f"node-{index + 1}=127.0.0.1:{PEER_PORT + index}" for index in range(node_count))


def is_ready(node: dict[str, Any]) -> bool:
    return blackbox.Cluster({"nodes": [node], "workers": []}).send_request("/health/ready")[0] == 200


def stop_process(child: subprocess.Popen) -> None:
    child.terminate()
    child.wait(30)


def exit_on_signal(signal_number: int, frame: Any) -> NoReturn:
    print(f"the check was interrupted by {signal.Signals(signal_number).name}")
    sys.exit(2)


@contextlib.contextmanager
def create_deployment() -> Iterator[Deployment]:
    """Kills its child processes and deletes its directory at exit, on SIGTERM, or after 175 s."""
    blackbox.require_launcher()
    subprocess.run([blackbox.LAUNCHER, "--version"], stdout=subprocess.DEVNULL, check=True)  # builds a checkout
    signal.signal(signal.SIGTERM, exit_on_signal)
    signal.signal(signal.SIGALRM, exit_on_signal)
    signal.alarm(175)
    with tempfile.TemporaryDirectory(prefix="repro-") as directory:
        deployment = Deployment(pathlib.Path(directory))
        try:
            yield deployment
        finally:
            signal.alarm(0)
            for child in deployment.children:
                child.kill()
            for child in deployment.children:
                child.wait()
