"""Helpers for checks of the operator's tools: processor versions, bulk actions and node restarts."""
import json
import pathlib
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from typing import Any, Optional

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import support

HAS_TRIGGER = "--without-trigger" not in sys.argv


def compile_processor(
    deployment: support.Deployment,
    version: int,
    event_types: list[str],
    body: str,
    state_version: int = 1,
    processor_id: str = "billing",
) -> str:
    """Returns the class directory of a processor whose process method has this body."""
    types = ", ".join(json.dumps(name) for name in event_types)
    return deployment.compile_class(
        f"""
        @ProcessorSpec(id = "{processor_id}", start = StartPosition.LATEST, version = {version},
                       stateVersion = {state_version}, eventTypes = {{{types}}},
                       timerNames = "*", onStateVersionChange = StateChange.REBUILD)
        public class TestProcessor implements Processor {{
          @Override
          public void process(Event event, ProcessorContext context) {{
            try {{
              {body}
              if (Thread.interrupted()) throw new InterruptedException();
            }} catch (InterruptedException e) {{
              throw new IllegalStateException(e);
            }}
          }}
        }}"""
    )


def send_request(
    deployment: support.Deployment,
    method: str,
    path: str,
    document: Any = None,
    node_index: int = 0,
    timeout_s: float = 20,
) -> tuple[int, Any]:
    """Sends one request without a retry. The status is 0 if there is no response."""
    body = None if document is None else json.dumps(document).encode()
    request = urllib.request.Request(
        deployment.nodes[node_index]["url"] + path,
        body,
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


def find_processor(deployment: support.Deployment, processor_id: str = "billing") -> dict[str, Any]:
    processors = deployment.request_json("/v1/cluster")["processors"]
    return next((item for item in processors if item["id"] == processor_id), {})


def deploy_version(
    deployment: support.Deployment, class_directory: str, version: int, old_worker: Optional[subprocess.Popen] = None
) -> subprocess.Popen:
    """Starts a worker, stops old_worker with SIGTERM, and waits until the version is the registered one."""
    worker = deployment.start_worker(class_directory)
    if old_worker:
        support.stop_process(old_worker)

    def is_registered() -> bool:
        processor = find_processor(deployment)
        return processor.get("version") == version and processor["worker_count"] > 0

    support.require_precondition(support.wait_until(is_registered, 60), f"version {version} is registered")
    return worker


def run_cli(deployment: support.Deployment, *arguments: str) -> list[Any]:
    """Runs a command that must succeed, and returns its JSON lines."""
    result = deployment.run_command(*arguments, "--json")
    support.require_precondition(result.returncode == 0, f"surety {' '.join(arguments)} succeeds: {result.stderr}")
    return [json.loads(line) for line in result.stdout.splitlines()]


def restart_node(deployment: support.Deployment, node: dict[str, Any]) -> None:
    node["child"].kill()
    node["child"].wait()
    node["child"] = deployment.start_command(node["arguments"])
