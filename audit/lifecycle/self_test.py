"""Mutations of a lifecycle record that the checker must report. The record needs a restore."""
import json

from recording.record import find_entry


def edit_report(kind, edit, predicate=lambda payload: True):
    """Returns a mutation that calls edit(calls, key, payload) for the last matching report in a kept stream."""

    def mutate(requests, calls, final):
        for call in reversed(calls):
            body = json.loads(call["body"]) if call.get("type") == "send" else None
            if body and body["stream"].startswith("kept") and body["payload"]["kind"] == kind:
                if predicate(body["payload"]):
                    return edit(calls, call["key"], body["payload"])

    return mutate


def replace_fields(**fields):
    def edit(calls, key, payload):
        for call in calls:
            if call.get("type") == "send" and call["key"] == key:
                call["body"] = json.dumps({**json.loads(call["body"]), "payload": {**payload, **fields}})

    return edit


def delete_calls(calls, key, payload):
    calls[:] = [entry for entry in calls if entry.get("key") != key]


def repeat_effect(calls, key, payload):
    calls.append(find_entry(calls, key=key, state="applied"))


def repeat_under_other_key(calls, key, payload):
    calls += [{**entry, "key": "other"} for entry in calls if entry.get("key") == key]


def edit_entries(kind, edit, **fields):
    """Returns a mutation that calls edit(entry) for each of the clients' entries of this kind with these fields."""

    def mutate(requests, calls, final):
        for entry in requests:
            if entry["kind"] == kind and all(entry.get(name) == value for name, value in fields.items()):
                edit(entry)

    return mutate


def reverse_effects(requests, calls, final):
    for entry in calls:
        entry["time"] *= -1


def find_erased_marker(final):
    return next(item for marker, item in final["markers"].items() if marker != final["control_marker"])


def replace_span_parents(requests, calls, final):
    for entry in requests:
        if entry["kind"] == "span" and entry["name"] == "send journal":
            entry["parent"] = entry["id"]


def delay_sends_of_erased_streams(requests, calls, final):
    for entry in calls:
        if entry.get("type") == "send" and json.loads(entry["body"])["stream"].startswith("erased"):
            entry["arrival"] = final["t0"]


def report_early_unknown(requests, calls, final):
    for entry in requests:
        if entry["kind"] == "event" and "work" in entry["data"]:
            entry["t0"], entry["data"]["work"]["provider"] = final["t0"], "keyed_wait"
    for entry in calls:
        if entry.get("type") == "send" and (body := json.loads(entry["body"]))["payload"]["kind"] == "receipt":
            entry["body"] = json.dumps({**body, "payload": {**body["payload"], "outcome": "unknown"}})


def replace_span_parents_after_restore(requests, calls, final):
    """Makes every trace continue across the first restore."""
    replace_span_parents(requests, calls, final)
    for entry in requests:
        if entry["kind"] == "event":
            entry["t0"] = find_entry(requests, kind="restore")["stop_time"] - 1
    restore_time = find_entry(requests, kind="restore")["t1"]
    requests[:] = [entry for entry in requests if entry["kind"] != "span" or entry["arrival"] > restore_time]


def list_cases():
    """Returns (violation, description, is_violation, mutation)."""

    def is_fulfilled(payload):
        return payload["outcome"] == "fulfilled"

    mutations = {
        "lost_step": edit_report("step", delete_calls),
        "wrong_state_in_call": edit_report("step", replace_fields(hash=1)),
        "changed_data": edit_report("step", replace_fields(amount="other")),
        "wrong_source_stream": edit_report("step", replace_fields(source="other")),
        "duplicate_effect": edit_report("step", repeat_effect),
        "request_under_two_keys": edit_report("step", repeat_under_other_key),
        "no_outcome": edit_report("receipt", delete_calls),
        "false_outcome": edit_report("receipt", replace_fields(outcome="expired"), is_fulfilled),
        "unjustified_outcome": edit_report("receipt", replace_fields(outcome="invalid")),
        "false_delivery": edit_report("delivery", replace_fields(outcome="declined")),
        "reordered_effect": reverse_effects,
        "lost_event": edit_entries("append", lambda entry: entry.update(offsets=[-1] * len(entry["ids"])), status=200),
        "settled_too_early": edit_entries("append", lambda entry: entry.update(t1=0), wait_status="settled"),
        "stale_state": edit_entries("state", lambda entry: entry.update(next_offset=0), status=200),
        "wrong_state": edit_entries("state", lambda entry: entry.update(head={"count": 1, "hash": -1}), status=200),
        "partial_read": edit_entries("read", lambda entry: entry.update(records=entry["records"][1:]), status=200),
        "early_trim": edit_entries("read", lambda entry: entry.update(first_offset=entry["end_offset"]), status=200),
        "wrong_tail": edit_entries("tail", lambda entry: entry["records"].pop(), status=200),
        "repeated_feed_item": edit_entries("feed", lambda entry: entry["items"].extend(entry["items"][:1])),
        "feed_gap": edit_entries("feed", lambda entry: entry.update(items=entry["items"][::2]), prefix="kept-"),
        "incomplete_feed": edit_entries("feed", lambda entry: entry.update(items=entry["items"][1:])),
        "read_after_erasure": edit_entries("erased_read", lambda entry: entry.update(status=200)),
        "effect_after_erasure": edit_entries("erasure", lambda entry: entry.update(t1=0), status=200),
        "send_after_erasure": delay_sends_of_erased_streams,
        "early_unknown": report_early_unknown,
        "erased_bytes": lambda requests, calls, final: find_erased_marker(final)["archive"].append("object"),
        "commit_after_abort": edit_entries("rollout", lambda entry: entry.update(action="abort", t1=0), status=200),
        "lost_rerun": edit_entries("rerun", lambda entry: entry["accepted_ids"].append("other")),
        "call_before_confirmation": edit_entries("restore", lambda entry: entry.update(stop_time=0)),
        "wrong_span_parent": replace_span_parents,
    }
    return [(name, "corrupted", True, mutate) for name, mutate in mutations.items()] + [
        ("wrong_span_parent", "after a restore", True, replace_span_parents_after_restore)
    ]
