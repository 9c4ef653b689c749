#!/usr/bin/env python3
"""Runs a scenario twice side by side, on 16 cores each, and prints the CPU seconds by thread group.

Usage: compare_options.py DISTRIBUTION SCENARIO FIRST_JVM_OPTIONS SECOND_JVM_OPTIONS
Options have the form NODE_OPTIONS[|WORKER_OPTIONS[|OTHER_DISTRIBUTION]].
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path


def start_run(index: int, options: str, directory: str) -> subprocess.Popen:
    cores = f"{16 * index}-{16 * index + 15}"
    command = ["taskset", "-c", cores, f"{sys.argv[1]}/bin/surety", "bench", *sys.argv[2].split(), "--data", directory]
    command += ["--port", str(21000 + 1000 * index), "--report", f"{directory}/{index}.json"]
    node_options, worker_options, distribution = (options + "||").split("|")[:3]
    command += ["--distribution", distribution or sys.argv[1]]
    command += [f"--node-java-options=-Dvariant={index} {node_options}"]
    command += [f"--worker-java-options=-Dvariant={index} {worker_options}"]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    seconds = report["timeline"]["cpu_seconds"]
    totals = {kind: round(sum(seconds[name] for name in seconds if kind in name), 1) for kind in ("node", "worker")}
    threads = report["timeline"]["usage"]["until_p90"]["threads"]
    groups = [f"{name[0]}:{name.split(':')[1][:8]}={times['run_s']:.1f}" for name, times in threads.items()
              if name.startswith(("node", "worker")) and times["run_s"] > 0.15]
    print("p99", report["resume_p99_ms"], "violations", report["violations"], totals, *groups)


with tempfile.TemporaryDirectory(dir=".") as data_directory:
    variants = sys.argv[3:5]
    for process in [start_run(index, options, data_directory) for index, options in enumerate(variants)]:
        process.wait()
    for index, options in enumerate(variants):
        print(f"[{options}]")
        print_report(Path(data_directory, f"{index}.json"))
