#!/usr/bin/env python3
"""Projects send usage to organizations while nodes fail, versions roll out, and streams are trimmed and erased.

Twice, the cluster loses every disk and is restored from its archive. POOLED_SEED selects the faults.
"""
import collections
import itertools
import os
import random
import secrets
import shutil
import signal
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pooled_support
from pooled_support import SENT_PROVIDER, Deployment, Document, create_usage, scenario, wait_until

blackbox, support = scenario.blackbox, scenario.support

SEED = int(os.environ.get("POOLED_SEED", "1"))
PROJECT_COUNT = 24
ORGANIZATION_COUNT = 3
FAULTS = ["kill", "kill", "pause", "pause", "wipe", "worker", "restore", "restore"]


class Run:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.workers = {1: deployment.start_application(3, has_archive=True)}
        self.worker_lock = threading.Lock()
        self.stop_signal = threading.Event()
        self.restore_count = 0
        self.violations: collections.Counter = collections.Counter()
        self.coverage: collections.Counter = collections.Counter()
        self.event_ids: dict[str, list[str]] = {}
        self.erased_markers: dict[str, str] = {}
        self.abort_times: dict[int, str] = {}
        self.outcomes: dict[str, Document] = {}

    def report_violation(self, name: str, detail: Any) -> None:
        self.violations[name] += 1
        if self.violations[name] <= 3:
            self.deployment.log_step(f"VIOLATION {name}: {str(detail)[:600]}")

    def call_until_answered(self, method: str, path: str, document: Any = None) -> tuple[int, Any]:
        """Repeats a request as a client does, and also while a restore awaits its confirmation."""
        while not self.deployment.is_closed:
            status, body = self.deployment.call_api(method, path, document)
            if status not in (0, 429, 503, 504) and "recovery confirm" not in str(body):
                return status, body
            time.sleep(0.2)
        raise RuntimeError(f"{path}: the deployment is closed")

    def require_success(self, method: str, path: str, document: Any = None) -> Any:
        status, body = self.call_until_answered(method, path, document)
        if status != 200:
            self.report_violation("refused_request", (method, path, body))
        return body

    def produce_usage(self, index: int) -> None:
        stream, generator, events = f"project-{index}", random.Random(index), []
        path, restore_count = blackbox.get_events_path(stream), 0
        while not self.stop_signal.wait(0.25) or restore_count != self.restore_count:
            if restore_count != self.restore_count:
                restore_count = self.restore_count
                self.require_success("POST", path, events)
            options = {"delay_ms": generator.randrange(8000)} if generator.random() < 0.1 else {}
            events.append(create_usage(f"{stream}/{len(events)}", to=f"org-{index % ORGANIZATION_COUNT}", **options))
            self.require_success("POST", path, events[-1])
        self.event_ids[stream] = [event["id"] for event in events]

    def erase_pairs(self, name: str, is_forced: bool) -> None:
        """Erases a target while its sender sends, and then the sender. Only the sender has the marker."""
        for index in itertools.count():
            if self.stop_signal.is_set():
                return
            sender, target, marker = f"sender-{name}-{index}", f"target-{name}-{index}", secrets.token_hex(12)
            status = 0
            for count in itertools.count():
                event = create_usage(f"{sender}/{count}", to=target, marker=marker)
                self.require_success("POST", blackbox.get_events_path(sender), event)
                if status == 200:
                    break
                time.sleep(random.uniform(0, 0.3 if is_forced else 1.5))
                if count >= 2:
                    status, _ = self.call_until_answered("DELETE", f"/v1/streams/{target}?force={is_forced}".lower())
            self.check_erased_target(sender, target, is_forced)
            while self.call_until_answered("DELETE", f"/v1/streams/{sender}")[0] != 200:
                time.sleep(0.5)
            self.erased_markers[sender] = marker

    def check_erased_target(self, sender: str, target: str, is_forced: bool) -> None:
        def list_events() -> list[Document]:
            page = self.require_success("GET", f"{blackbox.get_events_path(sender)}?from=0&limit=1000")
            events = [record["event"] for record in page["records"]]
            counts = collections.Counter(event["type"] for event in events)
            return events if counts[support.SETTLED] == 2 * counts["usage"] else []

        events = wait_until(list_events, 120)
        if not events:
            self.report_violation("unsettled_sender", sender)
        outcomes = {
            event["data"]["obligation_id"]: event["data"] for event in events if event["type"] == support.SETTLED
        }
        fulfilled_ids = []
        for recorded in (event["data"] for event in events if event["type"] == support.RECORDED):
            if recorded["provider"] == SENT_PROVIDER:
                outcome = outcomes[recorded["obligation_id"]]
                self.coverage[f"sent_{outcome.get('reason') or outcome['outcome']}"] += 1
                fulfilled_ids += [recorded["payload"]["id"]] * (outcome["outcome"] == "fulfilled")
        effect_ids = [effect["event_id"] for effect in self.deployment.list_effects(target)]
        if effect_ids != (fulfilled_ids[: len(effect_ids)] if is_forced else fulfilled_ids):
            self.report_violation("false_outcome", (sender, fulfilled_ids, effect_ids))

    def follow_outcomes(self) -> None:
        """Between two errors, the feed has each of a project's outcomes once, in order."""
        cursor, last_counts = "", {}
        while not self.stop_signal.wait(0.05):
            status, page = self.call_until_answered("GET", f"/v1/outcomes?prefix=project-&limit=1000{cursor}")
            if status != 200:
                self.coverage[f"feed_{status}"] += 1
                since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
                cursor, last_counts = f"&since={since}", {}
                continue
            cursor = cursor.split("&cursor=")[0] + f"&cursor={urllib.parse.quote(page['cursor'])}"
            for item in page["outcomes"]:
                lane, count = (item["stream"], item["provider"]), item["payload"]["count"]
                if item["outcome"] != "fulfilled" or count != last_counts.get(lane, count - 1) + 1:
                    self.report_violation("wrong_feed", (last_counts.get(lane), item))
                last_counts[lane] = count
                self.outcomes[item["obligation_id"]] = item

    def roll_out_versions(self) -> None:
        registered_version = 1
        for version in itertools.count(2):
            for percent in (20, 60, 0):
                self.require_success("POST", "/v1/processors/pool/rollout", {"version": version, "percent": percent})
                if version not in self.workers:
                    self.workers[version] = self.deployment.start_version(version)
                    wait_until(lambda: self.count_obligations(version), 60)
                self.stop_signal.wait(3)
            self.check_figures(version)
            self.require_success("POST", "/v1/processors/pool/rollout", {"version": version, "percent": 50})
            time.sleep(1)
            action = "promote" if version % 2 else "abort"
            self.require_success("POST", f"/v1/processors/pool/{action}")
            self.deployment.log_step(f"{action} {version}")
            self.coverage[action] += 1
            if action == "abort":
                self.abort_times[version] = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
            time.sleep(4)
            with self.worker_lock:
                self.workers.pop(version if action == "abort" else registered_version).kill()
            registered_version = registered_version if action == "abort" else version
            if self.stop_signal.is_set():
                return

    def count_obligations(self, version: int) -> int:
        """An effect with the target "own" stands for a sent event too."""
        calls = list(self.deployment.provider.effects)
        return sum(1 + (call.target == "own") for call in calls if call.payload["version"] == version)

    def check_figures(self, version: int) -> None:
        counts = [0, 0]

        def are_equal() -> bool:
            rollout = self.require_success("GET", "/v1/cluster")["processors"][0]["rollout"]
            figures = rollout["versions"][1] if rollout else {}
            counts[:] = [figures.get("fulfilled_count") or 0, self.count_obligations(version)]
            counts[0] += figures.get("failed_count") or 0
            return counts[0] == counts[1]

        if not wait_until(are_equal, 120):
            self.report_violation("wrong_figures", (version, counts))
        self.coverage["canary_outcomes"] += counts[1]

    def inject_fault(self, fault: str, node: Document) -> None:
        deployment = self.deployment
        deployment.log_step(f"{fault} {node['name']}")
        if fault == "pause":
            node["child"].send_signal(signal.SIGSTOP)
            time.sleep(7)
            node["child"].send_signal(signal.SIGCONT)
        elif fault == "worker":
            with self.worker_lock:
                for version, worker in list(self.workers.items()):
                    worker.kill()
                    self.workers[version] = deployment.start_version(version)
        elif fault == "restore":
            deployment.restore_cluster()
            deployment.require_command("recovery", "confirm", "--archive-complete")
            deployment.require_command("providers", "resume", "keyed")
            self.restore_count += 1
        else:
            node["child"].kill()
            node["child"].wait()
            if fault == "wipe":
                shutil.rmtree(pooled_support.get_data_directory(node))
            time.sleep(3)
            deployment.restart_node(node)
        if not deployment.wait_until_ready(120):
            deployment.fail_if_node_exited(deployment.start_time)
            scenario.finish_check(False, f"the nodes are not ready 120 s after the fault {fault}", {})

    def check_effects(self) -> None:
        deployment = self.deployment
        expected_count = 2 * sum(map(len, self.event_ids.values()))
        effects = deployment.provider.effects
        wait_until(lambda: sum(call.stream.startswith(("project", "org")) for call in effects) >= expected_count, 90)
        time.sleep(3)
        lanes = collections.defaultdict(list)
        for call in effects:
            lanes[call.stream, call.target].append(call.payload)
        for stream, event_ids in self.event_ids.items():
            own = [(effect["event_id"], effect["count"]) for effect in lanes[stream, "own"]]
            if sorted(dict(own)) != sorted(event_ids) or [count for _, count in own] != list(range(1, len(own) + 1)):
                self.report_violation("wrong_effects", (stream, len(own), set(event_ids) ^ set(dict(own))))
            organization = f"org-{int(stream.split('-')[1]) % ORGANIZATION_COUNT}"
            received = [(effect["event_id"], effect["sender_count"]) for effect in lanes[organization, stream]]
            if received != own or len(own) != len(event_ids):
                self.report_violation("wrong_sent_events", (stream, len(own), len(received), set(own) ^ set(received)))
        for index in range(ORGANIZATION_COUNT):
            counts = sorted(effect["count"] for effect in deployment.list_effects(f"org-{index}"))
            if counts != list(range(1, len(counts) + 1)):
                self.report_violation("wrong_state", f"org-{index}")
        for item in self.outcomes.values():
            if item["recorded_at"] > self.abort_times.get(item["processor_version"], "9"):
                self.report_violation("commit_after_abort", item)
        self.coverage["effects"] = len(effects)

    def check_deletions(self) -> None:
        for stream in self.erased_markers:
            path = f"/v1/streams/{stream}/erasure"
            if not wait_until(lambda: self.call_until_answered("GET", path)[1].get("state") == "complete", 60):
                self.report_violation("unfinished_erasure", self.call_until_answered("GET", path))
                break
        for stream in ("project-0", "org-0"):
            if self.call_until_answered("GET", f"{blackbox.get_events_path(stream)}?from=0")[0] != 410:
                self.report_violation("partial_read_or_no_trim", stream)
        self.deployment.stop_nodes(self.deployment.nodes)
        for path in (path for path in self.deployment.directory.glob("data-*/**/*") if path.is_file()):
            content = path.read_bytes()
            for stream, marker in self.erased_markers.items():
                if marker.encode() in content:
                    self.report_violation("erased_bytes", (stream, path))
        self.coverage["erased_senders"] = len(self.erased_markers)


def main() -> None:
    scenario.prepare_check(900)
    generator = random.Random(SEED)
    with pooled_support.create_deployment() as deployment:
        run = Run(deployment)
        run.require_success("PUT", "/v1/retention", {"prefix": "project-", "retention_seconds": 5})
        rule = {"prefix": "org-", "retention_seconds": 1, "deduplication_seconds": 1}
        run.require_success("PUT", "/v1/retention", rule)
        pool = ThreadPoolExecutor(PROJECT_COUNT + 6)
        tasks = [pool.submit(run.produce_usage, index) for index in range(PROJECT_COUNT)]
        tasks += [pool.submit(run.erase_pairs, str(index), index % 2 == 0) for index in range(4)]
        tasks += [pool.submit(run.follow_outcomes), pool.submit(run.roll_out_versions)]
        try:
            for fault in generator.sample(FAULTS, len(FAULTS)):
                time.sleep(generator.uniform(4, 9))
                run.inject_fault(fault, generator.choice(deployment.nodes))
            time.sleep(5)
        finally:
            run.stop_signal.set()
        for task in tasks:
            task.result()
        run.check_effects()
        run.check_deletions()
    scenario.finish_check(True, f"coverage={dict(run.coverage)}", dict(run.violations))


main()
