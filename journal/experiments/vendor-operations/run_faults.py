#!/usr/bin/env python3
"""Usage, from the repository's root: run_faults.py SEED. Checks every vendor operation against the mock's record."""
import collections
import json
import random
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import vendor_mocks
from vendor_mocks import pooled_support, support

SEED = int(sys.argv[1])
TEXT = '<!channel> <@U1> @here &amp; $(HOME) $$ ``` ````\r\n@all "\\ ü\u202e😀 a=b&metadata[surety_key]=x'
FAULTS = ["kill", "pause", "deploy", "restore", "kill", "kill_all", "restore", "deploy"]


def create_call(generator: random.Random, index: int, name: str) -> dict:
    text, kept = f"{name} {TEXT}", generator.choice(["", "kept_"])
    blocks = [{"type": "section", "text": {"type": "mrkdwn", "text": text}}, {"type": "markdown", "text": text}]
    github = {"provider": f"{kept}code", "target": f"acme/shop{index % 3}"}
    number, login = generator.randint(1, 3), generator.choice(["user", "user", "fast"]) + f"-{name}"
    card = generator.choice(["pm_good"] * 4 + ["pm_flaky"])
    call = generator.choice(
        [
            {"provider": f"{kept}chat", "target": f"C00{index % 3}", "payload": {"text": text, "blocks": blocks}},
            {**github, "operation": "comment", "payload": {"number": number, "body": "Log:", "text": text}},
            {**github, "operation": "request_reviewers", "payload": {"number": number, "reviewers": [login]}},
            {"provider": "pods", "target": "pod", "payload": {"image": "i", "command": [text], "env": {"A": text}}},
            {
                "provider": "charges",
                "target": f"cus_{index}",
                "payload": {"amount_cents": 5, "currency": "usd", "payment_method": card, "description": text},
            },
        ]
    )
    tag = {} if call["provider"].endswith("code") else {"tag": name}
    return {**call, **tag, "ttl_ms": generator.choice([3_600_000] * 3 + [3000])}


def is_text_intact(provider: str, payload: dict, effect: dict) -> bool:
    if "blocks" in payload:
        return "<" not in json.dumps(effect) and effect["blocks"][0]["text"]["verbatim"]
    if provider == "pods":
        container = effect["spec"]["containers"][0]
        values = [container["env"][0]["value"], container["command"][0]]
        return all(re.sub(r"\$(\$|\(\w+\))", lambda match: match[1], value) == payload["env"]["A"] for value in values)
    if "body" in payload:
        return effect["body"].endswith(f"\n\n`````\n{payload['text']}\n`````")
    return provider != "charges" or effect["description"] == payload["description"]


def inject_fault(deployment: pooled_support.Deployment, fault: str, node: dict, workers: list, providers: dict) -> None:
    if fault == "pause":
        node["child"].send_signal(signal.SIGSTOP)
        time.sleep(4)
        node["child"].send_signal(signal.SIGCONT)
    elif fault == "deploy":
        workers[-1].kill()
        workers.append(vendor_mocks.start_worker(deployment, len(workers) + 1))
    elif fault == "restore":
        deployment.restore_cluster()
        deployment.require_command("recovery", "confirm", "--archive-complete")
        list(deployment.pool.map(lambda name: deployment.require_command("providers", "resume", name), providers))
    else:
        nodes = deployment.nodes if fault == "kill_all" else [node]
        for node in nodes:
            node["child"].kill()
        for node in nodes:
            node["child"].wait()
            deployment.restart_node(node)
    support.require_precondition(deployment.wait_until_ready(120), f"the nodes are ready after {fault}")


pooled_support.scenario.prepare_check(1200)
vendors, stop_signal, generator = vendor_mocks.Vendors(SEED), threading.Event(), random.Random(SEED)
with pooled_support.create_deployment() as deployment:
    providers = vendors.create_providers(deployment, call_timeout="1s", max_sender_pause="15s")
    deployment.start_nodes(providers, 3)
    workers = [vendor_mocks.start_worker(deployment, 1)]
    deployment.require_command("archive", "enable", str(deployment.archive))
    support.wait_until(lambda: "active" in deployment.run_command("archive", "status").stdout, 60)
    vendors.fault_share = 0.2

    def produce_calls(index: int) -> list:
        """Each append repeats the earlier events, as a producer does after a restore."""
        events, source = [], random.Random(SEED * 1000 + index)
        while True:
            is_last = stop_signal.wait(source.uniform(0, 4))
            name = f"e{index}x{len(events)}"
            events.append({"id": name, "type": "call", "data": create_call(source, index, name)})
            while deployment.call_api("POST", f"/v1/streams/s{index}/events", events)[0] != 200:
                time.sleep(0.5)
            if is_last:
                return events

    producers = ThreadPoolExecutor(60).map(produce_calls, range(60))
    try:
        for fault in generator.sample(FAULTS, len(FAULTS)):
            time.sleep(generator.uniform(6, 12))
            deployment.log_step(fault)
            inject_fault(deployment, fault, generator.choice(deployment.nodes), workers, providers)
        time.sleep(5)
    finally:
        stop_signal.set()
    appended = list(producers)

    def is_settled(stream: str) -> bool:
        lag = deployment.request_json(f"/v1/streams/{stream}")["processors"][0]["lag"]
        return not lag and not vendor_mocks.mocks.list_open_obligations(deployment, stream)

    for _ in range(2):
        support.wait_until(lambda: all(is_settled(f"s{index}") for index in range(60)), 200)
        time.sleep(5)
    violations, totals = collections.defaultdict(list), collections.Counter()
    for index, events in enumerate(appended):
        outcomes = {item["obligation_id"]: item for item in deployment.read_data(f"s{index}", support.SETTLED)}
        obligations = deployment.read_data(f"s{index}", support.RECORDED)
        expected_count = len(events)
        for item in obligations:
            payload, outcome = item["payload"], outcomes.get(item["obligation_id"], {"outcome": "open"})
            effects = vendors.effects.pop(payload.get("reviewers", [item["idempotency_key"]])[0], [])
            result = outcome.get("reason") or outcome["outcome"]
            expected_count += bool(item.get("tag")) and result == "fulfilled"
            totals[item["provider"], item.get("operation") or "", result, len(effects)] += 1
            if len(effects) not in {"fulfilled": [1], "outcome_unknown": [0, 1], "open": []}.get(result, [0]):
                violations["wrong_effect_count"].append((item, outcome, len(effects)))
            if not all(is_text_intact(item["provider"], payload, effect) for effect in effects):
                violations["changed_text"].append((item, effects))
        if expected_count != len(obligations):
            violations["wrong_obligation_count"].append((index, expected_count, len(obligations)))
    violations["effect_without_obligation"] = list(vendors.effects.items())
    violations["pod_left"] = [pod for pod in vendors.pods.values() if "schedulingGates" not in pod["spec"] and "deletionTimestamp" not in pod["metadata"]]
for row, count in sorted(totals.items()):
    print(*row, count)
print(totals.total(), "obligations;", dict(vendors.counts))
for name, items in violations.items():
    print(name, len(items), str(items[:2])[:3000])
sys.exit(any(violations.values()))
