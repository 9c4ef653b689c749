"""Checks what producers and readers were told against the providers' log."""
import collections
import math

from lifecycle.effect_checks import EffectChecks
from lifecycle.steps import list_steps
from recording.record import AMBIGUOUS

RETRYABLE = (*AMBIGUOUS, 429)


class ClientChecks(EffectChecks):
    def expect_status(self, entry, *statuses):
        summary = {name: value for name, value in entry.items() if name not in ("items", "records")}
        self.expect("unexpected_status", entry["status"] in (200, *RETRYABLE, *statuses), summary)

    def check_appends(self):
        for entry in self.requests["append"]:
            self.expect_status(entry, *[410] * (entry["stream"] in self.erasure_times))
        for entry in self.list_answers("append"):
            stream, offsets = entry["stream"], entry["offsets"]
            self.outcome_counts[f"{entry['client']} appends"] += 1
            self.expect("append_after_erasure", entry["t0"] < self.erasure_times.get(stream, math.inf), entry)
            for event_id, offset in zip(entry["ids"], offsets, strict=True):
                for report in filter(
                    None, (self.reports.get((kind, event_id)) for kind in ("step", "work", "deferred"))
                ):
                    if self.is_in_same_history(entry["t0"], report):
                        self.expect("lost_event", report["offset"] == offset, entry, report)
                    elif report["kind"] == "step":
                        self.outcome_counts["events moved by a restore"] += report["offset"] != offset
            if entry["client"] != "http" and not entry["attempt"] and not self.has_restore(entry["t0"], entry["t1"]):
                self.expect("reordered_append", offsets == sorted(set(offsets)), entry)
            self.expect(
                "unknown_wait_without_trim",
                entry["wait_status"] != "unknown"
                or not stream.startswith("kept")
                or self.has_restore(entry["t0"], entry["t1"]),
                entry,
            )
            if entry["wait_status"] == "settled":
                self.check_settled_append(entry)

    def check_settled_append(self, entry):
        """The wait covers emitted events and follow-ups of outcomes, but no timer and nothing in another stream."""
        for event in (self.events[event_id] for event_id in entry["ids"]):
            for step in list_steps(entry["stream"], event["data"]) if event["type"] == "usage" else ():
                if "/timer" in step["id"] or "/sent/" in step["id"]:
                    continue
                kinds = ["delivery"] if step["cause"] == "send" else ["step", *["receipt"] * ("work" in step)]
                for kind in kinds:
                    self.expect(
                        "settled_too_early", self.get_effect_time(kind, step["id"]) <= entry["t1"], kind, step, entry
                    )

    def check_state_reads(self):
        for entry in self.requests["state"]:
            self.expect_status(entry, 412)
            if not self.has_restore(entry["append_time"], entry["t1"]) and entry["status"] == 200:
                self.expect("stale_state", entry["next_offset"] > entry["min_offset"], entry)
            if not self.has_restore(entry["append_time"], entry["t1"]) and entry["status"] == 412:
                later_steps = [
                    step for step in self.stream_steps[entry["stream"]] if step["offset"] >= entry["min_offset"]
                ]
                self.expect("stale_state", all(step["send_time"] > entry["t0"] for step in later_steps[:1]), entry)
        for entry in self.list_answers("state"):
            head, reports = entry["head"] or {"count": 0, "hash": 0}, self.stream_steps[entry["stream"]]
            following = reports[head["count"] : head["count"] + 1]
            if all(self.is_in_same_history(entry["t0"], report) for report in reports[: head["count"] + 1]):
                expected = self.find_step_before(entry["stream"], entry["next_offset"])
                self.expect(
                    "wrong_state", all(head[name] == expected[name] for name in ("count", "hash")), entry, following
                )

    def check_reads(self):
        for entry in self.requests["read"]:
            self.expect_status(entry, *[410] * (entry["query"] == "&from=0" and not entry["stream"].startswith("kept")))
        for entry in self.list_answers("read"):
            stream, first_offset, end_offset = entry["stream"], entry["first_offset"], entry["end_offset"]
            start = {"": first_offset, "&from=0": 0, "&from=-5": max(first_offset, end_offset - 5)}[entry["query"]]
            offsets = [record[0] for record in entry["records"]]
            self.expect("partial_read", offsets == list(range(start, min(start + 20, end_offset))), entry)
            retention_s = self.get_retention_s(stream)
            ids = {record[0]: record[1] for record in entry["records"]}
            for report in self.stream_steps[stream]:
                if report["id"] in self.events and self.is_in_same_history(entry["t0"], report):
                    self.expect("wrong_records", ids.get(report["offset"], report["id"]) == report["id"], entry, report)
                    if report["offset"] < first_offset:
                        self.expect(
                            "early_trim",
                            self.events[report["id"]]["t0"] + retention_s <= entry["t1"] + 0.05,
                            entry,
                            report,
                        )

    def check_tails(self):
        for entry in self.requests["tail"]:
            self.expect_status(entry, *[409] * self.has_restore(entry["t0"], entry["t1"]))
            records = entry["records"]
            self.expect("wrong_tail", [record[0] for record in records] == list(range(len(records))), entry["client"])
            if entry["status"] == 200:
                expected = [record[:2] for record in self.final["streams"][entry["stream"]]["records"]]
                self.expect("wrong_tail", records == expected, entry["client"], len(records), len(expected))

    def check_feeds(self):
        sequences, start_times = collections.defaultdict(list), {}
        for entry in self.requests["feed"]:
            self.expect_status(entry, 410, *[409] * self.has_restore(0, entry["t1"]))
            sequences[entry["prefix"], entry["sequence"]] += entry["items"]
            if entry["status"] == 200:
                start_times.setdefault((entry["prefix"], entry["sequence"]), entry["t1"])
        for name, items in sequences.items():
            keys, last_counts = [item["idempotency_key"] for item in items], {}
            self.expect("repeated_feed_item", len(keys) == len(set(keys)))
            for key, item in zip(keys, items):
                if item["provider"] != "surety.streams":
                    outcome = "unknown" if item["reason"] == "outcome_unknown" else item["outcome"]
                    self.check_outcome(key, item["provider"], outcome, item)
                if (report := self.reports_by_key.get(key, {})).get("kind") == "step":
                    # The steps of a stream use four lanes in turn.
                    lane, count = (report["stream"], report["target"]), report["count"]
                    previous_count = last_counts.get(lane, count - 4)
                    omitted = self.stream_steps[report["stream"]][previous_count + 3 : count - 1 : 4]
                    # A feed may omit an outcome that was older than the retention when its first page was read.
                    expired_before = start_times[name] - self.get_retention_s(report["stream"])
                    are_expired = all(self.get_effect_time("step", step["id"]) < expired_before for step in omitted)
                    self.expect("feed_gap", previous_count < count and are_expired, item)
                    last_counts[lane] = count
        last_items = sequences[max(name for name in sequences if name[0] == "kept-")]
        expected_keys = {key for key, report in self.reports_by_key.items() if report["stream"].startswith("kept-")}
        missing_keys = expected_keys - {item["idempotency_key"] for item in last_items}
        self.expect("incomplete_feed", not missing_keys, sorted(missing_keys)[:3])
