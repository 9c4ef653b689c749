#!/usr/bin/env python3
"""The console follows a stream. A restore removes its last record, and another record takes that offset. Needs Chromium.

The page is offline during the restore, as on a sleeping laptop. Expected: it then shows the stream's records.
Without the trigger, the page is reloaded.
"""
import json
import os
import shutil
import subprocess

import clients_support
import support


class Browser:
    """Chromium with one page, driven by the DevTools protocol over its standard input and output."""

    def __init__(self, deployment: support.Deployment) -> None:
        executable = os.environ.get("SURETY_BROWSER") or shutil.which("chromium")
        support.require_precondition(executable, "Chromium is installed")
        options = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]
        options += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-pipe"]
        self.child = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", executable, *options]
            + [f"--user-data-dir={deployment.directory}/browser", "about:blank"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        deployment.children.append(self.child)
        self.session = {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", **target, flatten=True)

    def call_method(self, method: str, **parameters):
        self.child.stdin.write(
            json.dumps({"id": 1, "method": method, "params": parameters, **self.session}).encode() + b"\0"
        )
        self.child.stdin.flush()
        while True:
            message = b""
            while (byte := self.child.stdout.read(1)) != b"\0":
                support.require_precondition(byte, f"Chromium answers {method}")
                message += byte
            if "id" in (response := json.loads(message)):
                return response.get("result", {})

    def set_offline(self, is_offline: bool) -> None:
        self.call_method(
            "Network.emulateNetworkConditions",
            offline=is_offline,
            latency=0,
            downloadThroughput=-1,
            uploadThroughput=-1,
        )

    def list_record_data(self) -> list[int]:
        expression = "[...document.querySelectorAll('#view pre')].map((element) => Number(element.textContent))"
        result = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        return result.get("result", {}).get("value", [])


def append_number(number: int) -> None:
    deployment.append_event("project-1", str(number), "noted", number)


with support.create_deployment() as deployment:
    deployment.start_nodes({})
    node = deployment.nodes[0]
    data_directory, backup_directory = (
        deployment.directory / f"data-{support.API_PORT}",
        deployment.directory / "backup",
    )
    append_number(1)
    support.stop_process(node["child"])
    shutil.copytree(data_directory, backup_directory)
    clients_support.restart_node(deployment, node)
    append_number(2)
    browser = Browser(deployment)
    browser.call_method("Page.enable")
    browser.call_method("Network.enable")
    browser.call_method(
        "Page.addScriptToEvaluateOnNewDocument", source=f"sessionStorage.setItem('surety-token', '{deployment.token}')"
    )
    browser.call_method("Page.navigate", url=f"{node['url']}/console#/stream?name=project-1")
    support.require_precondition(support.wait_until(lambda: browser.list_record_data() == [1, 2], 30), "the page loads")
    browser.set_offline(True)
    support.stop_process(node["child"])
    shutil.rmtree(data_directory)
    shutil.copytree(backup_directory, data_directory)
    clients_support.restart_node(deployment, node)
    append_number(3)
    append_number(4)
    expected = deployment.read_data("project-1", "noted")
    browser.set_offline(False)
    if not clients_support.HAS_TRIGGER:
        browser.call_method("Page.reload")
    support.require_precondition(support.wait_until(lambda: 4 in browser.list_record_data(), 30), "the page refreshes")
    support.wait_until(lambda: browser.list_record_data() == expected, 7)
    actual = browser.list_record_data()
    browser.session = {}
    browser.call_method("Browser.close")
    browser.child.wait(30)
support.report_failures([f"expected {expected}, actual {actual}"] * (actual != expected), f"the page shows {actual}")
