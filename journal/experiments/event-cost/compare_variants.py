#!/usr/bin/env python3
"""Runs two clusters side by side on 32 cores, and prints each one's CPU time. It checks nothing.

Usage: compare_variants.py SCENARIO VARIANT VARIANT
SCENARIO is storm, whole, latency, uniform:RATE or zipf:RATE.
VARIANT is NAME|DISTRIBUTION|NODE_JAVA_OPTIONS|BENCH_ARGUMENTS, whose last two parts can be omitted.
"""

import collections
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

CORES = [("0-11", "12-15"), ("16-27", "28-31")]
WINDOW_SECONDS = int(os.environ.get("WINDOW_SECONDS", "20"))
DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", "15"))
THREAD_NAMES = {"vert.x": "loop", "raft-net": "net", "raft-log": "log", "store": "store",
                "rocksdb:h": "flush", "rocksdb:l": "compact", "C1": "jit", "C2": "jit", "G": "gc"}


def read_cpu_seconds(parent_pid):
    """Returns the CPU time of each thread of the children, by (thread id, kind of thread)."""
    seconds = {}
    for pid in subprocess.run(["pgrep", "-P", str(parent_pid)], capture_output=True, text=True).stdout.split():
        try:
            command = open(f"/proc/{pid}/cmdline").read()
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                name = open(f"/proc/{pid}/task/{thread_id}/comm").read()
                kind = next((v for k, v in THREAD_NAMES.items() if name.startswith(k)), "rest")
                if "\0node\0" not in command:
                    kind = "MOCK" if "mock-providers" in command else "WORKER"
                seconds[thread_id, kind] = int(open(f"/proc/{pid}/task/{thread_id}/schedstat").read().split()[0]) / 1e9
        except OSError:
            pass
    return seconds


def read_until(process, pattern):
    for line in process.stdout:
        if re.search(pattern, line):
            return line.split("] ", 1)[-1].strip()
    raise RuntimeError(f"The benchmark ended before it printed {pattern}")


def run_variant(index, scenario, variant):
    name, distribution, java_options, arguments = (variant.split("|") + ["", ""])[:4]
    kind, _, rate = scenario.partition(":")
    seconds = ["--seconds", str(DELAY_SECONDS + WINDOW_SECONDS + 1)]
    scenario_arguments = {
        "storm": ["deploy-production"],
        "whole": ["deploy-production", "--state-change", "whole"],
        "latency": ["latency", *seconds],
    }.get(kind, ["throughput", "--keys", kind, "--rate", rate, *seconds])
    directory = tempfile.mkdtemp()
    process = subprocess.Popen(
        [os.environ.get("SURETY", "bin/surety"), "bench", *scenario_arguments, "--distribution", distribution,
         "--data", directory, "--port", str(22100 + 200 * index), "--cluster-cores", CORES[index][0],
         "--load-cores", CORES[index][1], f"--node-java-options={java_options or '-Dunused'}", *arguments.split()],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        is_storm = kind in ("storm", "whole")
        read_until(process, "Killing every|Measuring|(Uniform|Zipf) keys")
        time.sleep(0 if is_storm else DELAY_SECONDS)
        before = read_cpu_seconds(process.pid)
        result = read_until(process, "Resumed") if is_storm else time.sleep(WINDOW_SECONDS)
        after = read_cpu_seconds(process.pid)
        if rate:
            result = read_until(process, "events/s for").split(": ", 1)[1].replace("completed ", "")
        # Seconds for a storm, microseconds for each event at a given rate, and otherwise hundredths of a core.
        scale = 1 if is_storm else 1e6 / int(rate) / WINDOW_SECONDS if rate else 100 / WINDOW_SECONDS
        totals = collections.Counter()
        for key, value in after.items():
            totals[key[1]] += (value - before.get(key, 0)) * scale
        node_total = sum(value for key, value in totals.items() if key.islower())
        parts = " ".join(f"{key} {value:.1f}" for key, value in totals.most_common())
        print(f"{scenario} {name}: nodes {node_total:.1f} ({parts}) {result or ''}", flush=True)
    finally:
        children = subprocess.run(["pgrep", "-P", str(process.pid)], capture_output=True, text=True).stdout.split()
        for pid in [process.pid, *children]:
            os.kill(int(pid), signal.SIGKILL)
        process.wait()
        shutil.rmtree(directory, ignore_errors=True)


for index, variant in enumerate(sys.argv[2:]):
    threading.Thread(target=run_variant, args=(index, sys.argv[1], variant)).start()
