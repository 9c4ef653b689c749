#!/usr/bin/env python3
"""`resolve --expired` is accepted while a paused former leader holds the provider's proof, and the outcome stays false.

The provider has lookup_lag: 2m and request_lifetime: 1m, and keeps that contract.

Steps, on three nodes:
1. The leader sends a charge. The other two nodes get SIGSTOP, so that it loses its quorum.
2. The provider applies the charge and answers within call_timeout. The former leader cannot commit that, and gets SIGSTOP.
3. The other two continue, and elect a leader. Its lookups answer "absent", as the lag allows. The operator runs
   `surety obligations resolve ID --expired`, again after each refusal, for up to 30 s.
4. The former leader gets SIGCONT, and delivers its proof.

Expected: the recorded outcome is `fulfilled`, because the provider has observed the effect.
Without the trigger, the operator does nothing in step 3.
"""
import signal
import threading
import time

import effects_support
from effects_support import scenario, support

STREAM = "project-1"
may_apply = threading.Event()
applied_keys: list[str] = []


def handle_call(call: effects_support.Call) -> effects_support.Response:
    if call.kind == "send":
        may_apply.wait(100)
        applied_keys.append(call.key)
    return effects_support.create_state_response("applied" if call.kind == "send" else "absent")


def compute_partition(stream: str, partition_count: int) -> int:
    """Mirrors StreamHash: CRC-32C, the finalizer of MurmurHash3, and contiguous ranges."""
    value = 0xFFFFFFFF
    for byte in stream.encode():
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    value ^= 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return (value ^ value >> 16) * partition_count >> 32


def find_leader() -> str:
    partitions = deployment.request_json("/v1/cluster")["partitions"]
    return partitions[compute_partition(STREAM, len(partitions))]["leader"]


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    provider = effects_support.ScriptedProvider(handle_call)
    effects_support.start_deployment(
        deployment, {"payments": provider.get_configuration({"request_lifetime": "1m", "lookup_lag": "2m"})}, 3
    )
    time.sleep(15)  # lets the leaders balance
    deployment.append_events(STREAM, [effects_support.create_event("charge", "payments")])
    support.require_precondition(support.wait_until(lambda: provider.calls, 30), "the charge is sent")
    obligation_id = deployment.read_data(STREAM, support.RECORDED)[0]["obligation_id"]
    leader_id = find_leader()
    former_leader = next(node for node in deployment.nodes if node["name"] == leader_id)
    deployment.nodes.remove(former_leader)
    for node in deployment.nodes:
        node["child"].send_signal(signal.SIGSTOP)
    time.sleep(4)
    may_apply.set()
    support.require_precondition(time.monotonic() - provider.calls[0].time_s < 9, "the response precedes call_timeout")
    time.sleep(1)
    former_leader["child"].send_signal(signal.SIGSTOP)
    for node in deployment.nodes:
        node["child"].send_signal(signal.SIGCONT)
    support.require_precondition(
        support.wait_until(lambda: find_leader() not in (leader_id, None), 30), "another node leads"
    )
    if scenario.HAS_TRIGGER:
        is_resolved = support.wait_until(
            lambda: not deployment.run_command("obligations", "resolve", obligation_id, "--expired").returncode, 30
        )
        print(f"resolve accepted: {is_resolved}, {time.monotonic() - provider.calls[0].time_s:.0f} s after the send")
    former_leader["child"].send_signal(signal.SIGCONT)
    outcomes = support.wait_until(lambda: effects_support.list_outcomes(deployment, STREAM), 40)
    support.require_precondition(outcomes and len(applied_keys) == 1, "the charge is applied once, and has an outcome")
    notes = support.wait_until(
        lambda: deployment.read_data(STREAM, "surety.obligation.note"), 15 if outcomes == ["expired"] else 0
    )
    print("notes:", notes)

scenario.finish_check(
    outcomes == ["fulfilled"],
    f"outcome of the applied charge: expected ['fulfilled'], actual {outcomes} (notes: {len(notes)})",
    {},
)
