"""Helpers for checks that follow the manual. They use only the HTTP API, the `surety` command and the test kit."""
import pathlib
import re
import subprocess
import sys
import tempfile
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support


def compile_sources(deployment: scenario.Deployment, *sources: str) -> str:
    """Compiles public classes against the product's jars, and returns the output directory."""
    output_directory = tempfile.mkdtemp(dir=deployment.directory)
    source_files = []
    for source in sources:
        source_file = pathlib.Path(
            output_directory, re.search(r"public (?:abstract |final )?class (\w+)", source)[1] + ".java"
        )
        source_file.write_text(support.JAVA_IMPORTS + source)
        source_files.append(str(source_file))
    result = subprocess.run(
        [support.find_java_tool("javac"), "-proc:none", "-cp", support.get_class_path(), *source_files]
    )
    scenario.require_precondition(result.returncode == 0, "the processors compile")
    return output_directory


def create_jar(class_directory: str) -> str:
    jar_file = f"{class_directory}.jar"
    subprocess.run([support.find_java_tool("jar"), "-cf", jar_file, "-C", class_directory, "."], check=True)
    return jar_file


def wait_until_started(worker: subprocess.Popen) -> str:
    """Returns the worker's log once it has connected or exited."""
    scenario.require_precondition(
        scenario.wait_until(
            lambda: worker.poll() is not None or "Connected to" in worker.log_file.read_text(errors="replace"), 40
        ),
        "the worker connects or exits within 40 s",
    )
    return worker.log_file.read_text(errors="replace")


def list_failures(deployment: scenario.Deployment) -> list[dict[str, Any]]:
    page = deployment.request_json("/v1/failures")
    return next(value for value in page.values() if isinstance(value, list))


def read_metrics(deployment: scenario.Deployment, node: dict[str, Any]) -> dict[str, float]:
    """Returns the samples of one node by name and labels, or nothing if it does not answer."""
    status, body = scenario.blackbox.Cluster({"nodes": [node], "workers": [], "token": deployment.token}).send_request(
        "/metrics"
    )
    lines = body.decode().splitlines() if status == 200 else []
    return {
        line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line and not line.startswith("#")
    }
