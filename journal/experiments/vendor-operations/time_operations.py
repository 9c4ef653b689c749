#!/usr/bin/env python3
"""Run from the repository's root. Times each vendor operation from its append to its outcome, and tries odd payloads."""
import itertools
import socketserver
import statistics
import time
from typing import Any

import vendor_mocks
from vendor_mocks import pooled_support, support

socketserver.StreamRequestHandler.disable_nagle_algorithm = True
NUMBERS = itertools.count(1)
OLD_TIME = "2020-01-01T00:00:00Z"


def run_call(provider: str, target: str, payload: Any, operation: str = "", timeout_s: int = 30) -> tuple[float, dict]:
    stream = f"s{next(NUMBERS)}"
    data = {"provider": provider, "target": target, "payload": payload, **({"operation": operation} if operation else {})}
    start_time = time.monotonic()
    while time.monotonic() < start_time + timeout_s:
        status, body = deployment.call_api("POST", f"/v1/streams/{stream}/events?wait=settled", {"id": "e", "type": "call", "data": data})
        if status == 400:
            return 0, body
        if status == 200 and body.get("outcomes"):
            return (time.monotonic() - start_time) * 1000, body["outcomes"][0]
    return timeout_s * 1000, {"outcome": "open", "message": deployment.request_json(f"/v1/streams/{stream}/obligations")}


def time_call(name: str, provider: str, target: str, create_payload: Any, operation: str = "") -> None:
    results = [run_call(provider, target, create_payload(), operation) for _ in range(20)][5:]
    assert all(outcome["outcome"] == "fulfilled" for _, outcome in results), str(results[0])[:500]
    times = [time_ms for time_ms, _ in results]
    print(f"{name}: median {statistics.median(times):.1f} ms, worst {max(times):.1f} ms", flush=True)


def time_lookup(name: str, fault: str, *call: Any) -> None:
    vendors.next_faults, read_count = [fault], vendors.counts["GET"]
    time_ms, outcome = run_call(*call)
    print(f"{name}, {fault}: {outcome['outcome']} in {time_ms:.0f} ms, {vendors.counts['GET'] - read_count} reads", flush=True)


def print_outcome(name: str, *call: Any) -> None:
    write_count = vendors.counts["POST"]
    outcome = run_call(*call, timeout_s=15)[1]
    fields = [outcome.get(field) for field in ("outcome", "reason", "code", "result", "message", "detail")]
    print(f"{name}: {vendors.counts['POST'] - write_count} posts: {ascii([field for field in fields if field])[:330]}", flush=True)


