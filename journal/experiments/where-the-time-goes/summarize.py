#!/usr/bin/env python3
"""Prints a storm's report in under 2,000 characters. Usage: summarize.py REPORT_FILE"""
import json
import sys


def format_times(section, prefix, percentiles=("p50", "p90", "max")):
    return "/".join(f"{section[f'{prefix}_{name}_ms']:.0f}" for name in percentiles)


def format_values(section, fields):
    return "/".join(f"{section.get(field, 0):.1f}" for field in fields)


def print_cohorts(cohorts):
    print("cohort: streams held append_p50 append_to_effect_p50 resume_max")
    for name, cohort in cohorts.items():
        counts = sorted(cohort["stream_count_by_partition"].items(), key=lambda item: -item[1])
        partitions = [f"p{key}:{count}" for key, count in counts[:4]] if "slowest" in name else []
        times = [round(cohort[f"{field}_ms"]) for field in ("append_p50", "append_to_effect_p50", "resume_max")]
        print(name.replace("_percent", ""), cohort["stream_count"], cohort["held_count"], *times, *partitions)


def print_usage(usage):
    for name in ("until_p90", "after_p90"):
        cores = usage[name]["machine"]["cluster_cores"]
        print(name, "usr/sys/sirq/iow/idle/steal",
              format_values(cores, ["user_s", "system_s", "softirq_s", "iowait_s", "idle_s", "steal_s"]))
    window = usage["until_p90"]
    print("loopback MiB/packets", format_values(window["machine"]["loopback"], ["sent_mib", "packet_count"]))
    for name, disk in window.get("disks", {}).items():
        print(name, "r/w/busy/flushes/flush_s",
              format_values(disk, ["read_mib", "written_mib", "busy_s", "flush_count", "flush_s"]))
    print("idle", *(f"{count:.1f}" for _, count in usage["ms_idle_cores"]))
    print("run/sys/queued/blocked")
    groups = sorted(window["threads"].items(), key=lambda item: -item[1]["run_s"] - item[1]["blocked_s"])
    groups = [item for item in groups if item[0].startswith(("node", "worker"))][:12] + [
        item for item in groups if item[0] in ("load:load", "load:usage-sampler", "providers:vert.x-eventloo")]
    for name, times in [*window["processes"].items(), *groups]:
        print(name.replace("node:", "n:").replace("worker:", "w:")[:14],
              format_values(times, ["run_s", "system_s", "queued_s", "blocked_s"]))


with open(sys.argv[1]) as file:
    report = json.load(file)
timeline = report["timeline"]
percentiles = ("p50", "p90", "p99", "max")
print("violations", report["violations"], "refused", report["refused_append_count"],
      "append", format_times(timeline, "append", percentiles), "held", format_times(report, "held_event", percentiles))
print(*(f"{name} {timeline[name + '_ms']:.0f}" for name in ("processes_gone", "workers_connected", "first_effect")))
print("cpu", *(f"{name[0]}:{seconds:.1f}" for name, seconds in timeline["cpu_seconds"].items()))
for name, phases in timeline.get("phases", {}).items():
    prefixes = [field.removesuffix("_max_ms") for field in phases if field.endswith("_max_ms")]
    print(name, *(f"{prefix[:5]} {format_times(phases, prefix)}" for prefix in prefixes))
if "usage" in timeline:
    print_cohorts(timeline["cohorts"])
    print_usage(timeline["usage"])
print("resume", format_times(report, "resume", percentiles), f"p99={report['resume_p99_ms']}")
