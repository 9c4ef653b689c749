"""Checks each span's parent. A fault can lose spans, so only a run without faults must have every parent."""
import math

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


def parse_context(traceparent):
    return (traceparent or "")[3:35], get_span_id(traceparent)


class SpanChecks(History):
    def precedes_upgrade(self, step_id):
        """Tracing needs feature version 3."""
        event = self.events.get(step_id.split("/")[0])
        return event and any(event["t0"] < entry["t0"] for entry in self.requests["upgraded"])

    def find_check_start_times(self):
        """Returns, for each trace that is not checked as a whole, the time from which it is.

        A span's id depends on its record's offset, so a trace that continues after a restore can reuse one.
        """
        spans = self.requests["span"]
        times = {span["trace"]: math.inf for span in spans if self.precedes_upgrade(span.get(EVENT_ID, ""))}
        for report in self.reports.values():
            start, trace = self.events[report["id"].split("/")[0]]["t0"], report["traceparent"][3:35]
            if self.precedes_upgrade(report["id"]):
                times[trace] = math.inf
            for entry in self.requests["restore"]:
                if start < entry["stop_time"] and entry["t1"] < report["send_time"]:
                    times[trace] = max(times.get(trace, 0), entry["t1"])
        return times

    def check_spans(self):
        start_times = self.find_check_start_times()
        # A worker outlives a restore, and can export a span of the lost history after it.
        checked_spans = [
            span
            for span in self.requests["span"]
            if span["trace"] not in start_times
            or (span["arrival"] > start_times[span["trace"]] and get_operation(span) != "execute")
        ]
        spans = {(span["trace"], span["id"]): span for span in checked_spans}
        contexts = {}
        for entry in self.requests["append"]:
            for event_id in entry["ids"]:
                contexts.setdefault(event_id, set()).add(get_span_id(entry["traceparent"]))
        for span in checked_spans:
            self.expect(
                "shared_span_id",
                all(span[name] == spans[span["trace"], span["id"]][name] for name in ("name", STREAM)),
                span,
            )
            if span["name"] == "append":
                self.expect("wrong_span_parent", span["parent"] in contexts[span[EVENT_ID]], span)
            elif parent := spans.get((span["trace"], span["parent"])):
                self.check_parent(span, parent)
            elif not self.final["faults"] and get_operation(span) != "execute":
                self.expect("missing_span_parent", False, span)
        for key, calls in self.calls.items():
            for call in calls:
                report = self.reports_by_key.get(key)
                if report and not self.precedes_upgrade(report["id"]):
                    self.expect(
                        "lost_trace", parse_context(call["traceparent"])[0] == report["traceparent"][3:35], call
                    )
                span = spans.get(parse_context(call["traceparent"]))
                if span and "surety.obligation_id" in span and call["arrival"] > start_times.get(span["trace"], 0):
                    self.expect("wrong_call_span", span["name"] == f"{call['type']} {call['provider']}", span, call)
                    if key in self.reports_by_key and (obligation := spans.get((span["trace"], span["parent"]))):
                        expected = get_span_id(self.reports_by_key[key]["traceparent"])
                        self.expect("wrong_call_span", obligation["parent"] == expected, obligation, call)
        for report in (report for report in self.list_reports("step") if not self.precedes_upgrade(report["id"])):
            parent = self.reports.get(("step", self.steps.get(report["id"], {}).get("parent")), report)
            self.expect("lost_trace", report["traceparent"][:35] == parent["traceparent"][:35], parent, report)
            if (span := spans.get(parse_context(report["traceparent"]))) and get_operation(span) == "process":
                self.expect(
                    "wrong_process_span",
                    (span[STREAM], span["surety.offset"]) == (report["stream"], report["offset"]),
                    span,
                )

    def check_parent(self, span, parent):
        operation = get_operation(span)
        expected = PRODUCERS[span[EVENT_TYPE]] if operation == "process" else PARENTS.get(operation, "obligation")
        is_sent = operation == "process" and span[EVENT_TYPE] == "reported"
        shared_names = [*[STREAM] * (not is_sent), *["surety.obligation_id"] * ("surety.evidence" in span)]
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
