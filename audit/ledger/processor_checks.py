"""Checks each processor's state, emitted events and timers against a model."""
import bisect
import collections
import itertools
import math
import re

from ledger.history import RunningMaximum
from ledger.deploy_rules import DeployRules
from recording.record import ACTION, FIRED, NOTE, PARKED, SETTLED, parse_time

MODULUS = 1_000_000_007
DROPPED_FIELDS_ERROR = "Another build has rebuilt the state without some of its keys or fields"


class ProcessorChecks(DeployRules):
    def check_processors(self):
        self.ledger_states, self.observer_states, self.marks, self.source_times = {}, {}, {}, {}
        self.states_by_replacement, self.replaced_offsets = {}, {}
        for stream, records in self.records.items():
            actions = [
                {**record["event"]["data"], "offset": record["offset"]}
                for record in records
                if record["event"]["type"] == ACTION
            ]
            self.rerun_offsets = [action["offset"] for action in actions if action["action"] == "rerun"]
            skips = [action for action in actions if action["action"] == "skip"]
            skipped = {action["event_offset"] for action in skips}
            # A rerun can put a skipped event back into the state.
            optional = list(
                {action["event_offset"] for action in skips if action["offset"] < max(self.rerun_offsets, default=0)}
            )
            ledger_states, observer_states, count, value = collections.defaultdict(list), {}, 0, 0
            for record in records:
                if record["event"]["type"] != FIRED:
                    count, value = count + 1, (value * 31 + record["offset"] + 1) % MODULUS
                    observer_states[record["offset"]] = [(count, value, {})]
            replacements = self.find_replaced_outcomes(stream)
            replaced_ids = {records[offset]["event"]["data"]["obligation_id"] for offset in replacements}
            self.replaced_offsets[stream] = [
                record["offset"]
                for record in records
                if record["event"]["type"] in (SETTLED, NOTE)
                and record["event"]["data"]["obligation_id"] in replaced_ids
            ]
            self.states_by_replacement[stream] = {}
            for mask, end_offset in itertools.product(range(1 << len(optional)), {0, *replacements.values()}):
                states = self.states_by_replacement[stream].setdefault(end_offset, collections.defaultdict(list))
                omitted, count, value, slots = (
                    skipped - {offset for index, offset in enumerate(optional) if mask >> index & 1}
                    | {offset for offset, rerun_offset in replacements.items() if rerun_offset <= end_offset},
                    0,
                    0,
                    {},
                )
                for record in records:
                    offset, data = record["offset"], self.get_work_data(record)
                    if offset not in omitted and (data is not None or record["event"]["type"] == SETTLED):
                        count, value = (
                            count + 1,
                            (value * 31 + offset + 1 + sum(slot[0] for slot in slots.values())) % MODULUS,
                        )
                        if data and "slot" in data:
                            slots = {
                                name: slot
                                for name, slot in {
                                    **slots,
                                    f"slot/{data['slot']}": [offset, data["slot_bytes"]],
                                }.items()
                                if slot[1] >= 0
                            }
                        ledger_states[offset].append((count, value, slots))
                        states[offset].append((count, value, slots))
            self.ledger_states[stream], self.observer_states[stream] = dict(ledger_states), observer_states
            self.check_marks(stream, skipped)
            self.check_extra_events(stream, actions)
            for processor, expected in (("ledger", self.get_states_before(stream)), ("observer", observer_states)):
                state = self.final["streams"][stream]["states"][processor]
                self.check_state(stream, processor, state, "final", expected if self.final["is_settled"] else None)
                self.expect(
                    "final_state_behind",
                    not self.final["is_settled"] or state.get("head", {}).get("offset") == max(expected, default=None),
                    stream,
                    processor,
                    state,
                    max(expected, default=None),
                    self.final["streams"][stream]["status"],
                )
                if processor == "ledger" and state and self.final["is_settled"]:
                    self.expect(
                        "final_state_of_other_version",
                        self.has_final_state_version(stream, state["head"]),
                        stream,
                        state,
                    )
            latest = self.final["streams"][stream]["states"]["latest"].get("head")
            registration_time = min(
                (entry["t0"] for entry in self.requests["worker_start"] if entry["version"] > 1), default=0
            )
            if latest:
                self.expect(
                    "wrong_latest_state",
                    self.is_observer_head(stream, latest["first"], latest)
                    and (latest["offset"] == max(observer_states) or not self.final["is_settled"]),
                    stream,
                    latest,
                )
                self.expect(
                    "latest_got_earlier_event",
                    latest["first"] >= self.lengths[stream].get_value(registration_time),
                    stream,
                    latest,
                )
        self.check_later_outputs()
        registrations = [
            parse_time(self.records[stream][item["states"]["latest"]["head"]["first"]]["committed_at"])
            for stream, item in self.final["streams"].items()
            if item["states"]["latest"]
        ]
        first_mark_time = min((mark["time"] for mark in self.marks.values() if mark["version"] > 1), default=math.inf)
        for stream, item in self.final["streams"].items():
            first = item["states"]["latest"].get("head", {}).get("first", len(self.records[stream]))
            missed = [offset for offset in self.observer_states[stream] if offset < first]
            self.suspect(
                "latest_missed_event",
                not missed
                or parse_time(self.records[stream][missed[-1]]["committed_at"])
                < min(registrations, default=math.inf) + 15,
                stream,
                first,
                first_mark_time,
            )
        mark_offsets = collections.defaultdict(list)
        for (stream, source), mark in sorted(self.marks.items()):
            mark_offsets[stream].append((source, mark["offset"]))
        for entry in self.list_answers("status"):
            end, marks = entry["reply"]["next_offset"], mark_offsets[entry["stream"]]
            status = next(
                (status for status in entry["reply"]["processors"] if status["id"] == "ledger"), {"behind": False}
            )
            index = bisect.bisect(marks, (status["cursor"] if status["behind"] else end,))
            self.expect("cursor_ahead_of_processing", not index or marks[index - 1][1] < end, entry)
        epochs = collections.defaultdict(list)
        for (stream, _), mark in self.marks.items():
            epochs[stream, mark["head"]["epoch"]].append(
                (self.lengths[stream].find_time(mark["offset"] + 1), mark["head"]["count"])
            )
        for entry in self.list_answers("state"):
            self.check_state(entry["stream"], entry["processor"], entry["state"], entry["t0"])
            if head := entry["processor"] == "ledger" and entry["state"].get("head"):
                epochs[entry["stream"], head["epoch"]].append((entry["t1"], head["count"]))
        epochs = {key: RunningMaximum(observations) for key, observations in epochs.items()}
        for entry in self.list_answers("state"):
            if head := entry["processor"] == "ledger" and entry["state"].get("head"):
                self.expect(
                    "stale_state",
                    head["count"] >= epochs[entry["stream"], head["epoch"]].get_value(entry["t0"]),
                    entry,
                )
                mark = self.marks.get((entry["stream"], head["offset"]))
                if mark and head["nonce"] != "rebuilt" and head["epoch"] == mark["head"]["epoch"]:
                    self.expect("state_of_uncommitted_call", head == mark["head"], entry, mark)

    def check_extra_events(self, stream, actions):
        """Only the even versions declare the type "extra"."""
        records = self.records[stream]
        processed = [record["event"]["data"]["offset"] for record in records if record["event"]["type"] == "extra_mark"]
        self.expect("repeated_or_reordered_call", processed == sorted(set(processed)), stream)
        ranges = [
            list(map(int, re.findall(r"\d+", action["comment"])[:3]))
            for action in actions
            if action["action"] == "skip_undeclared"
        ]
        for action in actions:
            if action["action"] == "skip_undeclared":
                self.expect("skip_after_rollback", self.has_replaced_declarer(stream, action), stream, action)
        offsets = [record["offset"] for record in records if record["event"]["type"] == "extra"]
        for count, first, last in ranges:
            self.expect(
                "wrong_skip_record",
                count == sum(first <= offset <= last for offset in offsets)
                and not any(first <= offset <= last for offset in processed),
                stream,
                first,
            )
        versions = [
            (source, mark["version"], mark["time"])
            for source in range(len(records))
            if (mark := self.marks.get((stream, source)))
        ]
        for offset in offsets:
            index = bisect.bisect(versions, (offset,))
            if 0 < index < len(versions) and (stream, offset) not in self.imports and versions[index - 1][1] % 2 == 0:
                # A later odd version has rolled the type back, unless it is the higher one.
                self.suspect(
                    "passed_over_silently",
                    offset in processed
                    or any(first <= offset <= last for _, first, last in ranges)
                    or any(
                        entry["version"] == 3 and versions[index - 1][2] - 30 < entry["t0"] < versions[index][2]
                        for entry in self.requests["worker_start"]
                    ),
                    stream,
                    offset,
                    versions[index - 1],
                    versions[index],
                )

    def find_replaced_outcomes(self, stream):
        """Maps the offset of each outcome that a rerun hides from the processor to that of the first replacement."""
        items = self.stream_obligations[stream]
        outcome_offsets = {
            record["event"]["data"]["obligation_id"]: record["offset"]
            for record in self.records[stream]
            if record["event"]["type"] == SETTLED
        }
        replacements = {}
        for rerun in (item for item in items if item.get("rerun")):
            for item in items:
                offset = outcome_offsets.get(item["obligation_id"], math.inf)
                if item["source_offset"] == rerun["source_offset"] and offset < rerun["offset"]:
                    if item["payload"]["nonce"] != rerun["payload"]["nonce"]:
                        replacements[offset] = min(replacements.get(offset, math.inf), rerun["offset"])
        return replacements

    def get_states_before(self, stream, offset=math.inf):
        """Returns the ledger's states by source offset, after the reruns that precede offset."""
        states = self.states_by_replacement[stream]
        return states[max(end_offset for end_offset in states if end_offset <= offset)]

    def is_observer_head(self, stream, first_offset, head):
        """Whether head folds the records from first_offset on. It may lack only outcomes that a rerun has replaced."""
        offsets = [offset for offset in self.observer_states[stream] if first_offset <= offset <= head["offset"]]
        omitted_count = len(offsets) - head["count"]
        replaced = [offset for offset in self.replaced_offsets[stream] if first_offset < offset < head["offset"]]
        for omitted in itertools.combinations(replaced, omitted_count) if omitted_count >= 0 else []:
            value = 0
            for offset in offsets:
                value = value if offset in omitted else (value * 31 + offset + 1) % MODULUS
            if value == head["hash"]:
                return True
        return False

    def check_later_outputs(self):
        """Each call emits a mark, so a rerun without an override accepts no event up to the last one with a mark."""
        for entry in self.requests["bulk"]:
            if entry["action"] == "rerun" and not entry.get("override"):
                for item in (item for item in entry["items"] if not item["refusal"]):
                    sources = [
                        source
                        for (stream, source), mark in self.marks.items()
                        if stream == item["stream"] and mark["time"] < entry["t0"] - 1
                    ]
                    self.expect("rerun_after_later_output", max(sources, default=-1) < item["offset"], item)

    def check_state(self, stream, processor, state, time, states=None):
        if state:
            head = state.get("head", {})
            states = states or (self.ledger_states if processor == "ledger" else self.observer_states)[stream]
            expected = states.get(head.get("offset"), [])
            slots = {name: state[name] for name in state if name != "head"}
            self.expect(
                "wrong_state",
                (head.get("count"), head.get("hash"), slots) in expected
                or (processor == "observer" and expected and not slots and self.is_observer_head(stream, 0, head)),
                stream,
                processor,
                time,
                state,
                expected,
            )

    def check_marks(self, stream, skipped):
        """A mark is the event that the processor emits in each call, so it shows where that call was committed."""
        records, previous, timers, emitted_sources = self.records[stream], None, {}, []
        by_source = collections.defaultdict(list)
        for item in self.stream_obligations[stream]:
            by_source[item["source_offset"]].append(item)
        for record in records:
            event, offset, time = record["event"], record["offset"], parse_time(record["committed_at"])
            self.source_times[stream, offset] = time
            if event["type"] == "mark":
                mark = {**event["data"], "offset": offset, "time": time}
                source = mark["head"]["offset"]
                self.expect(
                    "repeated_or_reordered_call",
                    not previous or previous["head"]["offset"] < source,
                    stream,
                    mark,
                )
                self.expect(
                    "output_of_imported_or_skipped_event",
                    (stream, source) not in self.imports and source not in skipped,
                    stream,
                    mark,
                )
                self.expect(
                    "wrong_state_in_call",
                    (mark["head"]["count"], mark["head"]["hash"])
                    in [state[:2] for state in self.get_states_before(stream, offset).get(source, [])],
                    stream,
                    mark,
                )
                self.expect(
                    "state_of_other_call",
                    mark["previous_nonce"] in ("rebuilt", previous["nonce"] if previous else "")
                    or min(self.rerun_offsets, default=math.inf) < offset
                    and (not previous or previous["head"]["epoch"] != mark["head"]["epoch"]),
                    stream,
                    mark,
                )
                self.expect(
                    "state_of_other_version", mark["head"]["stateVersion"] == mark["state_version"], stream, mark
                )
                self.expect(
                    "wrong_event_time",
                    abs(mark["time_ms"] / 1000 - self.source_times.get((stream, source), 0)) < 0.0005,
                    stream,
                    mark,
                )
                self.marks[stream, source] = previous = mark
                data = self.get_work_data(records[source]) or {}
                timers.pop(data.get("cancel_timer"), None)
                if "timer" in data:
                    timers[data["timer"]["name"]] = (
                        (mark["time_ms"] + data["timer"]["delay_ms"]) / 1000,
                        data["timer"]["data"],
                        time,
                    )
                if "emit" in data:
                    emitted_sources.append((data["emit"], mark["time_ms"] / 1000))
            elif event["type"] == "work.emitted":
                expected, self.source_times[stream, offset] = emitted_sources.pop() if emitted_sources else (None, 0)
                self.expect("wrong_emitted_event", event["data"] == expected, stream, offset)
            elif event["type"] == FIRED:
                due_time, expected, set_time = timers.pop(event["data"]["name"], (0, None, 0))
                self.expect(
                    "wrong_timer",
                    event["data"]["data"] == expected and abs(parse_time(event["data"]["due_at"]) - due_time) < 0.0005,
                    stream,
                    offset,
                )
                self.expect(
                    "early_timer",
                    time >= due_time - 0.0005 and self.lengths[stream].find_time(offset + 1) >= due_time - 0.05,
                    stream,
                    offset,
                )
                self.suspect(
                    "late_timer",
                    self.count_busy_seconds(stream, max(due_time, set_time), time) < 3,
                    stream,
                    offset,
                    time - due_time,
                )
            elif event["type"] == PARKED:
                parked = records[event["data"]["event_offset"]]
                earlier = self.omit_other_rebuild_decisions(records[:offset], event["data"].get("processor"))
                self.expect(
                    "healthy_event_parked",
                    "poison" in (self.get_work_data(parked) or {})
                    or parked["event"]["type"] == "extra"
                    and event["data"]["error"].startswith("Only a higher version")
                    and self.is_type_rolled_back(time)
                    or event["data"]["error"].startswith("The state has stateVersion 2, and the running code has 1.")
                    and self.is_state_version_rolled_back(time)
                    or event["data"]["error"].startswith(DROPPED_FIELDS_ERROR)
                    and self.has_rerun_after_skip(earlier)
                    and self.has_cause_since_decision(earlier, time)
                    or event["data"]["error"].startswith("Rolled-back code has rebuilt the state")
                    and self.has_retry_before_deploy(earlier, time)
                    or event["data"]["error"].startswith("Rolled-back code has rebuilt the state")
                    and (self.has_rerun_after_rollback(earlier) or self.has_rebuild_after_rollback(stream, time))
                    and self.has_cause_since_decision(earlier, time),
                    stream,
                    event["data"],
                )
        self.expect(
            "lost_timer_or_event",
            not emitted_sources and not (timers and self.final["is_settled"]),
            stream,
            timers,
        )
        for record in records:
            offset, data = record["offset"], self.get_work_data(record)
            mark = self.marks.get((stream, offset))
            if data is not None and offset not in skipped and (stream, offset) not in self.imports:
                self.expect("unprocessed_event", mark or not self.final["is_settled"], stream, offset)
            effects = (data or {}).get("effects", [])
            runs = collections.defaultdict(list)
            for item in by_source[offset]:
                if "resubmitted_from" not in item:
                    runs[item.get("rerun", False), item["payload"]["nonce"]].append(item)
            self.expect(
                "wrong_obligations",
                [nonce for rerun, nonce in runs if not rerun] == ([mark["nonce"]] if mark and effects else []),
                stream,
                offset,
            )
            self.expect("effect_of_imported_event", not runs or (stream, offset) not in self.imports, stream, offset)
            versions = [items[0]["processor_version"] for (rerun, _), items in runs.items() if rerun]
            self.expect("repeated_rerun", len(versions) == len(set(versions)), stream, offset)
            for (rerun, _), items in runs.items():
                self.expect(
                    "wrong_obligations",
                    [
                        (item["provider"], item["target"], item.get("account"), item.get("supersede_key"))
                        for item in items
                    ]
                    == [
                        (effect["provider"], effect["target"], effect.get("account"), effect.get("supersede"))
                        for effect in effects
                    ],
                    stream,
                    offset,
                )
                for item, effect in zip(items, effects):
                    ttl_ms = effect.get("ttl_ms", 8000 if effect["provider"] == "keyed_wait" else None)
                    self.expect(
                        "wrong_deadline",
                        ttl_ms is None
                        and not item["expires_at"]
                        or item["expires_at"]
                        and ttl_ms
                        and abs(parse_time(item["expires_at"]) - self.source_times[stream, offset] - ttl_ms / 1000)
                        < 0.0005,
                        item,
                    )
                    item["is_waiting_policy"] = effect.get("wait") or effect["provider"] == "keyed_wait"
                if rerun:
                    earlier = [item for item in by_source[offset] if item["offset"] < items[0]["offset"]]
                    self.expect(
                        "rerun_of_event_with_effect",
                        all(
                            item["settled"]
                            and item["settled"]["offset"] < items[0]["offset"]
                            and not self.list_effects(item)
                            for item in earlier
                        ),
                        stream,
                        offset,
                    )
                    self.expect(
                        "wrong_state_in_rerun",
                        offset in skipped
                        or items[0]["payload"]["hash"] in [state[1] for state in self.ledger_states[stream][offset]],
                        items[0],
                    )
