"""Starts nodes with a chosen heap, creates scoped tokens, and measures another client's appends."""
import http.client
import json
import os
import pathlib
import subprocess
import sys
from typing import Any, NoReturn, Optional

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import support

HAS_TRIGGER = "--without-trigger" not in sys.argv
JSON_TYPE = {"Content-Type": "application/json"}


def get_option(name: str, default: str) -> str:
    return next((argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")), default)


def start_nodes(
    deployment: support.Deployment, node_count: int = 1, heap: str = "", providers: Optional[dict[str, Any]] = None
) -> None:
    """An empty heap means the default. No obligation uses the default provider."""
    if heap:
        os.environ["SURETY_JAVA_OPTS"] = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx{heap}"
    deployment.start_nodes(
        providers
        or {
            "unused": {
                "connector": "http",
                "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects",
                "contract": {"key_retention": "24h"},
            }
        },
        node_count,
    )


def restart_node(deployment: support.Deployment, node: dict[str, Any]) -> None:
    node["child"] = deployment.start_command(node["arguments"])


def send_request(
    method: str,
    path: str,
    token: Optional[str],
    body: Any = None,
    node_index: int = 0,
    headers: Optional[dict[str, str]] = None,
    timeout_s: float = 30,
) -> tuple[int, bytes]:
    """The status is 0 if there is no response."""
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT + node_index, timeout=timeout_s)
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body, separators=(",", ":")).encode()
    try:
        authorization = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, path, body, {**JSON_TYPE, **authorization, **(headers or {})})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def create_token(deployment: support.Deployment, name: str, scopes: list[str], **fields: Any) -> str:
    token = deployment.request_json("/v1/tokens", {"name": name, "scopes": scopes, **fields})["token"]
    support.require_precondition(
        support.wait_until(
            lambda: all(
                send_request("GET", "/v1/cluster/leaders", token, node_index=index)[0] == 200
                for index in range(len(deployment.nodes))
            ),
            20,
        ),
        "every node knows the token",
    )
    return token


def describe_exits(deployment: support.Deployment) -> list[str]:
    """Returns one text for each node that has exited."""
    descriptions = []
    for node in deployment.nodes:
        child: subprocess.Popen = node["child"]
        if child.poll() is not None:
            cause = " (OutOfMemoryError)" if "OutOfMemoryError" in child.log_file.read_text(errors="replace") else ""
            descriptions.append(f"{node['name']} exited with {child.returncode}{cause}")
    return descriptions


def finish_check(is_correct: bool, expected: str, actual: str) -> NoReturn:
    blackbox.finish(is_correct, f"expected: {expected}; actual: {actual}")
