#!/usr/bin/env python3
"""Prints a Markdown row for each report of measure_size.py in the arguments."""
import json
import pathlib
import sys
from typing import Any

PLANNED_TERM_ENDS = ("TRANSFERRED", "CLOSED")
FAULTS = ("deploy", "leader_change", "archive_outage")


def format_row(report: dict[str, Any]) -> str:
    phases = report["phases"].values()
    term_ends = [item for phase in phases for item in phase["term_ends"].items()]

    def format_maximum(field: str) -> str:
        return f"{max((phase[field] for phase in phases), default=0):,}"

    def format_phases(field: str, names: tuple[str, ...]) -> str:
        return " / ".join(str(report["phases"].get(name, {}).get(field, "-")) for name in names)

    cells = [
        report["dimension"].capitalize().replace("Keys", "State keys"),
        f"{report['size']:,}",
        *map(format_maximum, ("node_heap_mib", "loop_delay_ms", "loop_cpu_ms")),
        format_phases("recovery_s", FAULTS),
        format_phases("bystander_s", ("setup", *FAULTS)),
        str(len(report["node_exits"])),
        str(sum(count for reason, count in term_ends if reason not in PLANNED_TERM_ENDS)),
    ]
    notes = [*filter(None, [report["failure"]]), *report["node_exits"], *report["worker_exits"]]
    return f"| {' | '.join(cells)} |" + "".join(f" {note}." for note in notes)


for path in sys.argv[1:]:
    print(format_row(json.loads(pathlib.Path(path).read_text())))
