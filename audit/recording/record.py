"""The files of a run's record, and the base of the checkers that read them."""
import collections
import datetime
import hashlib
import json
import pathlib

RECORDED, SETTLED, NOTE = "surety.obligation.recorded", "surety.obligation.settled", "surety.obligation.note"
FIRED, ACTION, PARKED = "surety.timer.fired", "surety.operator.action", "surety.processor.parked"
# After these statuses, a request may or may not have taken effect. 0 stands for no answer.
AMBIGUOUS = (0, 503)


def compute_digest(record):
    return hashlib.md5(json.dumps(record).encode()).hexdigest()[:10]


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp() if text else None


def read_lines(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def load_record(directory: pathlib.Path):
    """Returns the clients' entries and the spans, the providers' entries and the final reads."""
    return (
        read_lines(directory / "requests.jsonl") + read_lines(directory / "spans.jsonl"),
        read_lines(directory / "provider.jsonl"),
        json.loads((directory / "final.json").read_text()),
    )


def find_entry(entries, **fields):
    """Returns the last entry with these fields. A callable is a predicate on the field's value."""
    return next(
        entry
        for entry in reversed(entries)
        if all(
            value(entry.get(name)) if callable(value) else entry.get(name) == value for name, value in fields.items()
        )
    )


class BaseChecker:
    """A violation is a wrong answer. A suspicion rests on timing, which a stall can explain, so it is only printed."""

    def __init__(self, requests, provider_entries, final):
        self.final, self.counts = final, collections.Counter()
        self.violations, self.suspicions = collections.defaultdict(list), collections.defaultdict(list)
        self.outcome_counts = collections.Counter()
        self.requests = collections.defaultdict(list)
        for entry in requests:
            self.requests[entry["kind"]].append(entry)
        self.calls, self.states, self.call_list = collections.defaultdict(list), collections.defaultdict(list), []
        ends = {entry["call"]: entry for entry in provider_entries if entry["kind"] == "end"}
        for entry in provider_entries:
            if entry["kind"] == "call":
                end = ends.get(entry["call"], {})
                entry.update(end=end.get("time"), reply=end.get("reply"))
                self.calls[entry["key"]].append(entry)
                self.call_list.append(entry)
            elif entry["kind"] == "state":
                self.states[entry["key"]].append(entry)

    def expect(self, name, condition, *details):
        self.counts[name] += 1
        if not condition:
            self.violations[name].append(details)

    def suspect(self, name, condition, *details):
        self.counts[name] += 1
        if not condition:
            self.suspicions[name].append(details)

    def list_answers(self, kind):
        return [entry for entry in self.requests[kind] if entry["status"] == 200]

    def check_processes(self):
        for entry in self.requests["exit"]:
            # A kernel timer ends a node that was paused in a send for longer than max_sender_pause.
            (self.suspect if entry["code"] == -9 else self.expect)("process_exited", False, entry)
        for entry in self.requests["terminated"]:
            self.suspect("sigterm_exit_code", not any(entry["codes"]), entry)
        for entry in self.requests["not_ready"]:
            self.suspect("slow_recovery", entry["timeout_s"] < 30, entry)
        self.expect("no_recovery", self.final["is_ready"])
        self.expect("not_settled", self.final["is_settled"])
        for node in self.final["cluster"]["nodes"]:
            self.suspect("replica_rebuilt", not node.get("rebuild_count"), node)
        self.expect("recorder_error", not self.requests["recorder_error"], self.requests["recorder_error"][:1])

    def print_report(self):
        for label, findings in (("suspicion", self.suspicions), ("VIOLATION", self.violations)):
            for name, details in findings.items():
                print(f"{label} {name} x{len(details)}")
                for detail in details[:2]:
                    print("    " + str(detail)[:1000])
        answer_counts = {
            kind: sum(entry.get("status", 200) == 200 for entry in entries) for kind, entries in self.requests.items()
        }
        print("checks:", json.dumps(dict(sorted(self.counts.items()))))
        print("answered:", json.dumps(answer_counts))
        print("faults:", json.dumps(collections.Counter(entry["fault"] for entry in self.requests["fault"])))
        print("outcomes:", json.dumps(self.outcome_counts))
        print("violations:", {name: len(details) for name, details in self.violations.items()} or "none")
