"""Helpers for checks in which one log entry ends a node."""
import json
import os
import pathlib
import subprocess
import sys
import urllib.error
import urllib.request
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import support

HAS_TRIGGER = "--without-trigger" not in sys.argv


def get_option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def start_nodes(deployment: support.Deployment, providers: dict[str, Any], default_heap_mib: int = 0) -> None:
    """Starts --nodes nodes (1) with a heap of --heap-mib. With 0, they have the launcher's heap."""
    if heap_mib := get_option("--heap-mib", default_heap_mib):
        os.environ["SURETY_JAVA_OPTS"] = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx{heap_mib}m"
    deployment.start_nodes(providers, get_option("--nodes", 1))


def start_processor(deployment: support.Deployment, body: str) -> subprocess.Popen:
    """Starts a worker for a processor of "work.requested" events, and waits for its registration."""
    worker = deployment.start_worker(
        deployment.compile_class(
            f"""
        @ProcessorSpec(id = "mailer", start = StartPosition.LATEST, eventTypes = "work.requested")
        public class TestProcessor implements Processor {{
          @Override
          public void process(Event event, ProcessorContext context) {{
            {body}
          }}
        }}"""
        )
    )
    support.require_precondition(
        support.wait_until(
            lambda: any(item["worker_count"] for item in deployment.request_json("/v1/cluster")["processors"]), 60
        ),
        "the processor is registered",
    )
    return worker


def send_request(
    deployment: support.Deployment,
    method: str,
    path: str,
    document: Any = None,
    node_index: int = 0,
    timeout_s: float = 10,
) -> tuple[int, Any]:
    """Sends one request without a retry. The status is 0 if there is no response."""
    request = urllib.request.Request(
        deployment.nodes[node_index]["url"] + path,
        None if document is None else json.dumps(document).encode(),
        {"Content-Type": "application/json", "Authorization": f"Bearer {deployment.token}"},
        method=method,
    )
    try:
        with blackbox.OPENER.open(request, timeout=timeout_s) as response:
            return response.status, json.loads(response.read())
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)
