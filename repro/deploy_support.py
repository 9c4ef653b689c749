"""Builds, deploys and operator commands for the scripts about workers."""
import json
import pathlib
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
