"""Builds, deploys and operator commands for the deploy__ scripts."""
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support
from support import require_precondition, wait_until


def compile_build(deployment: scenario.Deployment, sources: dict[str, str], class_path: str = "") -> str:
    """Compiles public classes, by name, into one directory."""
    output_directory = pathlib.Path(tempfile.mkdtemp(dir=deployment.directory))
    for name, source in sources.items():
        (output_directory / f"{name}.java").write_text(support.JAVA_IMPORTS + source)
    options = ["-proc:none", "-J-XX:TieredStopAtLevel=1", "-cp", class_path or support.get_class_path()]
    result = subprocess.run([support.find_java_tool("javac"), *options, *map(str, output_directory.glob("*.java"))])
    require_precondition(result.returncode == 0, f"{list(sources)} compile")
    return str(output_directory)


def start_build(deployment: scenario.Deployment, build: str, *options: str) -> subprocess.Popen:
    return deployment.start_command(["worker", *deployment.get_connection_options(), "--processors", build, *options])


def wait_for_version(deployment: scenario.Deployment, version: int, worker_count: int = 1) -> None:
    def is_running() -> bool:
        cluster = deployment.request_json("/v1/cluster")
        return len(cluster["workers"]) == worker_count and {each["version"] for each in cluster["processors"]} == {
            version
        }

    require_precondition(wait_until(is_running, 60), f"version {version} runs within 60 s")


def list_pages(deployment: scenario.Deployment, path: str, document: Any = None) -> list[Any]:
    """Returns the items of the failure listing, or with a document those of a bulk action."""
    items, token = [], ""
    while token is not None:
        page = deployment.request_json(path + (token and f"{'&' if '?' in path else '?'}page_token={token}"), document)
        items += page["failures" if document is None else "items"]
        token = page["next_page_token"]
    return items


def list_parked(deployment: scenario.Deployment) -> list[scenario.Document]:
    return [item for item in list_pages(deployment, "/v1/failures") if item["parked"]]


def run_operator(deployment: scenario.Deployment, *arguments: str) -> subprocess.CompletedProcess:
    result = deployment.run_command(*arguments)
    print(f"$ {' '.join(arguments)}: {result.returncode} {(result.stdout + result.stderr).strip()[-400:]}", flush=True)
    return result


def copy_directories(deployment: scenario.Deployment, source_prefix: str, target_prefix: str) -> None:
    """Stops the nodes, replaces each directory TARGET_PREFIX-PORT with a copy, and starts them."""
    deployment.stop_nodes(deployment.nodes)
    for source in list(deployment.directory.glob(f"{source_prefix}-*")):
        target = source.with_name(source.name.replace(source_prefix, target_prefix))
        shutil.copytree(source, target.with_name("copy"))
        shutil.rmtree(target, ignore_errors=True)
        target.with_name("copy").rename(target)
    for node in deployment.nodes:
        deployment.restart_node(node)
    require_precondition(deployment.wait_until_ready(90), "the nodes are ready within 90 s")


def read_state(deployment: scenario.Deployment, stream: str, processor_id: str) -> scenario.Document:
    return deployment.request_json(f"/v1/streams/{stream}/processors/{processor_id}/state")["state"]


def list_payloads(deployment: scenario.Deployment, stream: str) -> list[Any]:
    return [call.payload["event_id"] for call in list(deployment.provider.effects) if call.stream == stream]


class Checks:
    """Collects the differences between expected values and those that the product reaches within a timeout."""

    def __init__(self) -> None:
        self.failures: list[str] = []

    def expect_value(self, description: str, get_actual: Any, expected: Any, timeout_s: float = 30) -> None:
        wait_until(lambda: get_actual() == expected, timeout_s)
        actual = get_actual()
        print(f"{'ok' if actual == expected else 'WRONG'}: {description}: {json.dumps(actual)[:600]}", flush=True)
        if actual != expected:
            self.failures.append(f"{description}: expected {expected}, actual {actual}")
