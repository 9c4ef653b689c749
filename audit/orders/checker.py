"""Checks the record of an orders run: the promises for each obligation, and the application's own invariants."""
import collections

from recording.record import RECORDED, SETTLED, BaseChecker


class Checker(BaseChecker):
    def check_appends(self):
        """A restore may move an event, so an offset counts only from the last restore on."""
        restore_time = max((entry["t1"] for entry in self.requests["restore"]), default=0)
        for entry in self.requests["append"]:
            self.expect("append_refused", entry["status"] in (0, 200, 429, 503), entry)
        for entry in self.list_answers("append"):
            event_ids = self.event_ids[entry["stream"]]
            for event_id, offset in zip(entry["event_ids"], entry["offsets"]):
                self.expect("lost_or_repeated_event", event_ids.count(event_id) == 1, entry["stream"], event_id)
                if entry["t0"] > restore_time:
                    self.expect("moved_event", event_ids[offset : offset + 1] == [event_id], entry["stream"], event_id)

    def check_obligations(self, stream, events):
        outcomes, lanes = collections.defaultdict(list), collections.defaultdict(list)
        for data in (event["data"] for event in events if event["type"] == SETTLED):
            outcomes[data["obligation_id"]].append(data.get("reason") or data["outcome"])
        for index, item in enumerate(event["data"] for event in events if event["type"] == RECORDED):
            key, outcome = item["idempotency_key"], (outcomes[item["obligation_id"]] or ["open"])[0]
            effects = [state for state in self.states[key] if state["state"] == "applied"]
            self.outcomes[key] = outcome
            self.outcome_counts[outcome] += 1
            self.expect("outcome_count", len(outcomes[item["obligation_id"]]) == 1, stream, item)
            self.expect("repeated_effect", len(effects) <= 1 or item["provider"] == "repeatable", stream, item)
            if outcome not in ("open", "outcome_unknown"):
                self.expect("wrong_outcome", bool(effects) == (outcome == "fulfilled"), stream, outcome, item)
            self.suspect("unknown_outcome", outcome != "outcome_unknown", stream, item)
            for effect in effects:
                self.expect("changed_payload", effect["body"]["payload"] == item["payload"], stream, item)
                lanes[item["provider"], item["target"]].append((effect["time"], index, item["obligation_id"]))
            step = item["payload"]["order"], item["payload"]["step"]
            self.steps[stream, item["target"]][step].append((outcome, bool(effects), item["payload"]["covered"]))
        for lane, effects in lanes.items():
            effects.sort()
            for earlier, later in zip(effects, effects[1:]):
                self.expect("reordered_effect", earlier[1] <= later[1], stream, lane, earlier, later)

    def check_orders(self, stream, processor_id, head, order_ids):
        steps, context = self.steps[stream, processor_id], (stream, processor_id)
        self.expect("wrong_order_count", (head or {}).get("orderCount", 0) == len(order_ids), *context, head)
        paid = collections.Counter()
        for order_id in order_ids:
            effect_counts = {
                step: sum(has_effect for _, has_effect, _ in steps[order_id, step])
                for step in ("charge", "ship", "refund")
            }
            details = (*context, order_id, effect_counts)
            self.expect("order_not_processed", steps[order_id, "charge"], *details)
            self.expect("repeated_step", max(effect_counts.values()) <= 1, *details)
            self.expect(
                "unpaid_shipment_or_refund",
                effect_counts["ship"] + effect_counts["refund"] <= effect_counts["charge"],
                *details,
            )
            for step, next_steps in (("charge", ["ship"]), ("ship", ["notify", "refund"])):
                outcomes = {outcome for outcome, _, _ in steps[order_id, step]}
                if "fulfilled" in outcomes or (step == "ship" and outcomes - {"open", "outcome_unknown"}):
                    self.expect("missing_step", any(steps[order_id, each] for each in next_steps), *details)
            for _, has_effect, covered in steps[order_id, "charge"]:
                paid.update(covered * has_effect)
        unresolved = {
            order_id
            for (_, step), items in steps.items()
            for outcome, _, covered in items
            if step == "charge" and outcome in ("open", "outcome_unknown")
            for order_id in covered
        }
        for order_id in order_ids - unresolved:
            unpaid_count = head["unpaid"].count(order_id) if head else 0
            self.expect("order_paid_twice", paid[order_id] + unpaid_count <= 1, *context, order_id, paid[order_id])
            self.expect("order_never_paid", paid[order_id] + unpaid_count >= 1, *context, order_id)

    def run_checks(self):
        streams = self.final["streams"]
        self.event_ids = {name: [event["id"] for event in stream["events"]] for name, stream in streams.items()}
        self.outcomes, self.steps = {}, collections.defaultdict(lambda: collections.defaultdict(list))
        self.check_appends()
        for name, stream in streams.items():
            self.check_obligations(name, stream["events"])
            order_ids = {event["data"]["order"] for event in stream["events"] if event["type"] == "order.placed"}
            for processor_id, head in stream["heads"].items():
                self.check_orders(name, processor_id, head, order_ids)
        for key, states in self.states.items():
            has_effect = any(state["state"] == "applied" for state in states)
            self.expect("effect_without_obligation", key in self.outcomes or not has_effect, key)
        for entry in self.list_answers("read"):
            for key, outcome in entry["outcomes"].items():
                self.expect("changed_outcome", self.outcomes.get(key) == outcome, key, outcome, self.outcomes.get(key))
        self.check_processes()
        return self
