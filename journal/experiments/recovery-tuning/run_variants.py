"""Runs the next line of a variants file, and prints a short summary of each benchmark.

Usage: run_variants.py VARIANTS_FILE COUNTER_FILE

A line has one or two variants, separated by " || ", which run side by side on 16 cores each.
A variant is a name, followed by the arguments of `surety bench`.
"""

import collections
import concurrent.futures
import json
import pathlib
import re
import shlex
import subprocess
import sys

LAYOUTS = [("0-11", "12-15", "11000"), ("16-27", "28-31", "11250")]


def read_thread_seconds(benchmark_id):
    """Returns the CPU seconds of each kind of thread, summed over the benchmark's nodes."""
    seconds = collections.Counter()
    for children in pathlib.Path(f"/proc/{benchmark_id}/task").glob("*/children"):
        for process_id in children.read_text().split():
            if "\0node\0" not in pathlib.Path(f"/proc/{process_id}/cmdline").read_text():
                continue
            for stat in pathlib.Path(f"/proc/{process_id}/task").glob("*/stat"):
                name, fields = stat.read_text().split("(", 1)[1].rsplit(")", 1)
                kind = re.sub(r"(?<!C)\d", "", name)[:9]
                seconds[kind] += sum(map(int, fields.split()[11:13])) / 100
    return " ".join(f"{kind}={value:.1f}" for kind, value in seconds.most_common(7))


def format_kill(report):
    timeline = report["timeline"]
    names = ["processes_started_ms", "first_append_ms", "first_effect_ms", "append_p99_ms"]
    return (
        f"p99={report['resume_p99_ms']:.0f} control={report.get('burst_without_kill_p99_ms', 0):.0f}"
        f" start,append,effect,appended={[round(timeline.get(name, 0)) for name in names]}"
        f" cpu={[round(value, 1) for value in timeline.get('cpu_seconds', {}).values()]} "
        + " ".join(f"{ms}:{a // 100}/{r // 100}" for ms, a, r in timeline["ms_appended_resumed"] if a)
    )


def format_report(report):
    if "timeline" in report:
        return format_kill(report)
    if "long_history" in report:
        return "".join(
            f"\n {history} {kill} {format_kill(report[history][kill])}"
            for kill in ["deploy_storm", "node_kill"]
            for history in ["empty_history", "long_history"]
        )
    return str({name: value for name, value in report.items() if isinstance(value, (int, float))})


def run_variant(variant, layout):
    name, *arguments = shlex.split(variant)
    options = ["--cluster-cores", layout[0], "--load-cores", layout[1], "--port", layout[2]]
    command = ["cli/target/surety/bin/surety", "bench", *arguments, *options]
    benchmark = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines, threads, loads = [], "", []
    for line in benchmark.stdout:
        lines.append(line)
        if "Loaded" in line:
            loads.append(re.search(r"[\d.]+", line).group())
        if "Resumed" in line and "full-restart" in arguments:
            try:
                threads = read_thread_seconds(benchmark.pid)
            except OSError:
                threads = "a thread ended while it was read"
    if benchmark.wait() != 0:
        return f"{name} FAILED {''.join(lines)[-800:]}"
    return f"{name} {format_report(json.loads(lines[-1]))} {threads} {' '.join(loads[::3])}"


counter_file = pathlib.Path(sys.argv[2])
line_index = int(counter_file.read_text()) if counter_file.exists() else 0
counter_file.write_text(str(line_index + 1))
for variants in pathlib.Path(sys.argv[1]).read_text().splitlines()[line_index : line_index + 1]:
    with concurrent.futures.ThreadPoolExecutor() as executor:
        print(*executor.map(run_variant, filter(None, variants.split(" || ")), LAYOUTS), sep="\n")
