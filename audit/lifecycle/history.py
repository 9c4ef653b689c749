"""Indexes the record of a lifecycle run."""
import collections
import math

from lifecycle.steps import list_steps
from recording.client import parse_json
from recording.record import BaseChecker


class History(BaseChecker):
    """A report is the payload of an obligation, as a provider received it. See steps.py."""

    def __init__(self, requests, provider_entries, final):
        super().__init__(requests, provider_entries, final)
        self.events = {entry["data"]["id"]: entry for entry in self.requests["event"]}
        self.steps = {
            step["id"]: step
            for entry in self.requests["event"]
            if entry["type"] == "usage"
            for step in list_steps(entry["stream"], entry["data"])
        }
        self.languages = {entry["version"]: entry["language"] for entry in self.requests["build"]}
        self.erasure_times = {entry["stream"]: entry["t1"] for entry in reversed(self.list_answers("erasure"))}
        self.forced_streams = {entry["stream"] for entry in self.requests["erasure"] if entry["is_forced"]}
        self.reports, self.reports_by_key = {}, {}
        for key, calls in self.calls.items():
            if sends := [call for call in calls if call["type"] == "send"]:
                body = parse_json(sends[0]["body"])
                report = {**body["payload"], "stream": body["stream"], "target": body["target"], "own_key": key}
                report.update(provider=sends[0]["provider"], send_time=sends[0]["arrival"])
                self.expect("changed_bytes", len({call["body"] for call in sends}) == 1, key, sends)
                first = self.reports.setdefault((report["kind"], report["id"]), report)
                self.expect("request_under_two_keys", first is report, first, report)
                self.reports_by_key[key] = report
        self.stream_steps = collections.defaultdict(list)
        for report in sorted(self.list_reports("step"), key=lambda report: report["count"]):
            self.stream_steps[report["stream"]].append(report)

    def list_reports(self, kind):
        return [report for report in self.reports.values() if report["kind"] == kind]

    def list_effect_times(self, key):
        return [entry["time"] for entry in self.states[key] if entry["state"] == "applied"]

    def get_effect_time(self, kind, step_id):
        report = self.reports.get((kind, step_id))
        return min(self.list_effect_times(report["own_key"]) if report else [], default=math.inf)

    def has_restore(self, start, end):
        return any(start < entry["t1"] and entry["t0"] < end for entry in self.requests["restore"])

    def is_in_same_history(self, time, report):
        """Whether a request of this time saw the history of report. A restore loses nothing that a provider got."""
        return not any(
            time < entry["stop_time"] and entry["t1"] < report["send_time"] for entry in self.requests["restore"]
        )

    def get_retention_s(self, stream):
        rules = (rule for rule in self.final["retention"] if stream.startswith(rule["prefix"]))
        return next((rule["retention_seconds"] for rule in rules), math.inf)

    def find_step_before(self, stream, offset):
        """Returns the report of the last step before offset, or the initial state."""
        earlier = [report for report in self.stream_steps[stream] if report["offset"] < offset]
        return earlier[-1] if earlier else {"count": 0, "hash": 0}