pooled_support.scenario.prepare_check(900)
vendors = vendor_mocks.Vendors()
with pooled_support.create_deployment() as deployment:
    deployment.start_nodes(vendors.create_providers(deployment, poll_interval="10ms"))
    vendor_mocks.start_worker(deployment, 1)
    for _ in range(200):
        parent_ts = run_call("chat", "C001", {"text": "a"})[1]["result"]["ts"]
    blocks = [{"type": "section", "text": {"type": "mrkdwn", "text": "<&>x" * 200}}] * 50
    charge = {"amount_cents": 5, "currency": "usd", "payment_method": "pm_good"}
    large_pod = {"image": "i", "env": {f"V{index}": "$x" * 40 for index in range(10_000)}}
    time_call("slack, 1 character", "chat", "C001", lambda: {"text": "a"})
    time_call("slack, 4,000 characters and 50 blocks", "chat", "C001", lambda: {"text": "a" * 4000, "blocks": blocks})
    time_call("reply, 1 character", "chat", "C001", lambda: {"text": "a", "thread_ts": parent_ts}, "reply")
    time_call("reply, 50 blocks", "chat", "C001", lambda: {"text": "a" * 4000, "blocks": blocks, "thread_ts": parent_ts}, "reply")
    time_call("comment, 1 character", "code", "a/b", lambda: {"number": 1, "text": "a"}, "comment")
    time_call("comment, 65,000 characters", "code", "a/b", lambda: {"number": 1, "text": "`a" * 32_500}, "comment")
    for count in (1, 100):
        logins = [f"user{index}" for index in range(count)]
        time_call(f"{count} reviewers", "code", "a/b", lambda: {"number": next(NUMBERS), "reviewers": logins}, "request_reviewers")
    for name, pod in (("no variable", {"image": "i"}), ("10,000 variables", large_pod)):
        time_call(f"pod, {name}", "pods", "p", lambda: pod)
        time_call(f"deletion, {name}", "deletions", "p", lambda: run_call("pods", "p", pod)[1]["result"])
    time_call("charge", "charges", "cus_1", lambda: charge)
    time_call("charge, 1,000 characters", "charges", "cus_1", lambda: {**charge, "description": "ü" * 1000})
    time_call("refund", "refunds", "r", lambda: {"payment_intent": "pi_1"})
    for count, fault in itertools.product((10, 2_500), ("no_reply", "drop")):
        number = next(NUMBERS)
        channel, issue = f"C00{number}", f"a/b/{number}"
        old_message = {"text": "old", "user": "U1"}
        vendors.channels[channel] = [{**old_message, "ts": "1500000000.000000"}]
        vendors.channels[channel] += [{**old_message, "ts": f"1600000000.{index:06}", "thread_ts": "1500000000.000000"} for index in range(count)]
        vendors.channels[channel] += [{**old_message, "ts": f"1700000000.{index:06}"} for index in range(count)]
        vendors.comments[issue] = [{"id": index, "body": "old", "updated_at": OLD_TIME} for index in range(count)]
        vendors.events[issue] = [{"event": "labeled", "created_at": OLD_TIME}] * count
        time_lookup(f"slack, {count} messages", fault, "kept_chat", channel, {"text": "a"})
        time_lookup(f"reply, {count} replies", fault, "kept_chat", channel, {"text": "b", "thread_ts": "1500000000.000000"}, "reply")
        time_lookup(f"comment, {count} comments", fault, "kept_code", "a/b", {"number": number, "text": "a"}, "comment")
        time_lookup(f"reviewers, {count} events", fault, "code", "a/b", {"number": number, "reviewers": ["ada"]}, "request_reviewers")
    for logins in (["missing"], ["ada", "missing"]):
        print_outcome(f"reviewers {logins}", "code", "a/b", {"number": next(NUMBERS), "reviewers": logins}, "request_reviewers")
    print_outcome("null payload", "chat", "C001", None, "")
    print_outcome("array payload", "code", "a/b", [1], "comment")
    print_outcome("number as a string", "code", "a/b", {"number": "1", "text": "a"}, "comment")
    print_outcome("number over 64 bits", "code", "a/b", {"number": 2**64 + 1, "text": "a"}, "comment")
    print_outcome("path in a target", "code", "a/b/../c", {"number": 1, "text": "a"}, "comment")
    print_outcome("lone surrogate", "code", "a/b", {"number": 1, "text": "a\ud83d"}, "comment")
    print_outcome("lone surrogate in a form", "charges", "cus_1", {**charge, "description": "a\ud83d"}, "")
    print_outcome("fractional amount", "refunds", "r", {"payment_intent": "pi_1", "amount_cents": 1.5}, "")
    print_outcome("misspelt amount", "refunds", "r", {"payment_intent": "pi_1", "amount": 1}, "")
    print_outcome("51 blocks", "chat", "C001", {"text": "a", "blocks": blocks + blocks[:1]}, "")
    print_outcome("text beside a block's text", "chat", "C001", {"text": 1, "blocks": blocks[:1]}, "")
    print_outcome("pod of 1.7 MB", "pods", "p", {"image": "i", "env": {"A": "$" * 850_000}}, "")
    print_outcome("environment as a list", "pods", "p", {"image": "i", "env": [{"name": "A", "value": "b"}]}, "")
    print_outcome("wrong uid", "deletions", "p", {**run_call("pods", "p", {"image": "i"})[1]["result"], "uid": "other"}, "")
    print_outcome("operation of another connector", "charges", "cus_1", charge, "refund")
