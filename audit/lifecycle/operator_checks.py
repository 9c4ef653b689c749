"""Checks restores, trims, erasures, rollouts, reruns and rebuilds."""
import collections
import math

from lifecycle.client_checks import ClientChecks


class OperatorChecks(ClientChecks):
    def check_restores(self):
        for entry in self.requests["setting"]:
            self.expect_status(entry)
        for entry in self.requests["restore"]:
            archive = entry["archive"]
            self.expect(
                "inexact_restore", archive["awaits_confirmation"] and not archive["restore"]["loss_reason"], archive
            )
            calls = [call for call in self.call_list if entry["stop_time"] + 1 < call["arrival"] < entry["t1"]]
            self.expect("call_before_confirmation", not calls, calls[:2])

    def check_trims(self):
        unknown_offsets = collections.defaultdict(list)
        for receipt in self.list_reports("receipt"):
            unknown_offsets[receipt["stream"]] += [receipt["offset"]] * (receipt["outcome"] == "unknown")
        for stream, item in self.final["streams"].items():
            status = item["status"]
            if stream.startswith("kept"):
                self.expect("early_trim", status["first_offset"] == 0, status)
            elif unknown_offsets[stream]:
                self.expect("unknown_outcome_trimmed", status["first_offset"] < min(unknown_offsets[stream]), status)
            else:
                self.expect("unfinished_trim", status["first_offset"] == status["next_offset"], status)
                self.outcome_counts["trimmed records"] += status["first_offset"]

    def check_erasures(self):
        for entry in self.requests["erasure"]:
            self.expect_status(entry, 404, 409)
        for entry in self.requests["erased_read"]:
            self.expect("read_after_erasure", entry["status"] in (0, 410, 429, 503), entry)
        for stream, erasure in self.final["erasures"].items():
            self.expect(
                "unfinished_erasure",
                (erasure["state"], erasure["archive_state"]) == ("complete", "removed"),
                stream,
                erasure,
            )
        for marker, locations in self.final["markers"].items():
            if marker == self.final["control_marker"]:
                self.expect("control_marker_not_found", all(locations.values()), locations)
            else:
                self.expect("erased_bytes", not any(locations.values()), marker, locations)

    def check_rollouts(self):
        first_times, abort_times = {}, {}
        for entry in self.requests["rollout"]:
            self.expect_status(entry, *[409] * entry["is_unconfirmed"])
            if entry.get("percent"):
                first_times.setdefault(entry["version"], entry["t0"])
            if entry.get("action") == "abort" and entry["status"] == 200:
                abort_times[entry["version"]] = entry["t1"]
        for report in self.reports.values():
            version, time = report["version"], report["time_ms"] / 1000
            if version in first_times:
                self.expect("commit_at_zero_percent", time >= first_times[version] - 0.001, report)
            if version in abort_times:
                self.expect("commit_after_abort", time <= abort_times[version], report)

    def check_reruns(self):
        for entry in self.requests["rerun"]:
            self.expect_status(entry, *[409] * ("recovery confirm" in (entry.get("detail") or "")))
            for event_id in entry["accepted_ids"]:
                self.expect("lost_rerun", self.get_effect_time("deferred", event_id) < math.inf, event_id)
            for item in entry["items"]:
                self.outcome_counts[f"rerun {item['refusal'] or 'accepted'}"] += 1
                self.expect(
                    "wrong_refusal", item["refusal"] != "trimmed" or not item["stream"].startswith("kept"), item
                )
        for failure in (item for entry in self.requests["failures"] for item in entry["items"] if item["parked"]):
            self.outcome_counts[f"parked {failure['reason']}"] += 1
            is_trimmed = failure["reason"] == "history_trimmed" and not failure["stream"].startswith("kept")
            self.expect("healthy_event_parked", is_trimmed or failure["reason"] == "unfinished_rebuild", failure)
