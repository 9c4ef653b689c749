"""Measures the raft module on three JVMs: measure.py CLASS_PATH DATA_DIRECTORY BASE_PORT [load|faults]."""

import os
import queue
import shutil
import subprocess
import sys
import threading
import time

CLASS_PATH, DATA_DIRECTORY, BASE_PORT, MODE = sys.argv[1:5]
GROUP_COUNT = 12
leader_events: queue.Queue[int] = queue.Queue()
results: queue.Queue[list[int]] = queue.Queue()
Node = subprocess.Popen[str]


def read_output(node: Node) -> None:
    for line in node.stdout or []:
        kind, *values = line.split()
        if kind == "leader":
            leader_events.put(int(values[0]))
        elif kind == "result":
            results.put([int(value) for value in values])


def start_node(index: int) -> Node:
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx512m", "--enable-native-access=ALL-UNNAMED",
               "--sun-misc-unsafe-memory-access=allow", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
               "-Dorg.slf4j.simpleLogger.log.com.alipay=off", *os.environ.get("NODE_OPTIONS", "").split(),
               "-cp", CLASS_PATH, "BenchNode", f"n{index}", f"{DATA_DIRECTORY}/n{index}", BASE_PORT]
    node = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    threading.Thread(target=read_output, args=(node,), daemon=True).start()
    return node


def wait_for_leaders(group_count: int, start_time: float) -> str:
    groups: set[int] = set()
    while len(groups) < group_count:
        groups.add(leader_events.get(timeout=30))
    return f"{time.monotonic() - start_time:.2f} s"


def send_command(command: str) -> None:
    for node in nodes:
        print(command, file=node.stdin, flush=True)


def balance_leaders() -> None:
    send_command("balance")
    time.sleep(1)
    leader_events.queue.clear()


def get_cpu_seconds() -> float:
    ticks = sum(int(value) for node in nodes for value in open(f"/proc/{node.pid}/stat").read().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def run_load(command: str) -> str:
    start_cpu = get_cpu_seconds()
    send_command(command)
    latencies = sorted(value for _ in nodes for value in results.get(timeout=60))
    count = len(latencies)
    return (f"{count // int(command.split()[-1])}/s p50 {latencies[count // 2]} us p99 {latencies[count * 99 // 100]} us "
            f"cpu {(get_cpu_seconds() - start_cpu) * 1e6 / count:.0f} us/entry elections {leader_events.qsize()}")


def get_footprint() -> str:
    return " ".join(" ".join(line.split()) for line in open(f"/proc/{nodes[0].pid}/status") if line.startswith(("VmRSS", "Threads")))


def measure_faults() -> None:
    start_cpu = get_cpu_seconds()
    time.sleep(5)
    print(f"idle {(get_cpu_seconds() - start_cpu) / 15:.1%} of a core a node", get_footprint())
    for signal_number in (9, 9, 9, 19):
        balance_leaders()
        start_time = time.monotonic()
        nodes[0].send_signal(signal_number)
        print(f"signal {signal_number} to new leaders", wait_for_leaders(GROUP_COUNT // 3, start_time))
        nodes[0].kill()
        nodes[0].wait()
        nodes[0] = start_node(0)
        time.sleep(3)
    print("saturated", run_load("closed 64 30000 8"))
    for node in nodes:
        node.kill()
        node.wait()
    leader_events.queue.clear()
    start_time = time.monotonic()
    nodes[:] = [start_node(index) for index in range(3)]
    print("full restart with a full log to all leaders", wait_for_leaders(GROUP_COUNT, start_time))


shutil.rmtree(DATA_DIRECTORY, ignore_errors=True)
launch_time = time.monotonic()
nodes = [start_node(index) for index in range(3)]
try:
    print("start to all leaders", wait_for_leaders(GROUP_COUNT, launch_time))
    balance_leaders()
    if MODE == "faults":
        measure_faults()
    else:
        run_load("closed 1 300 8")
        print("open", run_load("open 500 300 4"))
        print("closed", run_load("closed 2 4800 3"), get_footprint())
finally:
    for running_node in nodes:
        running_node.kill()
        running_node.wait()
    shutil.rmtree(DATA_DIRECTORY)
