"""Checks the operator's decisions, pauses and limits."""
import collections
import math

from ledger.history import History
from recording.record import AMBIGUOUS, parse_time


class OperatorChecks(History):
    def check_decisions(self):
        for entry in self.requests["decision"] + self.requests["release"]:
            actions, expected_action = self.actions[entry["comment"]], entry["action"]
            if entry.get("failure", {}).get("reason") in ("state_rebuilt", "higher_state_version"):
                expected_action += "_rebuild"
            self.expect(
                "wrong_decision_record",
                len(actions) in ((1,) if entry["status"] == 200 else (0, 1) if entry["status"] in AMBIGUOUS else (0,))
                and all(action["operator"] == "root" and action["action"] == expected_action for action in actions),
                entry,
                actions,
            )
            self.expect("unexpected_status", entry["status"] in (0, 200, 409, 429, 503), entry)
            item = self.obligations.get(entry.get("obligation_id"))
            if not item or not actions:
                continue
            if entry.get("is_rejected_doubt"):
                sends = [call for call in self.calls[item["idempotency_key"]] if call["type"] == "send"]
                self.expect(
                    "needless_operator",
                    item["provider"] == "keyed"
                    and item["view"]
                    and any(attempt["open"] for attempt in item["view"]["attempts"][:-1])
                    and any(call["reply"] in ("422 invalid", "400 None") for call in sends),
                    entry,
                    sends,
                )
            if entry["action"] == "cancel" and item["view"]:
                self.expect(
                    "sent_after_cancel",
                    all(
                        parse_time(attempt["started_at"]) <= actions[0]["time"] + 0.001
                        for attempt in item["view"]["attempts"]
                    ),
                    entry,
                )
            elif entry["action"] == "resolve":
                self.expect(
                    "resolution_not_recorded",
                    any(
                        finding
                        and finding["offset"] == actions[0]["offset"] + 1
                        and finding["outcome"] == entry["body"]["outcome"]
                        for finding in [item["settled"], *item["notes"]]
                    ),
                    entry,
                )
        copies = collections.Counter(
            item["resubmitted_from"] for item in self.obligations.values() if "resubmitted_from" in item
        )
        for item in self.obligations.values():
            if original := self.obligations.get(item.get("resubmitted_from")):
                findings = [
                    finding
                    for finding in [original["settled"], *original["notes"]]
                    if finding and finding["offset"] < item["offset"]
                ]
                self.expect(
                    "wrong_resubmission",
                    copies[original["obligation_id"]] == 1
                    and findings
                    and all(finding["outcome"] != "fulfilled" for finding in findings)
                    and item["payload"] == original["payload"],
                    item["obligation_id"],
                )
        for entry in self.requests["bulk"]:
            actions = self.actions[entry["comment"]]
            self.expect(
                "outside_filter",
                all(item["stream"].startswith(entry["prefix"]) for item in entry["items"] + actions),
                entry["comment"],
            )
            if entry["action"] == "cancel":
                recorded = [action["obligation_id"] for action in actions]
                self.expect(
                    "wrong_bulk_cancel",
                    len(recorded) == len(set(recorded))
                    and all(
                        (item["obligation_id"] in recorded) == (not item["refusal"])
                        or item["refusal"] == "already_withdrawn"
                        for item in entry["items"]
                    ),
                    entry["comment"],
                )
                self.expect(
                    "outside_filter",
                    all(self.obligations[name]["time"] >= parse_time(entry["since"]) for name in recorded),
                    entry["comment"],
                )

    def check_settings(self):
        settings = self.requests["setting"]
        by_key = {item["idempotency_key"]: item for item in self.obligations.values()}
        for entry in self.list_answers("setting"):
            if not entry["path"].endswith("/pause"):
                continue
            resumes = [other for other in settings if other["path"] == entry["path"][:-5] + "resume"]
            end = min((other["t0"] for other in resumes if other["t0"] > entry["t0"]), default=math.inf)
            has_pending_resume = any(
                other["status"] in AMBIGUOUS and entry["t0"] - 30 < other["t0"] < entry["t0"] for other in resumes
            )
            report = self.suspect if has_pending_resume else self.expect
            parts = entry["path"].split("/")
            if parts[2] == "processors":
                report(
                    "commit_while_paused",
                    not (
                        late := [
                            key for key, mark in self.marks.items() if entry["t1"] + 0.3 < mark["time"] < end - 0.3
                        ]
                    ),
                    entry,
                    late[:3],
                )
                continue
            calls = [
                call
                for call in self.call_list
                if call["provider"] == parts[3]
                and entry["t1"] + 0.5 < call["arrival"] < end
                and (len(parts) == 5 or by_key.get(call["key"], {}).get("account") == parts[5])
            ]
            attempts = [
                item["obligation_id"]
                for item in self.obligations.values()
                if item["provider"] == parts[3] and (len(parts) == 5 or item.get("account") == parts[5])
                for attempt in (item["view"] or {}).get("attempts", [])
                if entry["t1"] + 0.3 < parse_time(attempt["started_at"]) < end - 0.3
            ]
            self.suspect(
                "call_while_paused",
                not calls,
                entry,
                [(call["type"], round(call["arrival"] - entry["t1"], 2)) for call in calls][:12],
                len(calls),
            )
            self.suspect("attempt_while_paused", not attempts, entry, attempts[:3], len(attempts))
        changes = [(0, 0, 20, 6)] + [
            (
                entry["t0"],
                entry["t1"] if entry["status"] == 200 else math.inf,
                int(entry["body"]["limit"]["rate"][:-2]),
                entry["body"]["limit"]["concurrency"],
            )
            for entry in settings
            if entry["path"].endswith("/limits")
        ]
        windows, running = collections.defaultdict(collections.deque), collections.defaultdict(list)
        for call in sorted(
            (call for call in self.call_list if call["provider"] == "limited" and call["key"] in by_key),
            key=lambda call: call["arrival"],
        ):
            time, item = call["arrival"], by_key[call["key"]]
            possible = [
                change
                for index, change in enumerate(changes)
                if change[0] < time and not any(later[1] < time - 2 for later in changes[index + 1 :])
            ]
            rate, concurrency = max(change[2] for change in possible), max(change[3] for change in possible)
            for scope, limits in {
                "provider": (rate, concurrency),
                item["account"]: (12, 4),
                (item["account"], item["target"]): (6, 2),
            }.items():
                windows[scope].append(time)
                while windows[scope][0] <= time - 1:
                    windows[scope].popleft()
                running[scope] = [end for end in running[scope] if end > time] + [min(call["end"] or time, time + 0.4)]
                if rate < 400:
                    self.suspect(
                        "rate_exceeded",
                        len(windows[scope]) <= limits[0] + 1,
                        scope,
                        time,
                        len(windows[scope]),
                        limits[0],
                    )
                    self.suspect(
                        "concurrency_exceeded",
                        len(running[scope]) <= limits[1],
                        scope,
                        time,
                        len(running[scope]),
                        limits[1],
                    )
