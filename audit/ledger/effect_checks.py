"""Checks each obligation's outcome against the providers' log."""
import collections
import json

from ledger.history import History
from recording.record import parse_time


class EffectChecks(History):
    def check_effects(self):
        keys = collections.Counter(item["idempotency_key"] for item in self.obligations.values())
        self.expect("shared_key", max(keys.values()) == 1)
        self.expect(
            "call_without_obligation",
            not {
                key
                for key, calls in self.calls.items()
                for call in calls
                if not self.backup_time < call["time"] < self.restore_time + 0.5
            }
            - keys.keys(),
        )
        copies = {item["idempotency_key"] for item in self.obligations.values() if "resubmitted_from" in item}
        intents = collections.defaultdict(list)
        for key, entries in self.states.items():
            for entry in entries:
                if entry["state"] == "applied" and key not in copies:
                    intents[entry["body"]["payload"].get("serial", key), entry["body"]["payload"]["index"]].append(key)
        for intent, effect_keys in intents.items():
            self.expect("effect_under_two_keys", len(set(effect_keys)) == 1, intent, effect_keys)
        for entry in self.requests["restored"]:
            self.expect(
                "provider_not_paused",
                entry["are_paused"]
                and not any(self.restore_time + 0.5 < call["arrival"] < entry["t0"] for call in self.call_list),
            )
        self.outcome_counts = collections.Counter()
        for stream, items in self.stream_obligations.items():
            lanes, supersede_keys, cancel_marks = (
                collections.defaultdict(list),
                collections.defaultdict(list),
                collections.defaultdict(list),
            )
            for record in self.records[stream]:
                if (mark := self.marks.get((stream, record["offset"]))) and (
                    key := self.get_work_data(record).get("cancel")
                ):
                    cancel_marks[key].append(mark)
            for item in items:
                supersede_keys[item.get("supersede_key")].append(item)
            for item in items:
                lane = lanes[item["provider"], item["target"]]
                self.check_obligation(
                    item,
                    lane,
                    [other for other in supersede_keys[item["supersede_key"]] if other["offset"] > item["offset"]][:1]
                    if "supersede_key" in item
                    else [],
                    cancel_marks[item.get("supersede_key")],
                )
                lane.append(item)
        for provider in self.final["providers"]["providers"]:
            settled = [
                item["settled"] or {"outcome": "open"}
                for item in self.obligations.values()
                if item["provider"] == provider["name"]
            ]
            for outcome in ("open", "fulfilled", "expired", "failed"):
                self.expect(
                    "wrong_provider_count",
                    not self.final["is_settled"]
                    or provider[f"{outcome}_count"] == sum(item["outcome"] == outcome for item in settled),
                    provider["name"],
                    outcome,
                )
            self.expect(
                "wrong_provider_count",
                not self.final["is_settled"]
                or not (
                    provider["in_doubt_count"]
                    or provider["refused_count"]
                    or provider["waiting_lane_count"]
                    or provider["in_flight_count"]
                    or provider["unanswered_count"]
                ),
                provider,
            )

    def has_fulfilled_original(self, copy):
        """Whether a note found an earlier obligation of a resubmitted copy fulfilled, before the copy settled."""
        item = copy
        while item := self.obligations.get(item.get("resubmitted_from")):
            if any(
                note["outcome"] == "fulfilled" and note["offset"] < copy["settled"]["offset"] for note in item["notes"]
            ):
                return True
        return False

    def check_obligation(self, item, lane, successors, cancel_marks):
        settled, effects, calls = item["settled"], self.list_effects(item), self.list_calls(item)
        sends, contract = [call for call in calls if call["type"] == "send"], self.final["configuration"][
            item["provider"]
        ]["contract"]
        summary = (item["obligation_id"], item["provider"], item["idempotency_key"], settled)
        self.expect("duplicate_effect", len(effects) <= 1, *summary)
        self.expect("no_outcome", settled, *summary, item["view"] and item["view"]["waiting_reason"])
        if self.restore_time and (
            item["time"] < self.restore_time
            and not (settled and settled["time"] < self.backup_time)
            or len(calls) < len(self.calls[item["idempotency_key"]])
            or item["view"]
            and any(not attempt["node"] for attempt in item["view"]["attempts"])
        ):
            self.outcome_counts[
                "restored "
                + (settled.get("cause") or settled.get("reason") or "fulfilled" if settled else "open")
                + " by operator" * ("operator" in (settled or {}))
            ] += 1
            for finding in filter(None, [settled, *item["notes"]]):
                self.expect(
                    "false_outcome",
                    finding.get("reason") == "outcome_unknown" or bool(effects) == (finding["outcome"] == "fulfilled"),
                    *summary,
                    finding,
                )
            return
        self.expect("changed_bytes", len({call["body"] for call in sends}) <= 1, *summary)
        for call in calls:
            self.expect(
                "undeclared_call",
                call["provider"] == item["provider"]
                and {"lookup": "lookup_lag", "abort": "abort"}.get(call["type"], "") in ("", *contract),
                *summary,
            )
        if sends:
            self.expect(
                "wrong_body",
                json.loads(sends[0]["body"]) == {name: item[name] for name in ("stream", "target", "payload")},
                *summary,
            )
            self.expect(
                "sent_before_not_before",
                sends[0]["time"] >= (parse_time(item.get("not_before")) or 0) - 0.05,
                *summary,
            )
            trace = self.records[item["stream"]][item["source_offset"]]["event"].get("traceparent")
            self.expect(
                "lost_trace",
                not trace
                or "resubmitted_from" in item
                or all((call["traceparent"] or "")[3:35] == trace[3:35] for call in sends),
                *summary,
            )
            self.expect(
                "more_sends_than_attempts",
                not item["view"] or len(sends) <= item["view"]["attempt_count"] or not settled,
                *summary,
            )
            if item["provider"] == "keyed_short":
                for index, call in enumerate(sends):
                    if call["reply"] in ("closed", "502 None", "500 None", None):
                        self.expect(
                            "resend_after_key_window",
                            sends[-1]["arrival"] - call["arrival"] < 30 + 5 + 15,
                            *summary,
                        )
            if item["view"] and len(item["view"]["attempts"]) == item["view"]["attempt_count"] > 0:
                ready_time = max(
                    [item["time"], parse_time(item.get("not_before")) or 0]
                    + [other["settled"]["time"] for other in lane[-200:] if other["settled"]]
                )
                start_time = parse_time(item["view"]["attempts"][0]["started_at"])
                if start_time > ready_time + 5 and item["provider"] != "limited":
                    seconds = {
                        int(call["arrival"])
                        for other in self.stream_obligations[item["stream"]]
                        if other["provider"] == item["provider"]
                        for call in self.calls[other["idempotency_key"]][:1]
                        if ready_time + 1 < call["arrival"] < start_time - 1 and call["reply"] == "200 applied"
                    }
                    self.suspect(
                        "idle_lane",
                        len(seconds) < 4,
                        *summary[:2],
                        item["target"],
                        ready_time,
                        start_time - ready_time,
                        len(seconds),
                    )
            for other in lane[-30:]:
                self.expect(
                    "sent_behind_head",
                    other["settled"] and other["settled"]["time"] <= sends[0]["time"] + 0.3,
                    *summary,
                    other["obligation_id"],
                )
        if effects:
            earlier = next((other for other in reversed(lane) if self.list_effects(other)), None)
            self.expect(
                "reordered_effect",
                not earlier or self.list_effects(earlier)[-1]["time"] <= effects[0]["time"],
                *summary,
                earlier and earlier["obligation_id"],
            )
        if not settled:
            return
        kind, deadline = settled.get("cause") or settled.get("reason") or "fulfilled", parse_time(item["expires_at"])
        self.outcome_counts[
            kind + (" by operator" if "operator" in settled else " late" if settled.get("late") else "")
        ] += 1
        for finding in [settled, *item["notes"]]:
            if finding.get("reason") != "outcome_unknown":
                self.expect(
                    "false_outcome",
                    bool(effects) == (finding["outcome"] == "fulfilled"),
                    *summary,
                    finding,
                )
        if view := item["view"]:
            self.expect(
                "changed_outcome",
                all(view.get(name) == settled.get(name) for name in ("outcome", "cause", "reason", "result", "late"))
                and len(view["notes"]) == len(item["notes"]),
                *summary,
            )
            starts = [parse_time(attempt["started_at"]) for attempt in view["attempts"]]
            is_complete = len(starts) == view["attempt_count"]
            if deadline and starts and is_complete:
                self.expect("first_sent_after_deadline", starts[0] <= deadline + 0.3, *summary)
            # After a 2xx that proves nothing, no lookup proves absence, so rule R6 allows a resend under the key.
            may_resend_unconfirmed = "key_retention" in contract and any(
                call["reply"] == "207 None" and call["arrival"] < max(starts, default=0) for call in sends
            )
            can_prove_absence = "lookup_lag" in contract and not may_resend_unconfirmed
            if deadline and starts and (item.get("is_waiting_policy") or "abort" in contract or can_prove_absence):
                self.expect("resent_after_deadline", starts[-1] <= deadline + 0.3, *summary)
            is_superseded = successors and successors[0]["offset"] < settled["offset"] and successors[0]["time"]
            cancel_time = next(
                (
                    mark["time"]
                    for mark in cancel_marks
                    if item["offset"] < mark["offset"] < settled["offset"]
                    and mark["head"]["offset"] > item["source_offset"]
                    and not item.get("rerun")
                    and not (successors and successors[0]["offset"] < mark["offset"])
                ),
                None,
            )
            for time in filter(None, [not (successors and successors[0].get("rerun")) and is_superseded, cancel_time]):
                self.expect(
                    "sent_after_supersede", not starts or not is_complete or starts[0] <= time + 0.001, *summary
                )
                self.expect(
                    "resent_although_superseded_and_unsent",
                    not is_complete
                    or len(starts) < 2
                    or starts[-1] <= time + 0.001
                    or any(attempt["open"] for attempt in view["attempts"][:-1]),
                    *summary,
                )
                self.expect(
                    "resent_after_supersede",
                    "abort" not in contract or not starts or starts[-1] <= time + 0.001,
                    *summary,
                )
        else:
            self.suspect("missing_in_final_listing", False, *summary)
        if "operator" in settled:
            return
        replies = [call["reply"] or "" for call in calls]
        if kind == "fulfilled":
            self.expect("wrong_result", settled["result"] == {"key": item["idempotency_key"]}, *summary)
        elif kind == "deadline":
            self.expect(
                "early_expiry",
                deadline
                and settled["time"] >= deadline
                and self.lengths[item["stream"]].find_time(settled["offset"] + 1) >= deadline - 0.05,
                *summary,
            )
            self.suspect(
                "late_expiry",
                calls
                or not view
                or view["attempt_count"]
                or self.count_busy_seconds(item["stream"], max(deadline or 0, item["time"]), settled["time"]) < 3,
                *summary,
                deadline,
            )
        elif kind == "superseded":
            self.expect(
                "superseded_without_successor",
                item.get("rerun") or successors and successors[0]["offset"] < settled["offset"],
                *summary,
            )
        elif kind == "cancelled":
            self.expect(
                "cancelled_without_request",
                item.get("rerun")
                or any(item["offset"] < mark["offset"] for mark in cancel_marks)
                or self.has_fulfilled_original(item)
                or not view
                or any(decision["action"] == "cancel" for decision in view["decisions"]),
                *summary,
            )
        elif kind == "declined":
            self.expect("declined_without_evidence", any("declined" in reply for reply in replies), *summary, replies)
        elif kind == "invalid":
            self.expect(
                "invalid_without_evidence",
                any(reply in ("422 invalid", "400 None") for reply in replies),
                *summary,
                replies,
            )
            self.suspect("valid_work_failed_after_refusals", "422 invalid" in replies, *summary, replies)
        elif kind == "outcome_unknown" and ("lookup_lag" in contract or "abort" in contract):
            self.suspect(
                "unknown_despite_evidence",
                False,
                *summary,
                [(call["type"], round(call["arrival"] - settled["time"], 1), call["reply"]) for call in calls][-8:],
            )
        if "pending" in item["payload"]["reply"] and view:
            # The mock's 207 proves nothing, so it may be followed by a resend under the same key.
            accepted = [
                parse_time(evidence["time"])
                for evidence in view["evidence"]
                if evidence["kind"] == "pending"
                and not ("key_retention" in contract and "HTTP 207" in (evidence["message"] or ""))
            ]
            self.expect("accepted_and_resent", not accepted or not starts or starts[-1] <= accepted[0], *summary)
