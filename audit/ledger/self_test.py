"""Mutations of a ledger record that the checker must report, and valid variants that it must accept."""
import datetime

from ledger.processor_checks import DROPPED_FIELDS_ERROR
from recording.record import ACTION, FIRED, PARKED, RECORDED, SETTLED, find_entry


def create_stream_mutation(*steps):
    """Adds a stream that precedes the run. Each step is the version of a starting worker, or an event's type and data."""

    def add_stream(requests, calls, final):
        records = []
        for index, step in enumerate(steps):
            time = 1000 + 100 * index
            if isinstance(step, int):
                requests.insert(index - len(records), {"kind": "worker_start", "version": step, "t0": time})
                continue
            event = {"id": str(index), "source": "surety.self-test", "type": step[0], "data": step[1]}
            committed_at = datetime.datetime.fromtimestamp(time, datetime.timezone.utc).isoformat()
            records.append({"offset": len(records), "committed_at": committed_at, "event": event})
        states = {"ledger": {}, "observer": {}, "latest": {}}
        final["streams"]["self-test"] = {"records": records, "obligations": [], "states": states, "status": {}}

    return add_stream


def create_doubt_mutation(provider="keyed", is_first_attempt_open=True, reply="422 invalid"):
    """Makes the last recorded decision that of a rejected doubt. With the defaults, it needs its operator."""

    def add_rejected_doubt(requests, calls, final):
        records = [record for stream in final["streams"].values() for record in stream["records"]]
        comments = {record["event"]["data"].get("comment") for record in records if record["event"]["type"] == ACTION}
        decision = [entry for entry in requests if entry["kind"] == "decision" and entry["comment"] in comments][-1]
        decision["is_rejected_doubt"] = True
        record = next(
            record
            for record in records
            if record["event"]["type"] == RECORDED
            and record["event"]["data"]["obligation_id"] == decision["obligation_id"]
        )
        obligation = record["event"]["data"]
        obligation["provider"] = provider
        for stream in final["streams"].values():
            for view in stream["obligations"]:
                if view["obligation_id"] == decision["obligation_id"]:
                    attempt = {"started_at": record["committed_at"], "node": "node-0"}
                    view["attempts"] = [{**attempt, "open": is_open} for is_open in (is_first_attempt_open, True)]
        send = next(entry for entry in calls if entry["kind"] == "call" and entry["type"] == "send")
        calls[:] = [
            entry for entry in calls if entry["kind"] != "call" or entry["key"] != obligation["idempotency_key"]
        ]
        calls.append({**send, "call": "self-test", "provider": provider, "key": obligation["idempotency_key"]})
        calls.append({"kind": "end", "call": "self-test", "time": send["time"], "reply": reply})

    return add_rejected_doubt


def list_conditional_cases():
    """A run need not have these, so each case adds its own."""
    work, extra, poison = ("work.requested", {}), ("extra", {}), ("work.requested", {"poison": 1})
    failure, undeclared, rebuilt = (
        (PARKED, {"event_offset": 0, "error": error})
        for error in ("IllegalStateException", "Only a higher version", "Rolled-back code has rebuilt the state")
    )
    higher = (PARKED, {"event_offset": 0, "error": "The state has stateVersion 2, and the running code has 1."})
    dropped = (PARKED, {"event_offset": 0, "error": DROPPED_FIELDS_ERROR})
    rerun, decision, skip = (
        (ACTION, {"action": action, "event_offset": 0}) for action in ("rerun", "retry_rebuild", "skip")
    )
    other_retry, other_skip = (
        (ACTION, {"action": action, "processor": "other"}) for action in ("retry_rebuild", "skip_rebuild")
    )
    skip_undeclared = (ACTION, {"action": "skip_undeclared", "comment": "1, at offsets 0 to 0"})
    extra_mark = ("extra_mark", {"version": 2, "offset": 0})
    head = {"offset": 0, "count": 1, "hash": 1, "stateVersion": 2, "epoch": "e", "nonce": "n"}
    mark = ("mark", {"head": head, "version": 4, "state_version": 2, "nonce": "n", "previous_nonce": "", "time_ms": 0})
    histories = {
        "healthy_event_parked": [
            ("poisoned event", False, [1, poison, failure]),
            ("healthy event", True, [1, work, failure]),
            ("undeclared type after a rollback", False, [2, 1, extra, undeclared]),
            ("undeclared type after an upgrade", True, [2, 3, extra, undeclared]),
            ("undeclared type after a rollback and an upgrade", True, [2, 1, 3, extra, undeclared]),
            ("undeclared type after the return from a rollback", True, [2, 1, 2, extra, undeclared]),
            ("higher state after a rollback", False, [3, 2, work, higher]),
            ("higher state after the return from a rollback", True, [3, 2, 4, work, higher]),
            ("deploy after a retry by rolled-back code", False, [3, 1, work, decision, 2, rebuilt]),
            ("skip for another processor after that retry", False, [3, 1, work, decision, 2, other_skip, rebuilt]),
            ("deploy after a retry for another processor", True, [3, 1, work, other_retry, 2, rebuilt]),
            ("declared type after a rollback", True, [2, 1, work, undeclared]),
            ("other error for an undeclared type", True, [2, 1, extra, failure]),
            ("rerun after a rollback", False, [2, 1, work, rerun, rebuilt]),
            ("rerun without a rollback", True, [1, 2, work, rerun, rebuilt]),
            ("dropped key after the rerun of a skip", False, [1, work, skip, rerun, 2, dropped]),
            ("dropped key without a skip", True, [1, work, rerun, 2, dropped]),
            ("other error after a rerun", True, [2, 1, work, rerun, failure]),
            ("rebuild after a rollback", False, [2, work, extra_mark, 3, 1, rebuilt]),
            ("rollback without a rebuild", True, [2, work, extra_mark, 1, 1, rebuilt]),
            ("higher version never ran the stream", True, [2, work, 3, 1, rebuilt]),
            ("rerun after a decision", False, [2, 1, work, rerun, decision, rerun, rebuilt]),
            ("no cause after a decision", True, [2, 1, work, rerun, decision, rebuilt]),
        ],
        "skip_after_rollback": [
            ("skip after an upgrade", False, [2, extra, 3, skip_undeclared]),
            ("skip after a rollback from version 2", True, [2, extra, 1, skip_undeclared]),
            ("skip after a rollback from version 4", True, [2, 3, 4, work, mark, 3, skip_undeclared]),
        ],
        "wrong_skip_record": [
            ("exact skip", False, [2, extra, 3, skip_undeclared]),
            ("wrong count", True, [2, work, 3, skip_undeclared]),
            ("skip of a processed event", True, [2, extra, extra_mark, 3, skip_undeclared]),
        ],
        "output_of_imported_or_skipped_event": [
            ("output of a processed event", False, [4, work, mark]),
            ("output of a skipped event", True, [4, work, skip, mark]),
        ],
    }
    doubts = [
        ("rejection after an unanswered send", False, {}),
        ("provider without keys", True, {"provider": "keyless"}),
        ("no unanswered send", True, {"is_first_attempt_open": False}),
        ("no rejection", True, {"reply": "closed"}),
    ]
    return [
        (name, description, is_violation, create_stream_mutation(*steps))
        for name, cases in histories.items()
        for description, is_violation, steps in cases
    ] + [
        ("needless_operator", description, is_violation, create_doubt_mutation(**fields))
        for description, is_violation, fields in doubts
    ]


