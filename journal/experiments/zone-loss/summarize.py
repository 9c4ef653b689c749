#!/usr/bin/env python3
"""Prints the main figures of a report of `surety bench`, in under 2,000 characters."""
import json
import sys

PHASES = ["warm_up", "steady", "deploy", "zone", "second_deploy"]


def print_zone_roles(roles):
    for phase in PHASES:
        load = roles["load-1"][phase]
        nodes = [role[phase] for name, role in roles.items() if name.startswith("node") and phase in role]
        fields = ["append_p50_ms", "append_p99_ms", "request_p50_ms", "request_p99_ms", "backlog_seconds"]
        print(phase, *(f"{field[:-3]}={load[field]}" for field in fields),
              "cpu", [round(node["node_cpu_seconds"]) for node in nodes],
              round(sum(node["worker_cpu_seconds"] for node in nodes)), list(roles["store"][phase].values()))
    print(roles["load-1"]["refusals"], roles["load-1"].get("stored_mib"), "MiB")


report = json.load(open(sys.argv[1]))
figures = report.get("invalid_figures", report)
print(" ".join(report.get("arguments", [])[1:8])[:90], "| violations", report["violations"])
print({name: value for name, value in figures.items() if isinstance(value, (int, float, type(None)))})
for check in report.get("checks", []):
    for example in check["violation_examples"][:2]:
        print(example[:200])
if "roles" in figures:
    print_zone_roles(figures["roles"])
for name in ["uniform", "zipf", "timeline"]:
    part = figures.get(name, {})
    fields = ["failed_hold_rates", "effect_p99_ms", "first_append_ms", "first_effect_ms", "cpu_seconds", "ms_appended_resumed"]
    if part:
        print(name, json.dumps({field: part[field] for field in fields if field in part}, separators=(",", ":")))
