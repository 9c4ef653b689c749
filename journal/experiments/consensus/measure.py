"""Measures one engine on three JVMs: measure.py NAME DATA_DIRECTORY BASE_PORT JAVA_COMMAND..."""

import json
import os
import queue
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

NAME, DATA_DIRECTORY, BASE_PORT, *JAVA_COMMAND = sys.argv[1:]
GROUP_COUNT = 12
events: dict[str, queue.Queue[list[int]]] = {kind: queue.Queue() for kind in ("leader", "result", "installed")}
report: dict[str, object] = {"engine": NAME}


def read_output(node: subprocess.Popen[str]) -> None:
    for line in node.stdout or []:
        kind, _, values = line.strip().partition(" ")
        if kind in events:
            events[kind].put([int(value) for value in values.split()])


def start_node(index: int) -> subprocess.Popen[str]:
    command = [*JAVA_COMMAND, f"n{index}", f"{DATA_DIRECTORY}/n{index}", BASE_PORT]
    node = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    threading.Thread(target=read_output, args=(node,), daemon=True).start()
    return node


def wait_for_leaders(expected_groups: range) -> float:
    start_time = time.monotonic()
    groups = set(expected_groups)
    while groups:
        groups -= set(events["leader"].get(timeout=20))
    return round(time.monotonic() - start_time, 2)


def send_command(command: str) -> None:
    for node in nodes:
        print(command, file=node.stdin, flush=True)


def balance_leaders() -> None:
    for _ in range(2):
        time.sleep(0.5)
        send_command("balance")
    time.sleep(0.5)
    events["leader"].queue.clear()


def get_cpu_seconds() -> float:
    ticks = sum(int(value) for node in nodes for value in Path(f"/proc/{node.pid}/stat").read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def run_load(command: str) -> dict[str, int]:
    start_cpu = get_cpu_seconds()
    send_command(command)
    for _ in nodes:
        events["result"].get(timeout=20)
    cpu_seconds = get_cpu_seconds() - start_cpu
    send_command("report")
    results = [events["result"].get(timeout=20) for _ in nodes]
    latencies = sorted(value for result in results for value in result[1:])
    count = len(latencies)
    return {"rate": count // int(command.split()[-1]), "p50_us": latencies[count // 2],
            "p99_us": latencies[count * 99 // 100], "cpu_us": round(cpu_seconds * 1e6 / count),
            "unfinished": sum(result[0] for result in results) - count}


os.makedirs(DATA_DIRECTORY)
nodes = [start_node(index) for index in range(3)]
try:
    wait_for_leaders(range(GROUP_COUNT))
    balance_leaders()
    for warm_up in ("closed 16 300 4", "closed 1 300 3", "open 2500 300 3"):
        run_load(warm_up)
    report["open"] = run_load("open 500 300 5")
    report["closed_2x4800"] = run_load("closed 2 4800 3")
    report["closed_64x300"] = run_load("closed 64 300 3")
    report["threads"] = len(os.listdir(f"/proc/{nodes[0].pid}/task"))
    report["elections"] = events["leader"].qsize()
    for fault in (signal.SIGSTOP, signal.SIGKILL):
        nodes[0].send_signal(fault)
        report[fault.name] = wait_for_leaders(range(0, GROUP_COUNT, 3))
        if fault == signal.SIGSTOP:
            nodes[0].send_signal(signal.SIGCONT)
            time.sleep(1)
            balance_leaders()
    report["installs"] = events["installed"].qsize()
finally:
    print(json.dumps(report), flush=True)
    for running_node in nodes:
        running_node.kill()
        running_node.wait()
    shutil.rmtree(DATA_DIRECTORY)