def list_cases():
    """Returns (violation, description, is_violation, mutation)."""

    def find_records(final, kind):
        return [
            record
            for item in final["streams"].values()
            for record in item["records"]
            if record["event"]["type"] == kind
        ]

    def add_forbidden_effect(requests, calls, final):
        key = next(
            record for record in find_records(final, SETTLED) if record["event"]["data"]["outcome"] == "expired"
        )["event"]["data"]["idempotency_key"]
        calls.append({**find_entry(calls, state="applied"), "key": key})

    def find_read(requests):
        return find_entry(requests, kind="read", status=200, records=bool)

    mutations = {
        "lost_event": lambda requests, calls, final: find_entry(requests, kind="append", status=200)["offsets"].append(
            0
        ),
        "refused_append_stored": lambda requests, calls, final: [
            entry.update(status=429) for entry in requests if entry["kind"] == "append" and entry.get("mode") == "multi"
        ],
        "stale_read": lambda requests, calls, final: find_read(requests).update(end_offset=0),
        "wrong_records": lambda requests, calls, final: find_read(requests)["records"][0].__setitem__(1, "other"),
        "wrong_tail": lambda requests, calls, final: find_entry(
            requests, kind="tail", records=lambda records: len(records or []) > 2
        )["records"].pop(1),
        "duplicate_effect": lambda requests, calls, final: calls.append(find_entry(calls, state="applied")),
        "false_outcome": add_forbidden_effect,
        "reordered_effect": lambda requests, calls, final: [
            entry.update(time=-entry["time"]) for entry in calls if entry["kind"] == "state"
        ],
        "changed_bytes": lambda requests, calls, final: calls.append({**find_entry(calls, type="send"), "body": "{}"}),
        "wrong_state": lambda requests, calls, final: find_entry(requests, kind="state", state=bool)["state"][
            "head"
        ].update(hash=1),
        "state_of_other_call": lambda requests, calls, final: find_records(final, "mark")[5]["event"]["data"].update(
            previous_nonce="other"
        ),
        "early_timer": lambda requests, calls, final: find_records(final, FIRED)[0].update(
            committed_at="2020-01-01T00:00:00Z"
        ),
        "wrong_feed_item": lambda requests, calls, final: find_entry(requests, kind="feed", items=bool)["items"].append(
            find_entry(requests, kind="feed", items=bool)["items"][0]
        ),
        "missing_in_listing": lambda requests, calls, final: find_entry(
            requests, kind="listing", status=200, state="all", items=bool
        )["items"].pop(0),
        "wrong_decision_record": lambda requests, calls, final: find_entry(
            requests, kind="decision", status=200
        ).update(status=409),
    }
    return [(name, "corrupted", True, mutate) for name, mutate in mutations.items()] + list_conditional_cases()
