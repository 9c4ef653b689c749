"""Checks the providers' log against the model of the processor."""
import collections
import itertools
import math

from lifecycle.history import History
from lifecycle.steps import UNPROVABLE_PROVIDERS, update_hash


class EffectChecks(History):
    def check_steps(self):
        """Each step ran once, on the state of the previous one."""
        for stream, reports in self.stream_steps.items():
            previous, sender_counts = {"count": 0, "hash": 0, "offset": -1}, collections.Counter()
            for report in reports:
                step = self.steps.get(report["id"], {})
                self.expect("unexpected_step", step.get("stream") == stream, report)
                self.expect("changed_data", report["amount"] == step.get("amount"), report, step)
                expected = (previous["count"] + 1, update_hash(previous["hash"], report["id"]))
                is_next = (report["count"], report["hash"]) == expected and report["offset"] > previous["offset"]
                self.expect("wrong_state_in_call", is_next, previous, report)
                self.outcome_counts[f"{self.languages[report['version']]} steps"] += 1
                parent, previous = self.reports.get(("step", step.get("parent"))), report
                self.expect("step_without_parent", parent or not step.get("parent"), report)
                source = parent["stream"] if parent and step["cause"] == "send" else ""
                self.expect("wrong_source_stream", report.get("source", "") == source, report)
                if source:
                    self.expect("reordered_sent_event", sender_counts[source] < parent["count"], parent, report)
                    sender_counts[source] = parent["count"]
                if step.get("cause") == "timer":
                    due_ms = self.events[step["id"].split("/")[0]]["t0"] * 1000 + self.steps[step["parent"]]["delay_ms"]
                    self.expect("early_timer", report["time_ms"] >= due_ms - 50, report)
        for stream, item in self.final["streams"].items():
            actual, expected = item["head"] or {"count": 0, "hash": 0}, self.find_step_before(stream, math.inf)
            self.expect("wrong_final_state", all(actual[name] == expected[name] for name in ("count", "hash")), stream)
        for report in self.list_reports("deferred"):
            expected = self.find_step_before(report["stream"], report["offset"])
            self.expect(
                "wrong_state_in_rerun", all(report[name] == expected[name] for name in ("count", "hash")), report
            )

    def check_completeness(self):
        """A restore can lose an append that an erasure then keeps its producer from repeating."""
        stored_ids = {
            event_id
            for entry in self.list_answers("append")
            if not self.has_restore(entry["t0"], self.erasure_times.get(entry["stream"], 0))
            for event_id in entry["ids"]
        }
        for step in self.steps.values():
            is_required = ("step", step["parent"]) in self.reports
            if step["cause"] == "append":
                is_required = step["id"] in stored_ids or step["stream"] not in self.erasure_times
            elif step["cause"] == "send" and is_required:
                outcome = self.reports.get(("delivery", step["id"]), {}).get("outcome")
                is_required = outcome == "fulfilled"
                is_declined = outcome == "declined" and step["stream"] in self.erasure_times
                is_received = ("step", step["id"]) in self.reports
                self.expect("false_delivery", is_required or is_declined and not is_received, step, outcome)
                self.outcome_counts[f"sent {outcome}"] += 1
            if step["stream"] not in self.forced_streams:
                self.expect("lost_step", ("step", step["id"]) in self.reports or not is_required, step)
                if "work" in step and ("step", step["id"]) in self.reports:
                    self.expect("no_outcome", ("receipt", step["id"]) in self.reports, step)

    def check_outcome(self, key, provider, outcome, *details):
        effect_count = len(self.list_effect_times(key))
        expected_counts = {"fulfilled": (1,), "unknown": (0, 1)}.get(outcome, (0,))
        effect_count = min(effect_count, 1) if provider == "repeatable" else effect_count
        self.expect("false_outcome", effect_count in expected_counts, key, provider, outcome, *details)

    def is_barred(self, key, time):
        """Whether the provider would refuse the first send from this time on, so that a delayed one may arrive."""
        send = next(call for call in self.calls[key] if call["type"] == "send")
        has_lapsed = send["provider"] == "deadline" and int(send["not_after"]) / 1000 < time
        return has_lapsed or any(entry["state"] == "aborted" and entry["time"] < time for entry in self.states[key])

    def check_effects(self):
        lanes = collections.defaultdict(list)
        for key, report in self.reports_by_key.items():
            times = self.list_effect_times(key)
            self.expect("duplicate_effect", len(times) <= 1 or report["provider"] == "repeatable", report)
            self.expect("missing_effect", times or report["provider"] != "journal", report)
            erasure_time = self.erasure_times.get(report["stream"], math.inf)
            self.expect("effect_after_erasure", all(time < erasure_time for time in times), report)
            self.expect(
                "send_after_erasure", report["send_time"] < erasure_time or self.is_barred(key, erasure_time), report
            )
            if report["kind"] == "work":
                work, step = self.steps[report["id"]]["work"], self.reports.get(("step", report["id"]), {})
                is_of_step = all(report[name] == step.get(name) for name in ("count", "hash", "offset", "version"))
                self.expect(
                    "wrong_work",
                    is_of_step and all(report[name] == work[name] for name in ("provider", "target")),
                    report,
                )
            if times and report["kind"] != "deferred":
                lanes[report["stream"], report["provider"], report["target"]].append((report["offset"], times))
        for lane, effects in lanes.items():
            for earlier, later in itertools.pairwise(sorted(effects)):
                self.expect("reordered_effect", earlier[1][-1] <= later[1][0], lane, earlier, later)
        for receipt in self.list_reports("receipt"):
            self.check_receipt(receipt, self.steps[receipt["id"]]["work"])

    def check_receipt(self, receipt, work):
        key, outcome, provider = receipt["key"], receipt["outcome"], work["provider"]
        self.outcome_counts[outcome] += 1
        self.expect(
            "changed_key", self.reports.get(("work", receipt["id"]), {"own_key": key})["own_key"] == key, receipt
        )
        self.check_outcome(key, provider, outcome, receipt)
        states = {entry["state"]: entry["time"] for entry in self.states[key]}
        is_justified = {
            "fulfilled": True,
            "expired": "ttl_ms" in work or provider == "keyed_wait",
            # A key stays barred if a lost history has aborted it.
            "declined": "declined" in states or self.has_restore(states.get("aborted", math.inf), receipt["send_time"]),
            "unknown": provider in UNPROVABLE_PROVIDERS,
        }.get(outcome)
        self.expect("unjustified_outcome", is_justified, receipt, work)
        if (outcome, provider) == ("unknown", "keyed_wait"):
            # Until its TTL or the doubt_timeout has passed, a resend under the key resolves the doubt.
            age_s = receipt["send_time"] - self.events[receipt["id"].split("/")[0]]["t0"]
            self.expect("early_unknown", age_s >= min(work.get("ttl_ms", 8000) / 1000, 10) - 0.05, receipt, work)
