"""The processors of examples/src/main/java, with the same ids, state and payloads."""

import asyncio
import string
import time
from datetime import timedelta
from typing import Any, NotRequired

from pydantic import BaseModel
from typing_extensions import TypedDict

from surety import Event, Processor, ProcessorContext, StateKey, processor, run_worker

EVENT_COUNT = StateKey("event_count", int)
# Gives a host a state of a chosen size.
PADDING = StateKey("padding", str)
LOADED_AT_MS = time.time() * 1000
# Longer than a benchmark needs to kill the worker, and shorter than the event timeout.
HOLD_MS = 25_000
ALPHABET = string.ascii_uppercase + string.ascii_lowercase + string.digits + "-_"
# Replaces each character of Base64url with the next one of that alphabet.
ROTATION = str.maketrans(ALPHABET, ALPHABET[1:] + ALPHABET[0])


class Effect(BaseModel):
    provider: str
    target: str
    payload: Any = None
    ttl_ms: int | None = None
    account: str | None = None
    operation: str | None = None


def convert_ttl(ttl_ms: int | None) -> timedelta | None:
    return None if ttl_ms is None else timedelta(milliseconds=ttl_ms)


def increment_event_count(context: ProcessorContext) -> int:
    event_count = context.get(EVENT_COUNT, 0) + 1
    context.set(EVENT_COUNT, event_count)
    return event_count


def record_effects(effects: list[Effect], event: Event, event_count: int, context: ProcessorContext) -> None:
    for effect in effects:
        context.record_obligation(
            provider=effect.provider,
            target=effect.target,
            payload={"event_id": event.id, "event_count": event_count, "payload": effect.payload},
            ttl=convert_ttl(effect.ttl_ms),
            account=effect.account,
            operation=effect.operation,
        )


class Envelope(BaseModel):
    target: str
    ttl_ms: int | None = None
    include_source: bool = False


def define_forwarder(processor_id: str, event_type: str, provider: str, fields_type: object) -> Processor:
    """Defines a processor that sends the fields of each event to one provider."""

    @processor(id=processor_id, start="earliest", event_types=[event_type], on_state_version_change="rebuild")
    async def forward_event(event: Event, context: ProcessorContext) -> None:
        envelope = event.parse_data(Envelope)
        event_count = increment_event_count(context)
        source = {"event_id": event.id, "event_count": event_count} if envelope.include_source else {}
        payload = source | event.parse_data(fields_type)
        context.record_obligation(
            provider=provider, target=envelope.target, payload=payload, ttl=convert_ttl(envelope.ttl_ms)
        )

    return forward_event


class Charge(TypedDict):
    amount_cents: int
    currency: str
    payment_method: NotRequired[str]


class Message(TypedDict):
    text: str


class Review(TypedDict):
    title: str
    branch: str


class Sandbox(TypedDict):
    image: str


class RelayRequest(BaseModel):
    effects: list[Effect] | None = None
    state: Any = None


@processor(id="relay", start="earliest", event_types=["effect.requested"], on_state_version_change="rebuild")
async def relay(event: Event, context: ProcessorContext) -> None:
    """Records the obligations that an event lists. Benchmarks and fault tests use it."""
    event_count = increment_event_count(context)
    request = event.parse_data(RelayRequest | None) or RelayRequest()
    if isinstance(request.state, str):
        context.set(PADDING, request.state)
    record_effects(request.effects or [], event, event_count, context)


class FileEntry(TypedDict):
    digest: str
    path: str
    size_bytes: int


class Workspace(BaseModel):
    revision: int
    files: list[FileEntry]


class WorkspaceChange(BaseModel):
    effects: list[Effect]
    files: list[FileEntry] | None = None
    rewrite: bool | None = None
    block_ms: int
    hold_before_ms: int | None = None
    emit_count: int | None = None


WORKSPACE = StateKey("workspace", Workspace)


def rewrite_file(file: FileEntry) -> FileEntry:
    return FileEntry(
        digest=file["digest"].translate(ROTATION),
        path=file["path"].translate(ROTATION),
        size_bytes=100_000 + (file["size_bytes"] + 11_111) % 900_000,
    )


@processor(id="workspace", start="earliest", event_types=["workspace.changed"], on_state_version_change="rebuild")
async def workspace(event: Event, context: ProcessorContext) -> None:
    """The relay with the costs of a production processor: a typed state, and a wait as for a database."""
    change = event.parse_data(WorkspaceChange)
    wait_ms = HOLD_MS if (change.hold_before_ms or 0) > LOADED_AT_MS else change.block_ms
    if wait_ms > 0:
        await asyncio.sleep(wait_ms / 1000)
    state = context.get(WORKSPACE) or Workspace(revision=0, files=[])
    state.revision += 1
    if change.files is not None:
        state.files = change.files
    if change.rewrite:
        state.files = [rewrite_file(file) for file in state.files]
    context.set(WORKSPACE, state)
    record_effects(change.effects, event, state.revision, context)
    for _ in range(change.emit_count or 0):
        context.emit_event(event.type, change)


PROCESSORS = [
    define_forwarder("charge", "charge.requested", "payments", Charge),
    define_forwarder("chat", "message.requested", "chat", Message),
    define_forwarder("review", "review.requested", "reviews", Review),
    define_forwarder("sandbox", "sandbox.requested", "sandboxes", Sandbox),
    relay,
    workspace,
]

if __name__ == "__main__":
    run_worker(PROCESSORS)
