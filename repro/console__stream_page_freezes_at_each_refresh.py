#!/usr/bin/env python3
"""The console shows an idle stream of 50 events, each a list of 2,500 ids (19 kB). Needs Chromium.

Expected: its refreshes take under 1 s of the page's CPU time in 10 s. Without the trigger, the ids are one string.
"""
import json
import os
import shutil
import subprocess
import time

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

    def get_cpu_seconds(self) -> float:
        metrics = self.call_method("Performance.getMetrics")["metrics"]
        return next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")

    def count_elements(self, selector: str) -> int:
        result = self.call_method("Runtime.evaluate", expression=f"document.querySelectorAll('{selector}').length")
        return result.get("result", {}).get("value", 0)


ids = [f"u{index}" for index in range(2500)]
with support.create_deployment() as deployment:
    deployment.start_nodes({})
    for index in range(50):
        deployment.append_event(
            "project-1", str(index), "noted", ids if clients_support.HAS_TRIGGER else ", ".join(ids)
        )
    browser = Browser(deployment)
    browser.call_method("Page.enable")
    browser.call_method(
        "Page.addScriptToEvaluateOnNewDocument", source=f"sessionStorage.setItem('surety-token', '{deployment.token}')"
    )
    browser.call_method("Page.navigate", url=f"{deployment.nodes[0]['url']}/console#/stream?name=project-1")
    is_shown = support.wait_until(lambda: browser.count_elements("#view pre") == 50, 60)
    support.require_precondition(is_shown, "the console shows 50 records within 60 s")
    time.sleep(1)
    browser.call_method("Performance.enable", timeDomain="threadTicks")
    start_s = browser.get_cpu_seconds()
    time.sleep(10)
    cpu_s = browser.get_cpu_seconds() - start_s
    figures = f"cpu_s={cpu_s:.2f} element_count={browser.count_elements('#view *')}"
    browser.session = {}
    browser.call_method("Browser.close")
    browser.child.wait(30)
support.report_failures([f"expected cpu_s under 1, actual {figures}"] * (cpu_s >= 1), figures)
