"""Three real nodes with TLS, and a provider that records each request."""

import asyncio
import json
import os
import subprocess
import threading
import time
from dataclasses import dataclass, field
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from surety import parse_json
from surety.client import SuretyClient, SuretyError

TIMEOUT_SECONDS = 120


@dataclass
class Cluster:
    directory: Path
    home: Path
    # The keyword arguments of a worker or a client.
    connection: dict = field(default_factory=dict)
    node_pids: list = field(default_factory=list)
    # By idempotency key, the target and the payload, in the order of arrival.
    effects: dict = field(default_factory=dict)
    processes: list = field(default_factory=list)

    def start_process(self, command, environment=None, **options):
        """Starts a process that ends with the cluster at the latest."""
        process = subprocess.Popen(command, cwd=self.directory, env=os.environ | (environment or {}), **options)
        self.processes.append(process)
        return process

    def format_worker_options(self):
        nodes, token_file, ca_file = self.connection.values()
        return ["--nodes", ",".join(nodes), "--token-file", token_file, "--ca-file", ca_file]

    def list_payloads(self, target):
        return [payload for effect_target, payload in list(self.effects.values()) if effect_target == target]


async def wait_until_passes(check):
    """Repeats the async function `check` until its assertions hold and its requests succeed."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return await check()
        except (AssertionError, SuretyError):
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.02)


def start_provider(effects):
    """It declines the target `declined`, and applies any other with the result {"id":1}."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self):
            request = parse_json(self.rfile.read(int(self.headers["Content-Length"])))
            status, body = 402, b'{"state":"declined","message":"no funds","code":"insufficient_funds"}'
            if request["target"] != "declined":
                effects[self.headers["Idempotency-Key"]] = (request["target"], request.get("payload"))
                status, body = 200, b'{"state":"applied","result":{"id":1}}'
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), Path(os.environ["SURETY_HOME"]))
    provider = start_provider(cluster.effects)
    url = f"http://127.0.0.1:{provider.server_port}"
    payments = {"connector": "http", "url": url, "success": "protocol", "contract": {"key_retention": "24h"}}
    (cluster.directory / "providers.yaml").write_text(json.dumps({"providers": {"payments": payments}}))
    options = "cluster up --data cluster --port 0 --workers 0 --tls --archive none --config providers.yaml"
    launcher = cluster.start_process([cluster.home / "bin/surety", *options.split()])
    try:
        manifest_file = cluster.directory / "cluster/cluster.json"
        while not manifest_file.exists() and launcher.poll() is None:
            time.sleep(0.05)
        manifest = json.loads(manifest_file.read_text())
        nodes = [node["url"] for node in manifest["nodes"]]
        cluster.connection = {"nodes": nodes, "token_file": manifest["token_file"], "ca_file": manifest["ca_file"]}
        cluster.node_pids = [node["pid"] for node in manifest["nodes"]]
        yield cluster
    finally:
        for process in cluster.processes[1:]:
            process.kill()
        launcher.terminate()
        for process in cluster.processes:
            process.wait()
        provider.shutdown()


@pytest.fixture
async def client(cluster):
    async with SuretyClient(**cluster.connection, retry_timeout=timedelta(seconds=TIMEOUT_SECONDS)) as client:
        yield client
