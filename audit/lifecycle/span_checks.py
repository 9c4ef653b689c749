"""Checks each span's parent. A fault can lose spans, so only a run without faults must have every parent."""
from lifecycle.history import History

STREAM, EVENT_ID, EVENT_TYPE = "surety.stream", "cloudevents.event_id", "cloudevents.event_type"
PRODUCERS = {
    "usage": "append",
    "deferred": "append",
    "derived": "process",
    "reported": "obligation",
    "surety.obligation.settled": "obligation",
    "surety.timer.fired": "timer",
}
PARENTS = {"execute": "process", "obligation": "process", "timer": "process"}


def get_operation(span):
    return span["name"].split()[0]


def get_span_id(traceparent):
    return (traceparent or "")[36:52]


class SpanChecks(History):
    def precedes_upgrade(self, step_id):
        """Tracing needs feature version 3."""
        event = self.events.get(step_id.split("/")[0])
        return event and any(event["t0"] < entry["t0"] for entry in self.requests["upgraded"])

    def check_spans(self):
        old_traces = {
            report["traceparent"][3:35] for report in self.reports.values() if self.precedes_upgrade(report["id"])
        }
        old_traces |= {span["trace"] for span in self.requests["span"] if self.precedes_upgrade(span.get(EVENT_ID, ""))}
        new_spans = [span for span in self.requests["span"] if span["trace"] not in old_traces]
        spans = {span["id"]: span for span in new_spans}
        contexts = {}
        for entry in self.requests["append"]:
            for event_id in entry["ids"]:
                contexts.setdefault(event_id, set()).add(get_span_id(entry["traceparent"]))
        for span in new_spans:
            self.expect(
                "shared_span_id", all(span[name] == spans[span["id"]][name] for name in ("name", "trace", STREAM)), span
            )
            if span["name"] == "append":
                self.expect("wrong_span_parent", span["parent"] in contexts[span[EVENT_ID]], span)
            elif parent := spans.get(span["parent"]):
                self.check_parent(span, parent)
            elif not self.final["faults"] and get_operation(span) != "execute":
                self.expect("missing_span_parent", False, span)
        for key, calls in self.calls.items():
            for call in calls:
                span = spans.get(get_span_id(call["traceparent"]))
                if span and "surety.obligation_id" in span:
                    self.expect("wrong_call_span", span["name"] == f"{call['type']} {call['provider']}", span, call)
                    if key in self.reports_by_key and (obligation := spans.get(span["parent"])):
                        expected = get_span_id(self.reports_by_key[key]["traceparent"])
                        self.expect("wrong_call_span", obligation["parent"] == expected, obligation, call)
        for report in (report for report in self.list_reports("step") if not self.precedes_upgrade(report["id"])):
            parent = self.reports.get(("step", self.steps.get(report["id"], {}).get("parent")), report)
            self.expect("lost_trace", report["traceparent"][:35] == parent["traceparent"][:35], parent, report)
            if (span := spans.get(get_span_id(report["traceparent"]))) and get_operation(span) == "process":
                self.expect(
                    "wrong_process_span",
                    (span[STREAM], span["surety.offset"]) == (report["stream"], report["offset"]),
                    span,
                )

    def check_parent(self, span, parent):
        operation = get_operation(span)
        expected = PRODUCERS[span[EVENT_TYPE]] if operation == "process" else PARENTS.get(operation, "obligation")
        is_sent = operation == "process" and span[EVENT_TYPE] == "reported"
        shared_names = ["trace", *[STREAM] * (not is_sent), *["surety.obligation_id"] * ("surety.evidence" in span)]
        shared_names += [EVENT_ID, "surety.offset"] * (operation == "execute" or expected == "append")
        self.outcome_counts[f"span {operation} below {get_operation(parent)}"] += 1
        self.expect(
            "wrong_span_parent",
            get_operation(parent) == expected
            and all(span[name] == parent[name] for name in shared_names)
            and (not is_sent or parent["surety.target"] == span[STREAM]),
            span,
            parent,
        )
