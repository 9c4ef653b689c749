"""The processor that lifecycle/steps.py describes. Its arguments are the version, the state version and the change."""
import sys
import time
import uuid
from datetime import timedelta

from pydantic import BaseModel
from surety import OUTCOME_EVENT_TYPE, Expired, Failed, Fulfilled, StateKey, Unknown, processor, run_worker

VERSION, STATE_VERSION, CHANGE = int(sys.argv.pop(1)), int(sys.argv.pop(1)), sys.argv.pop(1)


class Head(BaseModel):
    format: int
    count: int = 0
    hash: int = 0


HEAD = StateKey("head", Head)


def require_format(head, expected):
    if head.format != expected:
        raise ValueError(f"format: expected {expected}, actual {head.format}")


def create_payload(event, kind, step_id, head, **fields):
    return {
        **{"kind": kind, "id": step_id, "count": head.count, "hash": head.hash, "offset": event.offset},
        **{"version": VERSION, "time_ms": int(time.time() * 1000), "nonce": str(uuid.uuid4()), "reply": ""},
        "traceparent": event.attributes.get("traceparent", ""),
        **fields,
    }


def record_receipt(event, context):
    obligation = event.outcome.obligation
    if obligation.provider == "journal":
        return
    names = {Fulfilled: "fulfilled", Expired: "expired", Unknown: "unknown"}
    outcome = event.outcome.reason if isinstance(event.outcome, Failed) else names[type(event.outcome)]
    is_sent = obligation.provider == "surety.streams"
    kind, step_id = ("delivery", f"{obligation.source_event_id}/sent") if is_sent else ("receipt", obligation.tag)
    payload = create_payload(event, kind, step_id, Head(format=0), key=obligation.idempotency_key, outcome=outcome)
    context.record_obligation(provider="journal", target=f"receipt-{event.offset % 4}", payload=payload)


async def migrate_state(context):
    if head := context.get(HEAD):
        require_format(head, context.stored_state_version)
        head.format = STATE_VERSION
        context.set(HEAD, head)


@processor(
    id="pool",
    start="earliest",
    event_types=["usage", "derived", "reported", "deferred", OUTCOME_EVENT_TYPE],
    timer_names=["delayed/*"],
    version=VERSION,
    state_version=STATE_VERSION,
    on_state_version_change=CHANGE,
    migrate_state=migrate_state if CHANGE == "migrate" else None,
)
async def pool(event, context):
    head = context.get(HEAD, Head(format=STATE_VERSION))
    require_format(head, STATE_VERSION)
    if event.outcome:
        return record_receipt(event, context)
    data = event.timer.data if event.timer else event.data
    step_id = data["id"]
    if event.type == "deferred":
        if time.time() * 1000 > data["after_ms"]:
            payload = create_payload(event, "deferred", step_id, head)
            context.record_obligation(provider="journal", target="deferred", payload=payload)
        return
    for value in step_id.encode():
        head.hash = (head.hash * 31 + value) % 1_000_000_007
    head.count += 1
    context.set(HEAD, head)
    step = create_payload(event, "step", step_id, head, amount=data["amount"], source=event.source_stream or "")
    context.record_obligation(provider="journal", target=f"step-{head.count % 4}", payload=step)
    if work := data.get("work"):
        context.record_obligation(
            provider=work["provider"],
            target=work["target"],
            payload=create_payload(event, "work", step_id, head, reply=work["reply"]),
            tag=step_id,
            ttl=timedelta(milliseconds=work["ttl_ms"]) if "ttl_ms" in work else None,
        )
    if "send" in data:
        context.send_event(data["to"], "reported", data["send"])
    if "emit" in data:
        context.emit_event("derived", data["emit"])
    if "timer" in data:
        context.set_timer(f"delayed/{step_id}", event.time + timedelta(milliseconds=data["delay_ms"]), data["timer"])


run_worker([pool])
