"""The processor that docs/reference/worker-conformance.md specifies."""

import asyncio
import contextlib
import http.client
import os
import threading
import time
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.parse import urlsplit

from pydantic import BaseModel

from surety import (
    OUTCOME_EVENT_TYPE,
    Event,
    Fulfilled,
    MigrationContext,
    ProcessorContext,
    StateKey,
    parse_json,
    processor,
    run_worker,
)

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)
VERSION = os.environ["SURETY_CONFORMANCE_VERSION"]


class Invoice(BaseModel):
    number: int
    cents: int


INVOICE_KEYS = {
    "plain": StateKey("plain", Invoice),
    "stable": StateKey("stable", Invoice, stable_identity=True),
    "numbered": StateKey("numbered", Invoice, stable_identity=["[number]"]),
    "removed": StateKey("removed", Invoice, removed_fields=["paid"]),
}


def create_json_key(name: str) -> StateKey[Any]:
    return StateKey(name, Any)


async def fetch_operations(url: str) -> Any:
    """Has no timeout, and ignores a cancellation."""
    loop, parts = asyncio.get_running_loop(), urlsplit(url)
    response: asyncio.Future[bytes] = loop.create_future()

    def send_request() -> None:
        try:
            with contextlib.closing(http.client.HTTPConnection(parts.netloc)) as connection:
                connection.request("GET", parts._replace(scheme="", netloc="").geturl())
                loop.call_soon_threadsafe(response.set_result, connection.getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            loop.call_soon_threadsafe(response.set_exception, error)

    threading.Thread(target=send_request, daemon=True).start()
    while not response.done():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.shield(response)
    return parse_json(response.result())


async def run_operations(operations: list[dict[str, Any]], event: Event, context: ProcessorContext) -> None:
    for operation in operations:
        match operation:
            case {"op": "set", "key": key}:
                context.set(create_json_key(key), operation["value"])
            case {"op": "copy", "key": key}:
                context.set(create_json_key(key), context.get(create_json_key(operation["from"])))
            case {"op": "remove", "key": key}:
                context.remove(create_json_key(key))
            case {"op": "add", "key": key}:
                counter = StateKey(key, int)
                context.set(counter, context.get(counter, 0) + operation["amount"])
            case {"op": "describe", "key": key}:
                fields = {it: getattr(event, it) for it in ("stream", "offset", "id", "source", "type", "attributes")}
                fields |= {"time_ms": (event.time - EPOCH) // MILLISECOND, "rebuilding": context.is_rebuilding}
                context.set(create_json_key(key), fields)
            case {"op": "set_invoice", "key": key}:
                fields = {"number": operation["number"], "cents": operation["cents"]}
                previous = context.get(INVOICE_KEYS[key])
                context.set(INVOICE_KEYS[key], previous.model_copy(update=fields) if previous else Invoice(**fields))
            case {"op": "keep_invoice", "key": key}:
                if invoice := context.get(INVOICE_KEYS[key]):
                    context.set(INVOICE_KEYS[key], invoice)
            case {"op": "record"}:
                record_obligation(operation, context)
            case {"op": "cancel"}:
                context.cancel_obligation(operation["supersede_key"])
            case {"op": "emit"}:
                context.emit_event(operation["type"], operation["data"])
            case {"op": "set_timer"}:
                context.set_timer(operation["name"], EPOCH + operation["due_at_ms"] * MILLISECOND, operation["data"])
            case {"op": "cancel_timer"}:
                context.cancel_timer(operation["name"])
            case {"op": "fail"}:
                raise RuntimeError(operation["message"])
            case {"op": "call"}:
                await run_operations(await fetch_operations(operation["url"]), event, context)
            case {"op": "compute"}:
                end_time = time.monotonic() + operation["duration_ms"] / 1000
                while time.monotonic() < end_time:
                    pass
            case {"op": "crash"}:
                os._exit(1)
            case _:
                raise ValueError(f"op: unknown value {operation['op']}")


def record_obligation(operation: dict[str, Any], context: ProcessorContext) -> None:
    context.record_obligation(
        provider=operation["provider"],
        target=operation["target"],
        payload=operation["payload"],
        tag=operation["tag"],
        ttl=operation["ttl_ms"] * MILLISECOND if "ttl_ms" in operation else None,
        not_before=EPOCH + operation["not_before_ms"] * MILLISECOND if "not_before_ms" in operation else None,
        supersede_key=operation.get("supersede_key"),
        account=operation.get("account"),
    )


async def migrate_state(context: MigrationContext) -> None:
    context.set(create_json_key("migrated_from"), context.stored_state_version)
    context.remove(create_json_key("legacy"))


@processor(
    id="conformance",
    start="earliest",
    event_types=["conformance.run", OUTCOME_EVENT_TYPE],
    timer_names=["reminder/*"],
    version=int(VERSION),
    state_version=2,
    on_state_version_change="migrate",
    migrate_state=migrate_state,
    max_concurrency=4,
)
async def conformance(event: Event, context: ProcessorContext) -> None:
    if timer := event.timer:
        due_at_ms = (timer.due_at - EPOCH) // MILLISECOND
        context.set(create_json_key(f"timer/{timer.name}"), {"due_at_ms": due_at_ms, "data": timer.data})
    elif outcome := event.outcome:
        result = {"result": outcome.result} if isinstance(outcome, Fulfilled) else {}
        kind = type(outcome).__name__.lower()
        context.set(create_json_key(f"outcome/{outcome.obligation.tag}"), {"kind": kind, **result})
    else:
        await run_operations(event.data, event, context)


if __name__ == "__main__":
    run_worker(
        [conformance],
        [
            f"--nodes={os.environ['SURETY_NODES']}",
            f"--token-file={os.environ['SURETY_TOKEN_FILE']}",
            f"--event-timeout={os.environ['SURETY_EVENT_TIMEOUT_MS']}ms",
            f"--build-id=conformance-{VERSION}",
        ],
    )
